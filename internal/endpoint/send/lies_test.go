package send

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/egress"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A lie changes what an honest relay or receiver says. Any of its parts may be nil.
type lie struct {
	name string
	// stamp is on media that reaches the receiver, and news on feedback that reaches the sender.
	stamp  func(*rand.Rand, *wire.Stamp)
	news   func(*rand.Rand, *wire.Stamp)
	report func(*rand.Rand, *body.Report)
	// media and feedback return how late each copy of a packet arrives.
	media, feedback func(*rand.Rand) []time.Duration
}

// wild is a number of any size.
func wild(r *rand.Rand) uint32 { return r.Uint32() >> r.IntN(32) }

func wildTime(r *rand.Rand) time.Duration { return time.Duration(wild(r)) * time.Millisecond }

func eachLeg(change func(*rand.Rand, *body.Leg)) func(*rand.Rand, *body.Report) {
	return func(r *rand.Rand, f *body.Report) {
		for i := range f.Legs {
			change(r, &f.Legs[i])
		}
	}
}

func never(*rand.Rand) []time.Duration { return nil }

func half(r *rand.Rand) []time.Duration { return make([]time.Duration, r.IntN(2)) }

func twiceInAnyOrder(r *rand.Rand) []time.Duration {
	return []time.Duration{time.Duration(r.Int64N(2e8)), time.Duration(r.Int64N(8e9))}
}

var lies = []lie{
	{name: "a boundless downlink", report: eachLeg(func(_ *rand.Rand, l *body.Leg) {
		l.Wait, l.Last, l.Rate, l.Level, l.Usual, l.Depth = 0, 1e12, 1e12, 1e12, 1e12, 1e12
	})},
	{name: "a downlink that loses most", report: eachLeg(func(_ *rand.Rand, l *body.Leg) { l.Loss = 1 })},
	{name: "nothing is acknowledged", report: func(_ *rand.Rand, f *body.Report) { clear(f.Acks); clear(f.Video[0].Layers[:]) }},
	{name: "always needs a key frame", report: func(_ *rand.Rand, f *body.Report) { f.Video[0].NeedKey = true }},
	{name: "no time left to resend", report: func(_ *rand.Rand, f *body.Report) { f.Now += 300 * time.Millisecond }},
	{name: "any clock", report: func(r *rand.Rand, f *body.Report) { f.Now = wildTime(r) }},
	{name: "any packets", report: func(r *rand.Rand, f *body.Report) {
		f.Newest, f.Acks = f.Newest-uint16(wild(r)), slices.Repeat([]byte{byte(r.Uint32())}, r.IntN(body.MaxAcks+1))
	}},
	{name: "any frames", report: func(r *rand.Rand, f *body.Report) {
		f.Video[0].Layers[r.IntN(frame.MaxLayers)] = body.Layer{Newest: wild(r), Usable: r.Uint32()}
	}},
	{name: "any model", report: eachLeg(func(r *rand.Rand, l *body.Leg) {
		model := reflect.ValueOf(&l.Model).Elem()
		for i := range model.NumField() {
			model.Field(i).SetFloat(math.Exp(30*r.Float64() - 12))
		}
	})},
	{name: "any legs", report: eachLeg(func(r *rand.Rand, l *body.Leg) {
		l.Lane, l.Behind = l.Lane+wire.Lane(r.IntN(2)), uint16(wild(r)>>20)
		l.Stamp, l.Wait, l.Since = uint16(wild(r)), wildTime(r), wildTime(r)
	})},
	{name: "no legs", report: func(_ *rand.Rand, f *body.Report) { f.Legs = nil }},
	{name: "no stamps", stamp: func(_ *rand.Rand, s *wire.Stamp) { *s = wire.Stamp{} }},
	{name: "stamps by a clock that stands", stamp: func(_ *rand.Rand, s *wire.Stamp) { s.Clock = 7 }},
	{name: "stamps by a clock that races", stamp: func(_ *rand.Rand, s *wire.Stamp) { s.Clock *= 50 }},
	{name: "stamps by a clock that runs back", stamp: func(_ *rand.Rand, s *wire.Stamp) { s.Clock = -s.Clock }},
	{name: "stamps of any time", stamp: func(r *rand.Rand, s *wire.Stamp) { s.Clock += wild(r) }},
	{name: "stamps of any count", stamp: func(r *rand.Rand, s *wire.Stamp) { s.Count += uint16(wild(r)) }},
	{name: "no news", news: func(_ *rand.Rand, s *wire.Stamp) { s.News = wire.News{} }},
	{name: "news by a clock that stands", news: func(_ *rand.Rand, s *wire.Stamp) { s.Clock, s.News.At = 7, 7 }},
	{name: "news of any time", news: func(r *rand.Rand, s *wire.Stamp) { s.Clock, s.News.At = wild(r), uint16(wild(r)) }},
	{name: "news of any packet", news: func(r *rand.Rand, s *wire.Stamp) { s.News.Newest += uint16(wild(r)) - 8 }},
	{name: "news that most is lost", news: func(_ *rand.Rand, s *wire.Stamp) { s.News.Arrived &= 1 }},
	{name: "no feedback", feedback: never},
	{name: "half of the feedback", feedback: half},
	{name: "feedback twice and in any order", feedback: twiceInAnyOrder},
	{name: "half of the media", media: half},
	{name: "media twice and in any order", media: twiceInAnyOrder},
}

