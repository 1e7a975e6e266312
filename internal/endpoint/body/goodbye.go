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

// Counts has a number for each event.Stream.
type Counts [event.Streams]uint32

// extent is how many streams after the camera a packet must carry, for all that any of the lists has.
func extent[T comparable](lists ...[event.Streams]T) (n int) {
	var zero T
	for _, list := range lists {
		for i, v := range list[firstNamed:] {
			if v != zero {
				n = max(n, i+1)
			}
		}
	}
	return n
}

func appendCounts(b []byte, extent int, all ...Counts) []byte {
	for _, c := range all {
		for _, n := range c[:int(firstNamed)+extent] {
			b = appendNumber(b, n)
		}
	}
	return b
}

// extent checks one that was read.
func (r *reader) extent(n byte) event.Stream {
	r.bad = r.bad || n > byte(event.Streams-firstNamed)
	return min(event.Stream(n), event.Streams-firstNamed)
}

func (r *reader) counts(extent event.Stream) (c Counts) {
	for id := range firstNamed + extent {
		c[id] = uint32(r.upTo(mostFrames))
	}
	return c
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
	Names Names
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
	n := g.extent()
	b = append(g.Sent.append(binary.BigEndian.AppendUint32(b, g.For)), byte(len(g.Heard)|n<<3))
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
		b = appendTime(appendCounts(b, n, o.MayFirst, o.First, o.End, o.MayEnd, o.Total), o.Until, time.Millisecond)
		for _, name := range o.Names[firstNamed:][:n] {
			b = appendBytes(b, []byte(name))
		}
	}
	if v := g.Verdicts; v != nil {
		b = appendCounts(b, n, v.First, v.Played, v.Lost, v.Assumed)
	}
	return b
}

func (g Goodbye) extent() (n int) {
	if o := g.Owed; o != nil {
		n = max(extent(o.Total), extent(o.Names))
	}
	if v := g.Verdicts; v != nil {
		n = max(n, extent[uint32](v.First, v.Played, v.Lost, v.Assumed))
	}
	return n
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
	lengths := r.byte()
	n := r.extent(lengths >> 3)
	r.bad = r.bad || lengths&7 > MostCrossings
	for range lengths & 7 {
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
		o := Owed{r.counts(n), r.counts(n), r.counts(n), r.counts(n), r.counts(n), r.time(time.Millisecond), Names{}}
		for i := range n {
			r.name(&o.Names, firstNamed+i)
		}
		for s := range o.Total {
			r.bad = r.bad || !slices.IsSorted([]uint32{o.MayFirst[s], o.First[s], o.End[s], o.MayEnd[s], o.Total[s]})
		}
		g.Owed = &o
	}
	if has&8 != 0 {
		g.Verdicts = &Verdicts{r.counts(n), r.counts(n), r.counts(n), r.counts(n)}
	}
	return g, r.rest, r.err()
}
