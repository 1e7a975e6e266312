package body

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/event"
)

const (
	// TagGoodbye starts a Feedback body that is a Goodbye.
	TagGoodbye = 1
	// MostCrossings bounds what a clock that keeps leaping costs.
	MostCrossings = 4
	// mostFrames, over five months of sound, lets three counts be added where an int has 32 bits.
	mostFrames = math.MaxInt32 / 3
)

// Counts has a number for each event.Stream. Packets carry only the microphone's and the camera's.
type Counts [event.Streams]uint32

func (c Counts) append(b []byte) []byte { return appendNumber(appendNumber(b, c[0]), c[1]) }
func (r *reader) counts() Counts {
	return Counts{uint32(r.upTo(mostFrames)), uint32(r.upTo(mostFrames))}
}

// A Reading is a party's clock At some moment, and how far it had Leapt by then. Each leap may have been a sleep, or no time at all.
type Reading struct{ At, Leapt time.Duration }

// Awake is the least time that had passed since the party dialled.
func (r Reading) Awake() time.Duration { return r.At - r.Leapt }

func (r Reading) append(b []byte) []byte { return appendTime(appendTime(b, r.At, Tick), r.Leapt, Tick) }
func (r *reader) reading() Reading       { return Reading{r.time(Tick), r.time(Tick)} }

// A Crossing says that one party's clock read Sent no later than the other's read Arrived. Any packet or note shows one.
type Crossing struct{ Sent, Arrived Reading }

// Owed is a sender's last word on which of its frames a receiver was there for.
type Owed struct {
	// Those from First until End were surely owed, and those from MayFirst until MayEnd may have been. Total were captured.
	MayFirst, First, End, MayEnd, Total Counts
	// Until is when the sender stopped, if it had heard no Goodbye.
	Until time.Duration
}

// Verdicts are a receiver's on the frames from First on. Assumed of the Played were in time only by a declaration.
type Verdicts struct{ First, Played, Lost, Assumed Counts }

// A Goodbye is all that one stay has to tell another when either hangs up, so a lost one needs no repair.
type Goodbye struct {
	// For is the tag of the stay that it is meant for.
	For  uint32
	Sent Reading
	// Leaving says that the writer hung up, at Left.
	Leaving bool
	Left    Reading
	// Heard are the quickest crossings from the reader to the writer.
	Heard []Crossing
	// Timed says that the writer knew true time to be Sent plus Offset.
	Timed  bool
	Offset clock.Offset
	// Each of these is nil until it is final. But an Owed that is only Offered holds if the reader stayed as long as its Until.
	Owed     *Owed
	Verdicts *Verdicts
	Offered  bool
	// Content says that the writer needs nothing more from the reader.
	Content bool
	// Unfiled says that the writer heard of the reader only after writing its report, which has no ledger of it.
	Unfiled     bool
	ReceiveOnly bool
}

// Append appends the goodbye.
func (g Goodbye) Append(b []byte) []byte {
	b = append(b, TagGoodbye, flags(g.Leaving, g.Timed, g.Owed != nil, g.Verdicts != nil, g.Content, g.Unfiled, g.ReceiveOnly, g.Offered))
	b = appendNumber(g.Sent.append(binary.BigEndian.AppendUint32(b, g.For)), len(g.Heard))
	for _, c := range g.Heard {
		b = c.Arrived.append(c.Sent.append(b))
	}
	if g.Leaving {
		b = g.Left.append(b)
	}
	if g.Timed {
		b = appendTime(appendOffset(b, g.Offset.Least), g.Offset.Most-g.Offset.Least, Tick)
	}
	if o := g.Owed; o != nil {
		b = appendTime(o.Total.append(o.MayEnd.append(o.End.append(o.First.append(o.MayFirst.append(b))))), o.Until, time.Millisecond)
	}
	if v := g.Verdicts; v != nil {
		b = v.Assumed.append(v.Lost.append(v.Played.append(v.First.append(b))))
	}
	return b
}

// ParseGoodbye reads one goodbye, and returns what follows it.
func ParseGoodbye(b []byte) (Goodbye, []byte, error) {
	r := reader{rest: b}
	r.byte()
	has := r.byte()
	g := Goodbye{
		Leaving: has&1 != 0, Timed: has&2 != 0, Content: has&16 != 0, Unfiled: has&32 != 0, ReceiveOnly: has&64 != 0, Offered: has&128 != 0,
		For: r.uint32(), Sent: r.reading(),
	}
	for range r.upTo(MostCrossings) {
		g.Heard = append(g.Heard, Crossing{r.reading(), r.reading()})
	}
	if g.Leaving {
		g.Left = r.reading()
	}
	if g.Timed {
		g.Offset.Least = r.offset()
		g.Offset.Most = g.Offset.Least + r.time(Tick)
	}
	if has&4 != 0 {
		o := Owed{r.counts(), r.counts(), r.counts(), r.counts(), r.counts(), r.time(time.Millisecond)}
		for s := range o.Total {
			r.bad = r.bad || !slices.IsSorted([]uint32{o.MayFirst[s], o.First[s], o.End[s], o.MayEnd[s], o.Total[s]})
		}
		g.Owed = &o
	}
	if has&8 != 0 {
		g.Verdicts = &Verdicts{r.counts(), r.counts(), r.counts(), r.counts()}
	}
	return g, r.rest, r.err()
}
