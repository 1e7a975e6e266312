package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// TestAnOldPlaceCannotPutOutTheDeviceThatIsInTheCall tries each trouble on one seed, and so on one order of slots.
// One place under a party's name is enough if it is also in the slot of the only peer that could vouch for that party.
func TestOneOldPlacePutsNobodyOutWhicheverSlotsThePartiesDrew(t *testing.T) {
	need.Time(t)
	for _, trouble := range []string{"all well", "one restarted"} {
		for seed := range uint64(40) {
			t.Run(fmt.Sprint(trouble, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, seed)
				w.direct = seed%2 == 0
				old := w.keepPlace("a", 0, time.Second) // its token has expired by the time of the call
				w.run(15 * time.Second)
				in := w.gather(two...)
				troubles[trouble](w)
				for range 100 {
					old.hello.Note.Version++
					for _, n := range w.desks {
						answer, _ := n.Hello(w.now(), old.who, old.hello)
						n.wake(answer.Wake)
					}
					w.run(100 * time.Millisecond)
				}
				w.talk(w.Now()-5*time.Second, in...)
			})
		}
	}
}
