package endpoint_test

import (
	"testing"
	"time"
)

func (w *world) lists(party string) bool {
	return w.registrars[0].Roster().Call("c").Named(party) != nil
}

func TestAPartyThatLostItsNameAndKeepsFromTheRegistrarsIsListedOnceItIsHeard(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather(two...)
	in[1].off, in[1].cut = true, [3]bool{true, true, true}
	next := w.dial("b", "another")
	next.mute = true // so that its peer keeps the keys of the first
	w.run(12 * time.Second)
	next.Hangup(w.now())
	if w.run(30 * time.Second); w.lists("b") {
		t.Fatal("it has kept its place")
	}
	in[1].off = false
	w.run(6 * time.Second)
	if w.talk(w.Now()-time.Second, in...); !w.lists("b") {
		t.Error("it talks on unlisted")
	}
	in[1].cut = [3]bool{}
	since := w.Now()
	w.run(10 * time.Second)
	w.talk(since, in...)
}

func TestAPartyThatRedialsOftenAndKeepsFromTheRegistrarsHearsNoMore(t *testing.T) {
	w := newWorld(t, 1)
	w.direct = true
	in := w.gather(two...)
	in[0].cut, in[1].cut = [3]bool{true, true, true}, [3]bool{true, true, true}
	var last *device
	for range 12 {
		last = w.dial("b", "b's")
		last.mute = true
		w.run(300 * time.Millisecond)
	}
	last.Hangup(w.now())
	w.run(30 * time.Second)
	if w.talk(w.Now()-time.Second, in...); w.lists("b") {
		t.Fatal("it has kept its place")
	}
	in[0].cut = [3]bool{}
	if w.run(30 * time.Second); in[1].gap(in[0], w.Now()-10*time.Second) < 10*time.Second {
		t.Error("it listens on unlisted")
	}
}
