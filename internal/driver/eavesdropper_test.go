package driver

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/mirror"
	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestAWatchIsNotReliedOnIfAnEavesdroppersCopyAlwaysComesFirst(t *testing.T) {
	secret, random := wire.Key{1, 2}, rand.New(rand.NewPCG(1, 2))
	own, theirs := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:1")
	all, key := mirror.NewWatches(secret), meet.Watch{Seat: 7}.Key(secret)
	var w signalling.Watch
	for now := w.Due; now < time.Second; now = w.Due {
		sent := w.Next(now, random, key)
		answer := func(_ netip.AddrPort, packet []byte) { w.Receive(now, random, packet) }
		if all.Receive(now, theirs, sent, answer); all.Receive(now, own, sent, answer) || w.Silent() {
			return
		}
	}
	t.Error("no watch of its own was taken, and it takes one to have been")
}
