package send

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/wire"
)

// A witness is a receiver behind a fast, clean path, whose reports a test may change.
type witness struct {
	*Sender
	rand     *rand.Rand
	source   *media.Source
	paths    []route.Candidate
	now      time.Duration
	counter  uint32
	free     time.Duration
	arrivals []body.Arrival // not yet reported
	listed   uint32
	bytes    int
	captured body.Counts
}

func newWitness(seed uint64, keyFramesOnly bool) *witness {
	w := &witness{rand: rand.New(rand.NewPCG(seed, 1)), source: media.New(seed, media.Options{KeyFramesOnly: keyFramesOnly})}
	w.paths = []route.Candidate{{Path: route.Path{Far: route.Leg{Lane: wire.NewLane(1, 0)}}, State: route.Open}}
	w.Sender = New(Config{Network: (*witnessNetwork)(w), KeyFramesOnly: keyFramesOnly, Rand: w.rand, Events: func(time.Duration, event.Event) {}})
	w.Add(0, 1, "witness")
	return w
}

type witnessNetwork witness

func (w *witnessNetwork) Candidates(wire.Slot) []route.Candidate { return w.paths }
func (w *witnessNetwork) Insure(time.Duration)                   {}
func (w *witnessNetwork) Detours(route.Path) []route.Path        { return nil }
func (w *witnessNetwork) SetThin(bool)                           {}
func (w *witnessNetwork) Want(time.Duration, route.Path)         {}

func (w *witnessNetwork) Send(now time.Duration, _ route.Path, _ wire.Mask, b []byte) (uint32, bool) {
	const perByte = 400 * time.Nanosecond // 20 Mbit/s
	w.counter++
	w.bytes += len(b) + body.Overhead
	w.free = max(w.free, now) + time.Duration(len(b)+body.Overhead)*perByte
	w.arrivals = append(w.arrivals, body.Arrival{Counter: w.counter, At: w.free + 20*time.Millisecond})
	return w.counter, true
}

// A lie changes an honest report.
type lie func(r *rand.Rand, f *body.Report)

// run lets d pass, and returns the kbit/s sent.
func (w *witness) run(t testing.TB, d time.Duration, tell lie) float64 {
	w.bytes = 0
	for end := w.now + d; w.now < end; w.now += 250 * time.Microsecond {
		if n := w.captured[event.Audio]; w.now >= media.AudioTick(n) {
			w.WriteAudio(w.now, w.now, w.source.Audio(n))
			w.captured[event.Audio]++
		}
		if n := w.captured[event.Video]; w.now >= media.VideoTick(n) {
			orders := w.Orders(w.now)
			if slices.ContainsFunc(orders, func(o frame.Order) bool { return !(o.Kbps >= frame.MinKbps && o.Kbps <= frame.MaxKbps) }) {
				t.Fatalf("at %v the encoder is ordered %+v", w.now, orders)
			}
			w.WriteVideo(w.now, w.now, w.source.Video(n, orders))
			w.captured[event.Video]++
		}
		if w.now%(25*time.Millisecond) == 0 {
			w.report(tell)
		}
		w.Poll(w.now)
	}
	return float64(w.bytes) / 125 / d.Seconds()
}

func (w *witness) report(tell lie) {
	f := body.Report{At: w.now, Before: w.listed}
	for len(w.arrivals) > 0 && w.arrivals[0].At <= w.now && len(f.Arrivals) < body.MaxArrivals {
		f.Arrivals, w.arrivals = append(f.Arrivals, w.arrivals[0]), w.arrivals[1:]
	}
	if n := w.captured[event.Video]; n > 3 {
		f.Layers[0] = body.Layer{Newest: n - 3, Usable: math.MaxUint32}
	}
	tell(w.rand, &f)
	w.listed += uint32(len(f.Arrivals))
	w.Heard(w.now, 1)
	w.Report(w.now, 1, &f, 0)
}

func honest(*rand.Rand, *body.Report) {}

// wild is a time of any size and either sign.
func wild(r *rand.Rand) time.Duration {
	return time.Duration(r.Int64()>>(3+r.IntN(50))) * time.Duration(1-2*r.IntN(2))
}

func eachArrival(change func(*rand.Rand, *body.Report, *body.Arrival)) lie {
	return func(r *rand.Rand, f *body.Report) {
		for i := range f.Arrivals {
			change(r, f, &f.Arrivals[i])
		}
	}
}

