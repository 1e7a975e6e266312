package security

import (
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// seatAt joins relay r1 with a grant, and returns the answer.
func seatAt(t *testing.T, c localtest.Cluster, g meet.Grant) (answer wire.Message) {
	conn, bearer := must(net.Dial("udp", c.Relay("r1").Addr)), must(ticket.NewBearer(g.Ticket, g.Secret, "r1", rand.Uint64()))
	defer conn.Close()
	join, counter, packet := wire.Join{Priority: wire.Failover}, uint32(0), make([]byte, wire.MaxDatagram)
	eventually(t, "the relay's answer", func() bool {
		counter++
		conn.Write(bearer.Request(nil, wire.Header{From: wire.NewLane(g.Slot, 0), Counter: counter}, join))
		conn.SetReadDeadline(time.Now().Add(time.Second))
		n, _ := conn.Read(packet)
		_, answer, _ = bearer.Reply(packet[:n])
		refusal, refused := answer.(wire.Refuse)
		_, admitted := answer.(wire.Admit)
		join.Cookie = refusal.Cookie
		return admitted || refused && refusal.Why != wire.StaleCookie
	})
	return answer
}

func TestARelayThatRestartsLongAfterARemovalKeepsThatPartyOut(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	grant := func(party string) meet.Grant {
		return welcome(t, c.Client, c.Coordinators[0].Addr, c.Token("visit", party), meet.Hello{}).Grant
	}
	guest, clinic := grant("guest"), grant("clinic")
	putOut(t, c, "visit/guest")
	time.Sleep(62 * time.Second) // until its notification is over
	c.Relay("r1").Kill()
	os.Remove(filepath.Join(c.KeysDir(), "relays", "r1", "voided")) // as on a new machine
	must(0, c.Restart(c.Relay("r1")))
	eventually(t, "the restarted relay to turn the guest away", func() bool {
		refusal, _ := seatAt(t, c, guest).(wire.Refuse)
		return refusal.Why == wire.Expired
	})
	if answer, ok := seatAt(t, c, clinic).(wire.Admit); !ok {
		t.Error("the clinic was not seated:", answer)
	}
}

// A revoked relay stands for one that is cut off from the coordinators: it carries the call, and hears of no removal.
func TestARemovalIsInTimeThoughTheRelayHearsNoCoordinator(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	speaker(t, c, c.Token("visit", "clinic"), "private", t.TempDir(), driver.Rig{})
	var deaf atomic.Bool
	guest := must(harborline.Join(driver.WithRig(t.Context(), driver.Rig{Inbound: unheeding}), distant(t, c, 0, &deaf), c.Token("visit", "guest"), harborline.Options{Outbox: t.TempDir()}))
	t.Cleanup(guest.Close)
	listen(t, guest, "private", 50)
	time.Sleep(meet.MaxWait + time.Second) // until no Hello is being held
	deaf.Store(true)
	must(0, auth.Revoke(c.KeysDir(), "r1"))
	time.Sleep(2 * time.Second)
	putOut(t, c, "visit/guest")
	heardIn(t, guest, "private", 2*time.Second)
	if n := heardIn(t, guest, "private", 2*time.Second); n > 0 {
		t.Errorf("from 2 s after its removal, the guest heard %d frames", n)
	}
}

func TestARelayThatRestartsWithNoCoordinatorKeepsARemovedPartyOut(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	guest := welcome(t, c.Client, c.Coordinators[0].Addr, c.Token("visit", "guest"), meet.Hello{}).Grant
	putOut(t, c, "visit/guest")
	eventually(t, "the relay to save it", func() bool {
		_, err := os.Stat(filepath.Join(c.KeysDir(), "relays", "r1", "voided"))
		return err == nil
	})
	for _, p := range c.Coordinators {
		p.Kill()
	}
	must(0, c.Restart(c.Relay("r1")))
	if _, seated := seatAt(t, c, guest).(wire.Admit); seated {
		t.Error("the guest has a seat")
	}
}
