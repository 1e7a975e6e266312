package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// Nobody has had the lowest slot. A party whose token has expired greets from it as a new run each second, and lists relays that it made up.
func TestAFormerPartyCannotLeadThoseWhoTalkAstray(t *testing.T) {
	need.Time(t)
	eachSeed(t, 4, func(w *world) {
		w.standby = w.newRelay("b", spareAddr)
		made := falseRelays(w.relay.Entry())
		var haunts []func()
		for range 15 {
			d := w.dial("x", "x's")
			d.who.Expires, d.cut, d.off = w.now()+time.Second, [3]bool{true, true, true}, true
			grant := w.blindGrant(d.who, d.Hello(), 0)
			haunts = append(haunts, func() {
				grant.Relays = append(made, grant.Relays...)
				d.off = false
				d.Welcome(w.now(), grant)
				w.run(time.Second)
				d.off = true
			})
		}
		w.run(15 * time.Second)
		var in []*device
		for s, n := range []string{"b", "c"} {
			d := w.dial(n, n)
			d.Welcome(w.now(), w.blindGrant(d.who, d.Hello(), wire.Slot(s+1)))
			in = append(in, d)
		}
		w.run(5 * time.Second)
		since, astray := w.Now(), 0
		for i, haunt := range haunts {
			if i == 7 {
				w.killBusiest(in[0])
			}
			w.tap = func(from *device, d wire.Datagram) {
				if from.who.Party != "x" && d.Addr.Addr() == made[0].Addr.Addr() {
					astray++
				}
			}
			haunt()
		}
		if gap := max(in[0].gap(in[1], since), in[1].gap(in[0], since)); gap > 1500*time.Millisecond || astray > 0 {
			w.t.Errorf("a gap of %v, and %d packets went to relays that it made up", gap, astray)
		}
	})
}
