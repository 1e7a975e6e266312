package server

import (
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestARelayWhoseHostRefusesToSendItsCallsMediaSaysSo(t *testing.T) {
	need.Root(t)
	need.TimeOrCI(t)
	for _, path := range []Path{Portable, Plain} {
		t.Run(string(path), func(t *testing.T) {
			t.Parallel()
			r := routedRig(t, path)
			r.start()
			a, b := r.seated(1, 0), r.seated(1, 1)
			r.must(r.relay(func() error { return netlink.LinkSetDown(must(netlink.LinkByName("eth1"))) }))
			for end := time.Now().Add(time.Minute); r.server.relay.Load().Health > 0.8; time.Sleep(2 * time.Millisecond) {
				if a.send(a.packet(wire.Media, 1000, b.lane.Mask())); time.Now().After(end) {
					t.Fatalf("it is healthy, and counts these drops: %v", r.server.drops())
				}
			}
		})
	}
}
