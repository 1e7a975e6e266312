package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

const ms = time.Millisecond

// pair is two clocks, as functions of true time.
type pair struct {
	offset       time.Duration
	ours, theirs float64 // drift
	doubted      bool    // our link has not proved long
}

func (p pair) our(t time.Duration) time.Duration { return t + time.Duration(float64(t)*p.ours) }
func (p pair) their(t time.Duration) time.Duration {
	return t + p.offset + time.Duration(float64(t)*p.theirs)
}

func (p pair) exchange(l *Lead, at, out, back time.Duration, links [2]time.Duration) {
	now := p.our(at + out + back)
	l.Arrived(now, p.their(at+out))
	l.Echoed(now, p.our(at), p.their(at+out))
	l.Assume(Trip{Sent: p.our(at), Arrived: p.their(at + out), Answered: p.their(at + out), Returned: now, Links: links, Even: [2]bool{!p.doubted}})
}

func TestTheLeadIsNeverUnderstated(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		drift := func() float64 { return []float64{-500e-6, 0, 500e-6}[random.IntN(3)] }
		p := pair{offset: time.Duration(random.IntN(100_000)-50_000) * ms, ours: drift(), theirs: drift()}
		var l Lead
		for at := time.Duration(0); at < 10*time.Minute; {
			out, back := time.Duration(random.IntN(500))*ms, time.Duration(random.IntN(500))*ms
			p.exchange(&l, at, out, back, [2]time.Duration{100 * ms, 300 * ms})
			at += out + back + time.Duration(random.IntN(60_000))*ms
			most, _ := l.Most(p.our(at))
			if truth := p.their(at) - p.our(at); most < truth || l.Least(p.our(at)) > truth {
				t.Fatalf("seed %d: the lead is %v, outside %v to %v", seed, truth, l.Least(p.our(at)), most)
			}
		}
	}
}

func TestALongLinkCanPlayAndIsStillSafe(t *testing.T) {
	p := pair{offset: 7 * time.Second, theirs: 40e-6}
	for _, trips := range []struct{ count, apart time.Duration }{{5, 250 * ms}, {12, 70 * ms}} {
		for _, way := range [][2]time.Duration{{315 * ms, 265 * ms}, {265 * ms, 315 * ms}} {
			var l Lead
			for i := range trips.count {
				p.exchange(&l, i*trips.apart, way[0], way[1], [2]time.Duration{570 * ms, 30 * ms})
			}
			now := 2 * time.Second
			most, _ := l.Most(now)
			if waste := most - (p.their(now) - now); !l.Assumed(now) || waste < 0 || way[1]+waste > 350*ms {
				t.Errorf("%v, every %v: a fresh frame is taken to be %v older than it is", way, trips.apart, waste)
			}
		}
	}
}

func TestALinkThatOnlyLooksLongIsNotTakenToBeEven(t *testing.T) {
	var l Lead
	for i := range time.Duration(6) {
		pair{doubted: true}.exchange(&l, i*250*ms, 25*ms, 2*time.Second-i*250*ms, [2]time.Duration{2 * time.Second, 30 * ms})
		if l.Assumed(2 * time.Second) {
			t.Fatalf("symmetry was assumed after %d trips", i+1)
		}
	}
}

func TestAQueueBeyondALongLinkIsNotTakenToBeEven(t *testing.T) {
	var l Lead
	for i := range time.Duration(6) {
		pair{}.exchange(&l, i*250*ms, 280*ms, 280*ms+200*ms, [2]time.Duration{570 * ms, 30 * ms})
	}
	if most, _ := l.Most(2 * time.Second); most < 0 {
		t.Errorf("frames are taken to be %v younger than they are", -most)
	}
}

func TestAQueueThatChangesDirectionIsNotTakenForALongLink(t *testing.T) {
	var l Lead
	for i := range time.Duration(12) {
		out, back := 520*ms, 20*ms
		if i >= 6 {
			out, back = back, out
		}
		pair{}.exchange(&l, i*600*ms, out, back, [2]time.Duration{540 * ms, 30 * ms})
	}
	if most, _ := l.Most(8 * time.Second); most < 0 {
		t.Errorf("frames are taken to be %v younger than they are", -most)
	}
}

func TestAJamThatTakesASatellitesPlaceIsNeverBelieved(t *testing.T) {
	var l Lead
	links := [2]time.Duration{580 * ms, 30 * ms}
	if (pair{}).exchange(&l, 0, 290*ms, 290*ms, links); !l.Assumed(time.Second) {
		t.Fatal("a satellite is not believed")
	}
	for i := range time.Duration(600) {
		if (pair{}).exchange(&l, (i+1)*time.Second, 150*ms, 400*ms, links); l.Assumed((i + 2) * time.Second) {
			t.Fatalf("the jam is believed after %d trips", i+1)
		}
	}
}
