package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// a and b began apart, and each still has e in the other's slot. They have read each other's notes, and their greetings
// are being lost, when e turns up in a third slot. Both empty the one that it had, and one must go on looking there.
func TestTwoMeetThoughEachHadAThirdInTheOthersSlot(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.standby = w.newRelay("b", spareAddr)
		first, second := w.apart(0, "a", "e"), w.apart(1, "e", "b")
		a, b := first[0], second[1]
		if a.slot() != second[0].slot() || b.slot() != first[1].slot() {
			w.t.Fatalf("a is in slot %d, and b in %d", a.slot(), b.slot())
		}
		first[1].off, second[0].off = true, true
		w.tap = func(from *device, d wire.Datagram) {
			h, _ := wire.ParseHeader(d.Data)
			from.mute = from == a && h.To&b.slot().Lanes() != 0 || from == b && h.To&a.slot().Lanes() != 0
		}
		w.run(6 * time.Second)
		for i := range w.desks {
			w.restart(i) // or they would move a and b out of the slots that e had
		}
		w.heal()
		w.run(10 * time.Second)
		e := w.dial("e", "e's third")
		w.run(3 * time.Second)
		w.talk(w.Now()-time.Second, a, e)
		w.talk(w.Now()-time.Second, b, e)
		w.tap, a.mute, b.mute = nil, false, false
		w.run(5 * time.Second)
		w.talk(w.Now()-time.Second, a, b, e)
	})
}
