package body

import (
	"encoding/binary"
	"time"

	"github.com/harborline/harborline/internal/endpoint/clock"
)

// TagSegment starts the body of a Presence packet that holds a segment of the reliable channel. No Presence starts so.
const TagSegment = 0xff

// A Presence introduces a party, exchanges clocks and carries the router's state.
type Presence struct {
	Sent time.Duration
	// Echoes return the times of the reader's own Presence. There is at most one.
	Echoes []Echo
	// Timed says that the writer knows true time to be Sent plus Offset.
	Timed  bool
	Offset clock.Offset
	// Floor is the least that this packet spends on the writer's link, if that is declared long.
	Floor time.Duration
	// Leapt, unless it is 0, is when the writer's clock last leapt. Nothing that was learnt of it before then holds.
	// LeaptBy is how far it has leapt in all.
	Leapt, LeaptBy time.Duration
	// Introduction is left out once the reader is known to have it.
	*Introduction
	// Acquainted says that the writer has accepted the reader's run, and can time its frames.
	Acquainted bool
	// Leaving says that the writer has hung up.
	Leaving bool
	// Deaf says that the writer has long heard nothing from the reader.
	Deaf  bool
	Route []byte
}

// An Echo says that a Presence of a Run, stamped Sent, has arrived, and what all that run's packets have shown of its clock.
type Echo struct {
	Run  uint32
	Sent time.Duration
	clock.Claim
}

// An Introduction is what a party needs to know of another, once.
type Introduction struct {
	// Certificate is a meet.Certificate.
	Certificate []byte
	ReceiveOnly bool
	// Captured counts the frames that are too old to play.
	Captured Counts
}

// Append appends the introduction.
func (i Introduction) Append(b []byte) []byte {
	n := extent(i.Captured)
	return appendCounts(appendBytes(append(b, flags(i.ReceiveOnly)|byte(n)<<1), i.Certificate), n, i.Captured)
}

func (r *reader) introduction() *Introduction {
	is := r.byte()
	i := &Introduction{ReceiveOnly: is&1 != 0, Certificate: r.bytes(), Captured: r.counts(r.extent(is >> 1))}
	return i
}

// Append appends the presence.
func (p *Presence) Append(b []byte) []byte {
	b = append(b, flags(p.Timed, p.Introduction != nil, p.Acquainted, p.Floor > 0, p.Leaving, p.Leapt > 0, len(p.Echoes) > 0, p.Deaf))
	b = appendTime(b, p.Sent, Tick)
	for _, e := range p.Echoes {
		b = appendTime(binary.BigEndian.AppendUint32(b, e.Run), e.Sent, Tick)
		b = appendTime(appendOffset(b, e.Lead), e.Declared, time.Millisecond)
	}
	if p.Timed {
		b = appendTime(appendOffset(b, p.Offset.Least), p.Offset.Most-p.Offset.Least, Tick)
	}
	if p.Floor > 0 {
		b = appendTime(b, p.Floor, time.Millisecond)
	}
	if p.Leapt > 0 {
		b = appendTime(appendTime(b, p.Leapt, time.Millisecond), p.LeaptBy, Tick)
	}
	if p.Introduction != nil {
		b = p.Introduction.Append(b)
	}
	return append(b, p.Route...)
}

// ParsePresence reads a presence, which then refers to b.
func ParsePresence(b []byte) (Presence, error) {
	r := reader{rest: b}
	has := r.byte()
	p := Presence{Timed: has&1 != 0, Acquainted: has&4 != 0, Leaving: has&16 != 0, Deaf: has&128 != 0, Sent: r.time(Tick)}
	if has&64 != 0 {
		p.Echoes = append(p.Echoes, Echo{r.uint32(), r.time(Tick), clock.Claim{Lead: r.offset(), Declared: r.time(time.Millisecond)}})
	}
	if p.Timed {
		p.Offset.Least = r.offset()
		p.Offset.Most = p.Offset.Least + r.time(Tick)
	}
	if has&8 != 0 {
		p.Floor = r.time(time.Millisecond)
	}
	if has&32 != 0 {
		p.Leapt, p.LeaptBy = r.time(time.Millisecond), r.time(Tick)
	}
	if has&2 != 0 {
		p.Introduction = r.introduction()
	}
	p.Route = r.rest
	return p, r.err()
}
