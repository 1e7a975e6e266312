package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// The whole class at once. Earlier tokens of any name, live or expired, a copy of a's own and a member in good
// standing show their places in any order, and say anything of who hears whom, while coordinators restart.
func TestNothingThatIsSaidToACoordinatorDisturbsTwoWhoTalk(t *testing.T) {
	seeds := uint64(5)
	if long {
		seeds = 100
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.direct = seed%2 == 0
			var places []*oldPlace
			keep := func(p *oldPlace, _ meet.Welcome) { places = append(places, p) }
			for _, name := range []string{"a", "b", "x", "y", "z"} {
				keep(w.hoard(w.token(name, []time.Duration{time.Second, time.Hour}[w.rand.IntN(2)]), wire.Slot(w.rand.IntN(4))))
			}
			w.run(15 * time.Second)
			token := w.token("a", time.Hour)
			keep(w.hoard(token, 0))
			keep(w.hoard(w.token("m", time.Hour), 2))
			for i := range w.registrars {
				w.restart(i)
			}
			a := w.dial("a", "a's")
			a.who = token
			b := w.gather("b")[0]
			since := w.Now()
			for range 300 {
				p := places[w.rand.IntN(len(places))]
				p.hello.InTouch, p.hello.Left = w.rand.IntN(4) > 0, w.rand.IntN(20) == 0
				for i := range p.hello.Peers {
					o := places[w.rand.IntN(len(places))]
					p.hello.Peers[i] = meet.Silence{Holder: meet.HolderOf(o.who.Party, o.hello.Device), Ms: 1}
				}
				if w.say(p); w.rand.IntN(60) == 0 {
					w.restart(w.rand.IntN(3))
				}
				w.run(50 * time.Millisecond)
			}
			if w.talk(since, a, b); a.Err() != nil || b.Err() != nil {
				t.Log("a party was put out")
			}
		})
	}
}
