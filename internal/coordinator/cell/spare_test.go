package cell

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALeaderTellsOfAnothersRoomOnlyWhileItHearsOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCell(t)
		if c.roomBeside(1, true) || !c.roomBeside(2, false) {
			t.Error("the only member with room is told of another, or the busy one of none")
		}
		if c.roomBeside(1, false); c.roomBeside(2, false) {
			t.Error("one that has become busy still counts")
		}
		c.roomBeside(1, true)
		if time.Sleep(spareFor); c.roomBeside(2, false) {
			t.Error("one that has fallen silent still counts")
		}
	})
}
