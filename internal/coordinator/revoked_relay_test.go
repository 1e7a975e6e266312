package coordinator

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/proving/need"
)

// The other relays then tell its calls, which would not ask a coordinator until their next check-in.
func TestRevokingARelayNotificationItsCallsThroughTheOthers(t *testing.T) {
	need.TimeOrCI(t)
	f := start(t, 1)
	publish := func(keys *auth.Keys, id string) client.Bulletin {
		relay := client.ForNode(keys, nil)
		defer relay.End()
		entry := table.Entry{ID: id, Region: "eu", Addr: netip.MustParseAddrPort("127.0.0.1:9"), Boot: 1, Load: table.Load{Capacity: 10, Health: 1}}
		b, err := relay.Publish(t.Context(), f.addr, client.Publication{Entry: entry})
		must(t, err)
		return b
	}
	other, err := f.keys.Enrol(auth.Grant{ID: "b", Region: "eu", Addr: netip.MustParseAddrPort("127.0.0.1:9"), Capacity: 10}, time.Now())
	must(t, err)
	publish(f.relay, "a")
	must(t, auth.Revoke(f.keysDir, "a"))
	(&site{fixture: f}).within(30*time.Second, "no call is summoned", func() bool {
		time.Sleep(reloadEvery / 2)
		return slices.ContainsFunc(publish(other, "b").Notified, func(s meet.Notification) bool { return s.Revoked == "a" })
	})
}
