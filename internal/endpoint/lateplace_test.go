package endpoint_test

import (
	"testing"
	"time"
)

const placeless = 35

// allBad allows for the two seconds of setting up, give or take one.
func allBad(seconds int) bool { return placeless-3 <= seconds && seconds <= placeless-1 }

// No coordinator answers for the whole call. Its parties get their places as they hang up.
func TestACallInWhichNothingPlayedScoresBadlyThoughItsPlacesCameLate(t *testing.T) {
	for seed := range uint64(30) {
		w := newWorld(t, seed)
		in := []*device{w.dial("a", "a's"), w.dial("b", "b's")}
		for _, d := range in {
			d.cut = [3]bool{true, true, true}
		}
		w.run(placeless * time.Second)
		for _, d := range in {
			d.Hangup(w.now())
		}
		w.run(2 * time.Second)
		apart := time.Duration(seed) * 150 * time.Millisecond
		for _, d := range in {
			d.cut = [3]bool{}
			w.run(apart)
		}
		for _, r := range w.filed(30*time.Second, in...) {
			if len(r.Streams) != 1 || r.Streams[0].From == "" || !allBad(r.Streams[0].BadSeconds) {
				t.Errorf("with places %v apart, %s has the streams %+v", apart, r.Party, r.Streams)
			}
		}
	}
}

func TestAPartyThatCouldNotLearnWhoHadDialledSaysSo(t *testing.T) {
	for _, placed := range []string{"at once", "before it hangs up", "as it hangs up", "never"} {
		w := newWorld(t, 1)
		a := w.dial("a", "a's")
		a.cut = [3]bool{true, true, true}
		run := func(when string, d time.Duration) {
			if when == placed {
				a.cut = [3]bool{}
			}
			w.run(d)
		}
		run("at once", placeless*time.Second)
		run("before it hangs up", time.Second)
		a.Hangup(w.now())
		run("as it hangs up", 0)
		switch s := w.filed(30*time.Second, a)[0].Streams; {
		case placed == "at once" && len(s) == 0: // it knows that it was alone
		case placed == "at once", len(s) != 1, s[0].From != "", !allBad(s[0].BadSeconds), s[0].UnsureSeconds != s[0].BadSeconds:
			t.Errorf("placed %s, it has the streams %+v", placed, s)
		}
	}
}