// recovery is how long lies may outlast their telling.
const recovery = 10 * time.Second

// Each bit of the first argument tells one of the lies. The seed also chooses the path and the encoder.
func FuzzLiesCannotCrashOrBloatAPartyOrPushItOverItsRate(f *testing.F) {
	for i := range lies {
		f.Add(uint32(1)<<i, uint64(i%2*2))
	}
	for seed, mix := range []uint32{0b111, 0b10111, 0b1011, 0b1001, 0b11111 << 5, 1 | 1<<21, 1<<12 | 1<<18, 1<<22 - 1} {
		f.Add(mix, uint64(seed))
	}
	f.Fuzz(func(t *testing.T, which uint32, seed uint64) {
		t.Parallel()
		c := newCall(seed)
		c.run(t, time.Second)
		var told []string
		for i, l := range lies {
			if which>>i&1 != 0 {
				c.lies, told = append(c.lies, l), append(told, l.name)
			}
		}
		t.Logf("told %q", told)
		// Nothing need be remembered for long, so what is held levels off.
		c.run(t, 7*time.Second)
		early := c.held()
		c.run(t, 14*time.Second)
		for i, late := range c.held() {
			if late > 16<<20 || late > 2*early[i]+1<<20 {
				t.Errorf("the %s held %d bytes after 7 s, and %d after 21", [...]string{"sender", "receiver"}[i], early[i], late)
			}
		}
		// The sender may be ahead of its rate by its burst, and by the audio that never waits.
		if most := 2.0 * egress.MostBurst; c.furthestAhead > most {
			t.Errorf("the sender got %.0f bytes ahead of its greatest rate, want at most %.0f", c.furthestAhead, most)
		}
		c.lies = nil
		c.run(t, recovery)
		c.played = 0
		if c.run(t, 2*time.Second); c.played/250 < frame.MinKbps {
			t.Errorf("%v after the last lie, %d kbit/s play", recovery, c.played/250)
		}
	})
}

// This shows that the lies are told to a call that works.
func TestAnHonestCallPlaysAtFullRate(t *testing.T) {
	for seed := range uint64(4) {
		c := newCall(seed)
		c.run(t, 3*time.Second)
		c.played = 0
		if c.run(t, 2*time.Second); c.played/250 < 2000 {
			t.Errorf("with seed %d, %d kbit/s played", seed, c.played/250)
		}
	}
}

// BenchmarkForecastAndPlan is one frame's forecast and plan at full rate, without the reading of reports.
func BenchmarkForecastAndPlan(b *testing.B) {
	c := newCall(0)
	c.run(b, 3*time.Second+5*time.Millisecond)
	for b.Loop() {
		c.sender.Orders(c.now, 0)
	}
}
