package signalling_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/signalling"
)

func TestANewcomerComesBackWhenItIsToldToAndSaysHowLongItHasWaited(t *testing.T) {
	r := newRig(t, 1)
	r.hello.Place = nil
	r.each(func(n *node) { n.comeBack = 10 * time.Second })
	r.say(9 * time.Second)
	r.wantAsks(1, 1, 1, 1, 1)
	if r.open() > 0 {
		t.Errorf("it holds %d connections meanwhile", r.open())
	}
	r.Run(25 * time.Second)
	r.wantAsks(2, 2, 1, 1, 1)
	if waited := r.nodes[1].waited; waited < 20*time.Second || waited > 21*time.Second {
		t.Errorf("it says that it has waited %v", waited)
	}
	r.each(func(n *node) { n.comeBack = 0 })
	r.nodes[2].paused = true // whose turn it is
	r.Run(35 * time.Second)
	r.wantTold()
}

func TestAPartyThatHasGotAPlaceNoLongerWaitsWithTheNewcomers(t *testing.T) {
	r := newRig(t, 1)
	r.hello.Place = nil
	r.each(func(n *node) { n.comeBack = 20 * time.Second })
	r.nodes[4].comeBack = 0
	r.say(2 * time.Second)
	r.wantTold()
	r.each(func(n *node) { n.comeBack = 0 })
	r.nodes[4].down, r.hello.Place = true, []byte("place")
	r.say(time.Second)
	r.wantTold()
}

func TestAPageWhoseHandshakesFailBacksOffAndStillFindsAMajoritySoon(t *testing.T) {
	for seed := range uint64(50) {
		r := newRigFor(t, seed, true)
		r.hello.Place = nil
		r.Prefer(0)
		r.each(func(n *node) { n.down = true })
		if r.say(30*time.Second + time.Duration(seed)*100*ms); r.asks() > 65 {
			t.Fatalf("it asked %d times in %v", r.asks(), r.Now())
		}
		for i := range 3 {
			r.nodes[(int(seed)+i)%5].down = false
		}
		r.Run(r.Now() + signalling.LongestRetry + 200*ms)
		r.wantTold()
	}
}
