package driver

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/mirror"
	"github.com/harborline/harborline/internal/driver/transport"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func noNetworks() *transport.Access { return &transport.Access{Networks: new(transport.Supply)} }

// Whoever knows the socket's port can forge a coordinator's Notices.
func TestForgedNoticesDoNotPutOffTheNextWatch(t *testing.T) {
	t.Parallel()
	d := Start(Config{Networks: noNetworks(), Coordinators: []string{"127.0.0.1:1"}})
	defer d.Stop()
	d.step(func(time.Duration) { d.meeting.watchKey = meet.Watch{Seat: 7}.Key(wire.Key{}) })
	ours, theirs := net.Pipe()
	go d.watchFrom(t.Context(), ours, 0)
	b := make([]byte, wire.MaxDatagram)
	theirs.Read(b)
	for n := range uint32(100) {
		theirs.SetDeadline(time.Now().Add(100 * time.Millisecond))
		theirs.Write(wire.AppendControl(nil, wire.Header{}, wire.Notice{Why: wire.Notified, Cookie: wire.Cookie{Tag: n}}))
		theirs.SetDeadline(time.Now().Add(50 * time.Millisecond))
		if _, err := theirs.Read(b); err == nil {
			return
		}
	}
	t.Error("the watch was not sent again")
}

// An eavesdropper near the party knows each watch's header, and answers before the coordinator can.
func TestForgedAnswersKeepNoWatchFromBeingTaken(t *testing.T) {
	t.Parallel()
	d := Start(Config{Networks: noNetworks(), Coordinators: []string{"127.0.0.1:1"}})
	defer d.Stop()
	secret := wire.Key{1, 2}
	d.step(func(time.Duration) { d.meeting.watchKey = meet.Watch{Seat: 7}.Key(secret) })
	ours, theirs := net.Pipe()
	go d.watchFrom(t.Context(), ours, 0)
	all, b := mirror.NewWatches(secret), make([]byte, wire.MaxDatagram)
	theirs.SetDeadline(time.Now().Add(5 * time.Second))
	for {
		n, err := theirs.Read(b)
		if err != nil {
			t.Fatal("no watch was taken")
		}
		var answer []byte
		if all.Receive(0, netip.MustParseAddrPort("192.0.2.1:1"), b[:n], func(_ netip.AddrPort, packet []byte) { answer = packet }) {
			return
		}
		forged := slices.Clone(answer)
		forged[wire.HeaderSize]++   // the cookie
		forged[wire.HeaderSize+8]++ // taken
		theirs.Write(forged)
		theirs.Write(answer)
	}
}
