package signalling_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestPartiesWatchAMajorityByUDPAndShareTheCoordinatorsEvenly(t *testing.T) {
	var load [5]int
	for seed := range uint64(500) {
		r, watched := newRig(t, seed), 0
		r.say(time.Second)
		for i := range load {
			if r.WatchesByUDP(i) {
				load[i], watched = load[i]+1, watched+1
			}
		}
		if watched != 3 {
			t.Fatalf("seed %d watches %d of 5", seed, watched)
		}
	}
	for _, n := range load {
		if n < 240 || n > 360 {
			t.Errorf("they are watched by %v", load)
		}
	}
}

func TestAWatchIsSilentOnlyOnceItsCoordinatorIs(t *testing.T) {
	var w signalling.Watch
	random, key := rand.New(rand.NewPCG(1, 2)), meet.Watch{Seat: 7}.Key(wire.Key{})
	for n := range 10 { // the first brings only a cookie
		now := w.Due
		sent := w.Next(now, random, key)
		if w.Silent() || !w.Receive(now, random, meet.AnswerWatch(wire.Key{}, sent, 9, n > 0)) {
			t.Fatalf("watch %d went wrong", n)
		}
	}
	for died := w.Due; !w.Silent(); w.Next(w.Due, random, key) {
		if w.Due > died+1500*ms {
			t.Fatal("it has not noticed")
		}
	}
}
