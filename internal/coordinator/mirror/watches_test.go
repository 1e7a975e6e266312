package mirror

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

var secret = wire.Key{1, 2}

func watch(seat uint32, token uint64, socket, counter uint32) []byte {
	return meet.NewWatch(meet.Watch{Seat: seat, Token: token}.Key(secret), socket, counter)
}

func port(n uint16) netip.AddrPort { return netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), n) }

// Port 1 is the watcher. The others are a replay, a forgery, another call's, and a second token's many sockets.
func TestAWatchIsToldOfItsCallsRemovalsInNoMoreBytesThanItSent(t *testing.T) {
	all, got := NewWatches(secret), map[uint16]int{}
	send := func(to netip.AddrPort, packet []byte) { got[to.Port()] += len(packet) }
	forged := watch(7, 1, 2, 1)
	forged[wire.HeaderSize]++
	for i, packet := range [][]byte{watch(7, 1, 1, 1), watch(7, 1, 1, 1), forged, watch(8, 1, 1, 1)} {
		all.Receive(0, port(uint16(i+1)), packet, send)
	}
	for socket := range uint32(100) {
		all.Receive(time.Second, port(5), watch(7, 2, socket, 1), send)
	}
	for n := range 100 {
		now := time.Second + time.Duration(n)*100*time.Millisecond
		if n%20 == 0 {
			all.Summon(now, []meet.Summons{{Seat: 7, ID: uint32(n + 1)}})
		}
		all.Tick(now, send)
	}
	if got[1] <= wire.HeaderSize || got[1] > meet.WatchSize || got[2]+got[3] > 0 || got[4] != wire.HeaderSize || all.count != 2+mostSockets {
		t.Errorf("%d are kept, and the bytes sent were %v", all.count, got)
	}
	if all.Receive(11*time.Second, port(6), watch(7, 3, 1, 1), send); got[6] <= wire.HeaderSize {
		t.Error("one that comes after the removal is not told")
	}
	if all.Tick(time.Hour, send); all.count+len(all.bySeat)+len(all.summoned) > 0 {
		t.Error("something is kept for good")
	}
}
