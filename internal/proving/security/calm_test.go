package security

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/sys/ports"
)

// The speaker goes by digests. Every relay withholds its Notices, and from the moment of the removal its digests too.
func TestARemovalFromACalmCallTakesTwoSecondsThoughEveryRelayIsStolen(t *testing.T) {
	need.TimeOrCI(t)
	for name, handshakes := range map[string]bool{"by a Hello": true, "with no handshake": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, "r1", "r2", "r3")
			var cut, shows, withheld atomic.Bool
			var watched, digests atomic.Int32
			addrs := must(ports.Free(len(c.Coordinators)))
			for i, p := range c.Coordinators {
				if passUntil(t, addrs[i], p.Addr, &cut); !handshakes {
					passDatagrams(t, addrs[i], p.Addr, &watched)
				}
			}
			withhold := func(d wire.Datagram, pass func(wire.Datagram)) {
				switch h, _ := wire.ParseHeader(d.Data); {
				case h.Type == wire.TypeNotice, h.Type == wire.TypeDigest && withheld.Load():
				case h.Type == wire.TypeDigest:
					digests.Add(1)
					fallthrough
				default:
					pass(d)
				}
			}
			ctx := driver.WithRig(t.Context(), driver.Rig{Inbound: withhold, Features: feature.Calm})
			call := must(harborline.Join(ctx, strings.Join(addrs, ","), c.Token("visit", "clinic"), harborline.Options{Outbox: t.TempDir()}))
			t.Cleanup(call.Close)
			go speak(call.WriteAudio, "private")
			shows.Store(true)
			guest := lurker(t, c, c.Token("visit", "guest"), &shows)
			listen(t, guest, "private", 200)
			eventually(t, "five digests", func() bool { return digests.Load() >= 5 })
			cut.Store(!handshakes)
			listen(t, guest, "private", 50)
			withheld.Store(true)
			putOut(t, c, "visit/guest")
			heardIn(t, guest, "private", 2*time.Second)
			if n := heardIn(t, guest, "private", 2*time.Second); n > 0 {
				t.Errorf("from 2 s after its removal, the guest heard %d frames", n)
			}
		})
	}
}
