package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/proving/need"
)

// A page's clock goes forward by so much, whether that is the time that it slept, or a step in its date, or both.
func TestAClockThatLeapsMakesNobodyPlayLateAndTheCallGoesOn(t *testing.T) {
	need.TimeOrCI(t)
	for seed, c := range []struct {
		slept, leapt time.Duration
		loss         float64
	}{
		{0, 150 * time.Millisecond, 0},
		{0, 5 * time.Second, 0},
		{0, 5 * time.Second, 0.1},
		{0, 40 * time.Second, 0},
		{0, 12 * time.Hour, 0},
		{2 * time.Second, 2 * time.Second, 0},
		{8 * time.Second, 8 * time.Second, 0.1},
		{3 * time.Second, time.Second, 0},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := newWorld(t, uint64(seed))
			all := w.gather("ann", "bob", "cat")
			ann, parties, pictures := all[0], map[string]*device{}, map[string]int{}
			for _, d := range all {
				parties[d.who.Party] = d
				d.read = func(f frame.Played) {
					if f.DecodeOnly {
						return
					}
					if age := w.Now() - parties[f.From].captured[f.Number]; age > f.Age {
						t.Fatalf("%s took a frame of %s to be at most %v old, and it was %v", d.label, f.From, f.Age, age)
					}
					if f.Kind == event.Video {
						pictures[f.From+">"+d.who.Party]++
					}
				}
			}
			for range 2 {
				w.loss, ann.off = c.loss, true
				w.run(c.slept)
				ann.off, ann.ahead = false, ann.ahead+c.leapt-c.slept
				ann.Leap(ann.now())
				w.run(time.Second)
				w.loss = 0
				w.run(time.Second)
				since := w.Now()
				clear(pictures)
				w.run(time.Second)
				w.talk(since, all...)
				for _, way := range []string{"ann>bob", "ann>cat", "bob>ann", "cat>ann"} {
					if pictures[way] < 25 {
						t.Errorf("%s had %d pictures in the third second", way, pictures[way])
					}
				}
			}
			lasted := int(w.Now().Round(time.Second).Seconds())
			for _, d := range all {
				d.Hangup(d.now())
			}
			w.run(3 * time.Second)
			for _, d := range all {
				r, _ := d.Report()
				if c.leapt >= c.slept && (r.Seconds < lasted-1 || r.Seconds > lasted+1 || r.Streams[0].BadSeconds > lasted) {
					t.Errorf("%s says that a call of %d s lasted %d, and was %+v", d.label, lasted, r.Seconds, r.Streams)
				}
				confirmed := 0
				for _, l := range r.Ledgers {
					if l.Confirmed {
						confirmed++
					}
				}
				if confirmed != 8 || len(r.Ledgers) != 8 {
					t.Errorf("%s wrote %+v", d.label, r.Ledgers)
				}
			}
		})
	}
}

// Any party's clock may leap at any moment: as they meet, as another's does, again and again, and as they part.
func TestClocksThatLeapAtRandomMakeNobodyPlayLate(t *testing.T) {
	need.Time(t)
	for _, seed := range []uint64{0, 1, 2, 3, 89, 193} { // the last two leap far while they settle
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, parties := newWorld(t, seed), map[string]*device{}
			w.direct = seed%2 == 0
			var all []*device
			for _, name := range []string{"ann", "bob", "cat"} {
				d := w.dial(name, name+"'s")
				all, parties[name] = append(all, d), d
				d.read = func(f frame.Played) {
					if age := w.Now() - parties[f.From].captured[f.Number]; !f.DecodeOnly && age > f.Age {
						t.Fatalf("at %v %s took a frame of %s to be at most %v old, and it was %v", w.Now(), d.label, f.From, f.Age, age)
					}
				}
			}
			leap := func() {
				w.run(time.Duration(w.rand.Int64N(int64(20 * time.Millisecond << w.rand.IntN(6)))))
				d := all[w.rand.IntN(len(all))]
				d.ahead += 101 * time.Millisecond << w.rand.IntN(12)
				d.Leap(d.now())
			}
			w.loss = 0.1 * float64(seed%3)
			for range 12 {
				leap()
			}
			w.loss = 0
			w.run(8 * time.Second)
			since := w.Now()
			w.run(time.Second)
			w.talk(since, all...)
			leap()
			for _, d := range all {
				d.Hangup(d.now())
			}
			leap()
			w.run(5 * time.Second)
			for _, d := range all {
				r, _ := d.Report()
				for _, l := range r.Ledgers {
					if !l.Confirmed {
						t.Errorf("%s wrote %+v", d.label, l)
					}
				}
			}
		})
	}
}

