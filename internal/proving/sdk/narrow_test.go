package sdk_test

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// Such a relay still answers, and carries sound. The audit's play "narrow" does the same with real links.
func TestThePictureLeavesARelayThatDropsOnlyLargePackets(t *testing.T) {
	need.Time(t)
	t.Parallel()
	var narrowed atomic.Bool
	var hole atomic.Pointer[netip.AddrPort]
	cluster, receiver := localtest.Start(t, "a", "b"), clinic
	receiver.rig.Inbound = func(d wire.Datagram, pass func(wire.Datagram)) {
		if wire.Type(d.Data[0]) <= wire.Presence && d.Addr.String() != cluster.Relays[0].Addr && d.Addr.String() != cluster.Relays[1].Addr {
			return // no direct path
		}
		large := len(d.Data) > 400
		if large && narrowed.Load() {
			hole.CompareAndSwap(nil, &d.Addr)
		}
		if to := hole.Load(); !large || to == nil || *to != d.Addr {
			pass(d)
		}
	}
	tech.join(t, cluster)
	call := receiver.join(t, cluster)
	watch(t, call).video(90)
	narrowed.Store(true)

	began := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for f, err := call.Read(ctx); err == nil; f, err = call.Read(ctx) {
		if f.Kind == harborline.Video && !f.DecodeOnly && f.At.Sub(began) > harborline.Deadline+100*time.Millisecond {
			return
		}
	}
	t.Error("no picture for 5 s, though there is another relay")
}
