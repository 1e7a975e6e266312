package endpoint_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
)

// dualCall has run for a while by a relay with both families, at a round trip of 160 ms.
func dualCall(t *testing.T) (w *world, nurse, doctor *device) {
	w = newWorld(t, 1)
	w.lag = 80*time.Millisecond - hop
	w.run(time.Second)
	w.relay = relay.New(w.now(), relay.Config{ID: "a", Region: "eu", Addr: relayAddr, Addr6: netip.MustParseAddr("2001:db8::1"), Capacity: 10, Keys: []ticket.RelayKey{fleet.For("a")}})
	w.run(time.Second)
	nurse, doctor = w.dial("nurse", "phone"), w.dial("doctor", "desk")
	w.run(6 * time.Second)
	return w, nurse, doctor
}

// The peer's alarm would take two round trips, and its patience.
func TestARelayWithBothFamiliesIsAskedAsSoonAsItStopsGettingOurMedia(t *testing.T) {
	w, nurse, _ := dualCall(t)
	pings := 0
	w.tap = func(from *device, d wire.Datagram) {
		if from == nurse && wire.Type(d.Data[0]) == wire.TypePing {
			pings++
		}
	}
	if w.run(2 * time.Second); pings != 0 {
		t.Fatalf("a calm call sent %d Pings", pings)
	}
	nurse.mute = true
	if w.run(340 * time.Millisecond); pings != 1 {
		t.Errorf("it sent %d Pings, want 1", pings)
	}
}

func TestThePictureResumesAfterAChangeOfFamilyWithoutWaitingForFeedback(t *testing.T) {
	w, nurse, doctor := dualCall(t)
	nurse.mute, w.drops = true, func(to netip.AddrPort, _ int) bool { return to == nurse.addr }
	w.run(300 * time.Millisecond)
	pictures := 0
	doctor.read = func(f frame.Played) {
		if f.Kind == event.Video && !f.DecodeOnly {
			pictures++
		}
	}
	nurse.mute, w.drops = false, nil
	nurse.Receive(nurse.now(), wire.Datagram{Network: "net", Addr: relayAddr, Switched: true, Data: wire.AppendControl(nil, wire.Header{}, wire.Pong{})})
	if w.run(230 * time.Millisecond); pictures == 0 {
		t.Error("no picture played within the path's length and three frames")
	}
}
