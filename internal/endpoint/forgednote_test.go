package endpoint_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/secure"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// The thief has a copy of a's token, and no accomplice. It has seen the two runs, which are in the clear in every Join. One coordinator restarts.
func TestACopyOfATokenCannotHangUpForItsOwner(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, seed)
		token := w.token("a", time.Hour)
		thief, granted := w.hoard(token, 0)
		for _, i := range []int{0, 1, 2} { // so that a is given the same slot
			w.restart(i)
		}
		runs := map[*device]uint64{}
		w.tap = func(from *device, d wire.Datagram) {
			if _, m, _ := wire.ParseControl(d.Data); m != nil && m.Type() == wire.TypeJoin {
				runs[from] = m.(wire.Join).Run
			}
		}
		a := w.dial("a", "a's")
		a.who = token
		w.run(time.Second)
		b := w.gather("b")[0]
		w.talk(w.Now()-time.Second, a, b)

		keys := secure.NewIdentity(rand.New(rand.NewPCG(1, 1)))
		keys.Enter(granted.Key, nil)
		goodbye := body.Goodbye{
			For: report.Tag(runs[b]), Sent: body.Reading{At: 4 * time.Second}, Leaving: true, Left: body.Reading{At: 4 * time.Second}, Content: true,
			Owed: &body.Owed{End: body.Counts{200, 200}, MayEnd: body.Counts{200, 200}, Total: body.Counts{200, 200}}, Verdicts: &body.Verdicts{Lost: body.Counts{7, 7}},
		}
		header := binary.BigEndian.AppendUint64(wire.Header{Counter: 1}.Append(nil), runs[a])
		thief.hello.Note.Sealed = keys.Greeting(0, runs[a]).Seal(header, goodbye.Append(nil))
		w.restart(0)
		w.insist(thief)
		if w.talk(w.Now()-time.Second, a, b); len(eventsOf[event.Ledger](b)) > 0 {
			t.Errorf("b wrote %+v", eventsOf[event.Ledger](b))
		}
	}
}
