package route_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
)

func TestAFalseWordThatASilentRelayHasMovedDoesNotLoseIt(t *testing.T) {
	w := newWorld(t, 1, 100, 100)
	w.join(0, 25*ms)
	w.join(1, 5*ms)
	w.runWithNews(5)
	liar, spare := w.inUse(), w.otherNear()
	lie := spare.Entry()
	lie.Addr, lie.Seq = address(1, 9, 0), lie.Seq+1000
	w.noDesk = true
	for second := range 40 {
		spare.dead = second < 20
		liar.Learn(w.now, []table.Entry{lie})
		w.run(time.Second)
	}
	liar.dead = true
	w.run(3 * time.Second)
	w.expectGaps(1500 * ms)
}
