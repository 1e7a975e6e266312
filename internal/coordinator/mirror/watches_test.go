package mirror

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

var secret = wire.Key{1, 2}

// watch returns one with the cookie that an address is given.
func watch(all *Watches, now time.Duration, from netip.AddrPort, seat uint32, token uint64, socket uint32) []byte {
	key := meet.Watch{Seat: seat, Token: token}.Key(secret)
	var cookie uint64
	first := meet.NewWatch(key, socket, 1, 0)
	all.Receive(now, from, first, func(_ netip.AddrPort, answer []byte) { cookie, _, _ = meet.ReadWatchAnswer(key, first, answer) })
	return meet.NewWatch(key, socket, 2, cookie)
}

func port(n uint16) netip.AddrPort { return netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), n) }

// Port 1 is the watcher. The others are a replay, a forgery, another call's, and a second token's many sockets.
func TestOnlyAWatchersOwnAddressIsToldOfItsCallsRemovals(t *testing.T) {
	all, got := NewWatches(secret), map[uint16]int{}
	send := func(to netip.AddrPort, packet []byte) { got[to.Port()] += len(packet) }
	own, forged := watch(all, 0, port(1), 7, 1, 1), watch(all, 0, port(3), 7, 1, 2)
	forged[wire.HeaderSize]++
	for i, packet := range [][]byte{own, own, forged, watch(all, 0, port(4), 8, 1, 1)} {
		all.Receive(0, port(uint16(i+1)), packet, send)
	}
	for socket := range uint32(100) {
		all.Receive(time.Second, port(5), watch(all, time.Second, port(5), 7, 2, socket), send)
	}
	for n := range 100 {
		now := time.Second + time.Duration(n)*100*time.Millisecond
		if n%20 == 0 {
			all.Notify(now, []meet.Notification{{Seat: 7, ID: uint32(n + 1)}})
		}
		all.Tick(now, send)
	}
	answer := len(meet.AnswerWatch(secret, own, 0, false))
	if answer > len(own) || got[1] <= answer || got[2] > answer || got[3] > 0 || got[4] != answer || all.count != 2+mostSockets {
		t.Errorf("%d are kept, and the bytes sent were %v", all.count, got)
	}
	if all.Receive(11*time.Second, port(6), watch(all, 11*time.Second, port(6), 7, 3, 1), send); got[6] <= answer {
		t.Error("one that comes after the removal is not told")
	}
	if all.Tick(time.Hour, send); all.count+len(all.bySeat)+len(all.notified) > 0 {
		t.Error("something is kept for good")
	}
}

// An eavesdropper has the party's watches from other times, and to other coordinators. It sends those from the
// party's addresses and from a victim's, and gets a copy of the party's newest there first.
func TestRecordedWatchesDrawOnlyAnAnswerAndBlindNobody(t *testing.T) {
	all, got := NewWatches(secret), map[uint16]int{}
	send := func(to netip.AddrPort, _ []byte) { got[to.Port()]++ }
	now := time.Hour
	own := watch(all, now, port(1), 7, 1, 1)
	all.Receive(now, port(2), own, send)
	all.Receive(now, port(1), own, send)
	for n := range uint16(mostSockets) {
		all.Receive(now+1, port(10+n), watch(NewWatches(secret), now, port(10+n), 7, 1, uint32(10+n)), send)
		all.Receive(now+1, port(20+n), watch(all, now-2*meet.WatchEvery, port(20+n), 7, 1, uint32(20+n)), send)
	}
	all.Notify(now, []meet.Notification{{Seat: 7, ID: 1}})
	for range 20 {
		now += 100 * time.Millisecond
		all.Tick(now, send)
	}
	for to, n := range got {
		if to == 1 && n != 1+repeats || to != 1 && n > 1 {
			t.Errorf("port %d got %d packets", to, n)
		}
	}
}
