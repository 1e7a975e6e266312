package endpoint_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// unanswered returns a call whose parties get no more Welcomes, as when the coordinators turn every handshake away.
func unanswered(t *testing.T, direct bool, parties ...string) (*world, []*device) {
	w := newWorld(t, 1)
	w.direct, w.proves = direct, true
	for i := range w.registrars {
		w.reboot(i)
	}
	w.run(2 * time.Second)
	in := w.gather(parties...)
	w.run(2 * meet.MaxWait)
	for _, d := range in {
		d.deaf = true
	}
	return w, in
}

func TestARemovalNeedsNoHello(t *testing.T) {
	for _, direct := range []bool{true, false} {
		w, in := unanswered(t, direct, "a", "b", "c")
		w.spoil = func(to *device, packet []byte) { // the one that is removed heeds no Notice
			if to == in[0] && wire.Type(packet[0]) == wire.TypeNotice {
				clear(packet)
			}
		}
		w.remove("a")
		since := w.Now()
		w.run(4 * time.Second)
		w.shutOut(since, in[0], in[1:]...)
		w.talk(since, in[1:]...)
	}
}

func TestAPartyLearnsThatItIsOutWithNoHello(t *testing.T) {
	for party, want := range map[string][2]error{"a": {meet.Removed, nil}, "": {meet.CallEnded, meet.CallEnded}} {
		w, in := unanswered(t, true, two...)
		w.remove(party)
		if w.run(2 * time.Second); [2]error{in[0].Err(), in[1].Err()} != want {
			t.Errorf("once %q is removed, they say %v and %v", party, in[0].Err(), in[1].Err())
		}
	}
}

// It shows itself only once it has been removed, through a relay that carries it all the same. The others have the proof from their watches.
func TestARemovalNeedsNoHelloToBarAPartyThatNobodyHasMet(t *testing.T) {
	w, in := unanswered(t, false, "a", "b")
	w.unnotified, w.lying = true, true
	x := w.dial("x", "x's")
	x.mute = true
	w.run(3 * time.Second)
	x.deaf = true
	w.remove("x")
	w.run(time.Second)
	told := w.registrars[0].NotifiedByRemoval("c")[0]
	for _, d := range in {
		w.carry(relayAddr, d.addr, meet.AppendNotice(nil, wire.Header{Seat: told.Seat}, told.ID, told.Proof))
	}
	w.run(time.Second)
	x.mute = false
	w.run(5 * time.Second)
	if w.neverMet(x, in...); in[0].Drops()["bad badge"]+in[1].Drops()["bad badge"] == 0 {
		t.Error("nobody turned its certificate away")
	}
}

// The relay has a real proof to work from, and all that the party which that put out knew.
func TestAStolenRelayCannotTurnOneRemovalIntoAnother(t *testing.T) {
	w, in := unanswered(t, true, "a", "b", "c")
	w.remove("a")
	w.run(time.Second)
	real := w.registrars[0].NotifiedByRemoval("c")[0]
	ending := slices.Clone(real.Proof)
	clear(ending[1:5])
	for _, proof := range [][]byte{ending, ending[:9], meet.Prove([]meet.Proved{{At: math.MaxUint32}}, [][]byte{nil, make([]byte, meet.RemovalKeySize)})} {
		w.carry(relayAddr, in[1].addr, meet.AppendNotice(nil, wire.Header{Seat: real.Seat}, real.ID, proof))
	}
	since := w.Now()
	if w.run(3 * time.Second); in[1].Err() != nil {
		t.Errorf("it was put out: %v", in[1].Err())
	}
	w.talk(since, in[1:]...)
}
