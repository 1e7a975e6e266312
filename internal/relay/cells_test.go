package relay

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestARelaySaysThatItIsCutOffOnlyToTheCallsOfTheCellThatIsSilent(t *testing.T) {
	cells := map[string][]string{"": nil, "eu": nil}
	for _, heard := range [][]string{{"", "eu"}, {""}, {"eu"}} {
		r, callers := newRig(t, Config{Capacity: 10}), map[string]*caller{}
		for cell := range cells {
			callers[cell] = r.holder(ticket.Ticket{Call: ticket.InCell("c", cell), Seat: uint32(1 + len(cell)), Expiry: epoch + time.Hour}, 1)
			callers[cell].mustJoin()
		}
		told := map[string]bool{}
		r.wait(3*time.Second, func() {
			for _, cell := range heard {
				r.Notify(r.now, nil, r.send)
				r.HeardCell(r.now, cell, cells)
			}
			for cell, c := range callers {
				notice := meet.AppendNotice(nil, wire.Header{From: c.lane, Seat: c.seat}, meet.CutOff, nil)
				told[cell] = told[cell] || slices.ContainsFunc(c.take(), func(p []byte) bool { return bytes.Equal(p, notice) })
				c.mustJoin() // so that it is heard
			}
		})
		for cell := range cells {
			if told[cell] == slices.Contains(heard, cell) {
				t.Errorf("while it hears %q, it tells %v", heard, told)
			}
		}
	}
}
