package body

import (
	"encoding/binary"
	"time"

	"github.com/harborline/harborline/internal/report"
)

// A Presence introduces a party, exchanges clocks and carries the router's state.
type Presence struct {
	Sent time.Duration
	// Echoes return the times of the reader's own Presence. There are two while a new run is in question.
	Echoes []Echo
	// Vouched says that true time was Sent+Ahead, to Within.
	Vouched       bool
	Ahead, Within time.Duration
	// OwnLink is the least round trip over the writer's access link, or 0 if unknown.
	OwnLink time.Duration
	// Even says that the way up this link is not much slower than the way down: it has no standing queue, or the application says so.
	Even bool
	// Mirrored says that what is echoed came by the same two networks as this goes back by.
	Mirrored bool
	// Ask is the bytes a second that the writer needs of the reader's downlink. It is 0 in a call of two.
	Ask float64
	// Introduction is left out once the reader is known to have it.
	*Introduction
	// Acquainted says that the writer has accepted the reader's run.
	Acquainted bool
	Route      []byte
}

// An Echo says that a Presence of a Run, stamped Sent, arrived at Arrived by the echoer's clock.
type Echo struct {
	Run           uint32
	Sent, Arrived time.Duration
}

// An Introduction is what a party needs to know of another, once.
type Introduction struct {
	Party       string
	ReceiveOnly bool
	Captured    Counts
}

// Append appends the introduction.
func (i Introduction) Append(b []byte) []byte {
	return i.Captured.append(appendBytes(append(b, flags(i.ReceiveOnly)), []byte(i.Party)))
}

func (r *reader) introduction() *Introduction {
	i := &Introduction{ReceiveOnly: r.byte() != 0, Party: string(r.bytes()), Captured: r.counts()}
	// The name goes to the application and into our report, so it must be one that a token could hold.
	r.bad = r.bad || report.CheckName("party", i.Party) != nil
	return i
}

// ParseIntroduction reads an introduction, and returns what follows it.
func ParseIntroduction(b []byte) (*Introduction, []byte, error) {
	r := reader{rest: b}
	i := r.introduction()
	return i, r.rest, r.err()
}

// Append appends the presence.
func (p *Presence) Append(b []byte) []byte {
	b = append(b, flags(p.Vouched, p.Introduction != nil, p.Acquainted, p.Even, p.Ask > 0, p.Mirrored)|byte(len(p.Echoes))<<6)
	b = appendTime(appendTime(b, p.Sent, Tick), p.OwnLink, time.Millisecond)
	for _, e := range p.Echoes {
		b = appendTime(appendTime(binary.BigEndian.AppendUint32(b, e.Run), e.Sent, Tick), e.Arrived, Tick)
	}
	if p.Vouched {
		b = appendTime(appendOffset(b, p.Ahead), p.Within, Tick)
	}
	if p.Ask > 0 {
		b = appendRate(b, max(p.Ask, rateUnit))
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
	p := Presence{Vouched: has&1 != 0, Acquainted: has&4 != 0, Even: has&8 != 0, Mirrored: has&32 != 0, Sent: r.time(Tick), OwnLink: r.time(time.Millisecond)}
	for range has >> 6 {
		p.Echoes = append(p.Echoes, Echo{Run: r.uint32(), Sent: r.time(Tick), Arrived: r.time(Tick)})
	}
	if p.Vouched {
		p.Ahead, p.Within = r.offset(), r.time(Tick)
	}
	if has&16 != 0 {
		p.Ask = r.rate()
	}
	if has&2 != 0 {
		p.Introduction = r.introduction()
	}
	p.Route = r.rest
	return p, r.err()
}