var lies = []struct {
	name string
	tell lie
}{
	{"all arrives at once", eachArrival(func(_ *rand.Rand, f *body.Report, a *body.Arrival) { a.At = f.At })},
	{"arrivals at any time", eachArrival(func(r *rand.Rand, f *body.Report, a *body.Arrival) { a.At = f.At - wild(r).Abs() })},
	{"packets that were never sent", eachArrival(func(r *rand.Rand, _ *body.Report, a *body.Arrival) { a.Counter += uint32(wild(r)) })},
	{"half is lost", func(r *rand.Rand, f *body.Report) {
		f.Arrivals = slices.DeleteFunc(f.Arrivals, func(body.Arrival) bool { return r.IntN(2) == 0 })
		f.Layers[0] = body.Layer{}
	}},
	{"nothing arrives", func(_ *rand.Rand, f *body.Report) { f.Arrivals = nil }},
	{"arrivals twice and in any order", func(r *rand.Rand, f *body.Report) {
		f.Arrivals = append(f.Arrivals, f.Arrivals...)
		r.Shuffle(len(f.Arrivals), func(i, j int) { f.Arrivals[i], f.Arrivals[j] = f.Arrivals[j], f.Arrivals[i] })
	}},
	{"reports out of order", func(r *rand.Rand, f *body.Report) { f.At -= time.Duration(r.IntN(3)) * time.Second }},
	{"any clock", func(r *rand.Rand, f *body.Report) { f.At, f.Lead = f.At+wild(r), wild(r) }},
	{"no time left to resend", func(_ *rand.Rand, f *body.Report) { f.Lead = 300 * time.Millisecond }},
	{"always needs a key frame", func(_ *rand.Rand, f *body.Report) { f.NeedKey = true }},
	{"any frames", func(r *rand.Rand, f *body.Report) {
		f.Before, f.Layers[r.IntN(frame.MaxLayers)] = r.Uint32(), body.Layer{Newest: uint32(wild(r)), Usable: r.Uint32()}
	}},
	{"any crowd", func(r *rand.Rand, f *body.Report) {
		f.Crowd = body.Crowd{Rivals: r.IntN(4), Own: float64(wild(r).Abs()), Others: float64(wild(r).Abs()),
			Line: float64(wild(r).Abs()), Asked: float64(wild(r).Abs())}
	}},
}

// Each bit of the first argument tells one of the lies.
func FuzzALyingReceiverCannotCrashTheSenderOrPushItOverItsRate(f *testing.F) {
	for i := range lies {
		f.Add(uint16(1)<<i, uint64(i))
	}
	for seed, mix := range []uint16{1<<0 | 1<<3 | 1<<8, 1<<0 | 1<<9, 1<<0 | 1<<3 | 1<<9, 1<<1 | 1<<5 | 1<<10, math.MaxUint16} {
		f.Add(mix, uint64(seed))
	}
	f.Fuzz(func(t *testing.T, which uint16, seed uint64) {
		w := newWitness(seed, seed%2 == 1)
		w.run(t, time.Second, honest)
		var told []string
		// The sender may be ahead of its rate by its burst, and by the one frame that crosses the limit.
		const most, ahead = mostRate / 125, 2 * mostBurst / 125
		var kbits float64
		for seconds := 1.0; seconds <= 5; seconds++ {
			kbps := w.run(t, time.Second, func(r *rand.Rand, f *body.Report) {
				told = told[:0]
				for i, l := range lies {
					if which>>i&1 != 0 {
						l.tell(r, f)
						told = append(told, l.name)
					}
				}
			})
			if kbits += kbps; kbps > most+ahead || kbits > most*seconds+ahead {
				t.Fatalf("told %q, it sent %.0f kbit in a second, and %.0f in %.0f s", told, kbps, kbits, seconds)
			}
		}
	})
}

// BenchmarkForecastAndPlan is one frame's forecast and plan at full rate, without the reading of reports.
func BenchmarkForecastAndPlan(b *testing.B) {
	w := newWitness(1, false)
	if kbps := w.run(b, 3*time.Second+5*time.Millisecond, honest); kbps < 2000 {
		b.Fatalf("the sender reached only %.0f kbit/s", kbps)
	}
	for b.Loop() {
		w.Orders(w.now)
	}
}