// The parties have a direct path, so only the peer's clock can show how much time has passed.
func TestAStepInTheDateIsNoSleepThoughItsRelayIsGone(t *testing.T) {
	w := newWorld(t, 1)
	w.direct = true
	in := w.gather(two...)
	a, b := in[0], in[1]
	step := func(d *device, by time.Duration) {
		d.ahead += by
		d.Leap(d.now())
		w.run(2 * time.Second)
	}
	w.dead = relayAddr
	step(a, time.Hour)
	step(b, time.Minute) // which must not pass for time that a slept
	step(a, 5*time.Second)
	a.off = true // a real sleep still counts
	w.run(4 * time.Second)
	a.off = false
	step(a, 0)
	for _, d := range in {
		d.Hangup(d.now())
	}
	for _, r := range w.filed(2*time.Second, in...) {
		if r.Seconds != 15 || r.Streams[0].BadSeconds > 15 {
			t.Errorf("%s says that a call of 15 s lasted %d, and was %+v", r.Party, r.Seconds, r.Streams)
		}
	}
}

// Nothing answers after the step, so the page sees just what it would have after an hour's sleep.
func TestAStepInTheDateThatNothingIsHeardAfterIsReportedAsUnsure(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	a := w.gather(two...)[0]
	w.isolate(a)
	a.ahead += time.Hour
	a.Leap(a.now())
	w.run(2 * time.Second)
	a.Hangup(a.now())
	if r := w.filed(20*time.Second, a)[0]; r.Seconds-r.UnsureSeconds != 5 || r.Streams[0].BadSeconds-r.UnsureSeconds > 5 {
		t.Errorf("a call of 5 s lasted %d, %d of them unsure, and was %+v", r.Seconds, r.UnsureSeconds, r.Streams)
	}
}

// With no relay and no peer to be heard, the coordinators show what was a step and what a sleep.
func TestAStepInTheDateIsNoSleepThoughOnlyCoordinatorsAreHeard(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	a := w.gather(two...)[0]
	w.loss, a.ahead = 1, time.Hour
	a.Leap(a.now())
	w.run(2 * time.Second)
	a.off = true
	w.run(10 * time.Second)
	a.off = false
	a.Leap(a.now())
	a.Hangup(a.now())
	if r := w.filed(20*time.Second, a)[0]; r.Seconds != 15 || r.UnsureSeconds != 0 || r.Streams[0].BadSeconds > 15 {
		t.Errorf("a call of 15 s lasted %d, %d of them unsure, and was %+v", r.Seconds, r.UnsureSeconds, r.Streams)
	}
}

// The page sees the same in both calls, so its report must be true of both.
func TestAReportSaysHowManyOfItsSecondsMayNeverHavePassed(t *testing.T) {
	need.Time(t)
	for _, slept := range []time.Duration{0, time.Minute} {
		w := newWorld(t, 1)
		a := w.gather(two...)[0]
		w.isolate(a)
		a.off = true
		w.run(slept)
		a.off, a.ahead = false, time.Minute-slept
		a.Leap(a.now())
		w.run(2 * time.Second)
		a.Hangup(a.now())
		if r := w.filed(20*time.Second, a)[0]; r.Seconds != 65 || r.UnsureSeconds != 60 {
			t.Errorf("after a sleep of %v the call lasted %d s, %d of them unsure", slept, r.Seconds, r.UnsureSeconds)
		}
	}
}
