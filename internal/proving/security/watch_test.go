package security

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// Every relay answers as if there were no news, and the guest heeds no coordinator. The two talk directly.
func TestARemovalTakesTwoSecondsThoughEveryRelayIsStolen(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for name, meanwhile := range map[string]func(localtest.Cluster){
		"after a whole hold": func(localtest.Cluster) { time.Sleep(meet.MaxWait + time.Second) },
		"after every coordinator has restarted": func(c localtest.Cluster) {
			for _, p := range c.Coordinators {
				p.Kill()
				must(0, c.Restart(p))
			}
			time.Sleep(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, "r1", "r2", "r3")
			withhold := func(d wire.Datagram, pass func(wire.Datagram)) {
				if h, err := wire.ParseHeader(d.Data); err != nil || h.Type != wire.TypeNotice {
					pass(d)
				}
			}
			speaker(t, c, c.Token("visit", "clinic"), "private", t.TempDir(), driver.Rig{Inbound: withhold})
			var shows atomic.Bool
			shows.Store(true)
			guest := lurker(t, c, c.Token("visit", "guest"), &shows)
			listen(t, guest, "private", 50)
			meanwhile(c)
			listen(t, guest, "private", 50)
			putOut(t, c, "visit/guest")
			heardIn(t, guest, "private", 2*time.Second)
			if n := heardIn(t, guest, "private", 2*time.Second); n > 0 {
				t.Errorf("from 2 s after its removal, the guest heard %d frames", n)
			}
		})
	}
}
