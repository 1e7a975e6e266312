package mirror

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ticket"
	"github.com/harborline/harborline/internal/wire"
)

var asker, victim = netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("[2001:db8::1]:2")

func packet(m wire.Message) []byte { return wire.AppendControl(nil, wire.Header{}, m) }

// trainRequest has a cookie that is good for the asker.
func trainRequest(m *Mirror) []byte {
	return packet(wire.Sound{Cookie: m.gate.Cookie(0, asker, false), Train: wire.LongestTrain})
}

func answered(m *Mirror, now time.Duration, from netip.AddrPort, request []byte) (bytes int) {
	m.Answer(now, from, request, func(reply []byte) { bytes += len(reply) })
	return bytes
}

func FuzzAnAddressThatDidNotAskGetsNoMoreThanWasSent(f *testing.F) {
	m := New(ticket.NewFleetKey(nil))
	f.Add(packet(wire.Knock{}))
	f.Add(packet(wire.Echo{}))
	f.Add(trainRequest(m))
	f.Fuzz(func(t *testing.T, request []byte) {
		if got := answered(m, 0, victim, request); got > len(request) {
			t.Errorf("%d bytes were answered with %d", len(request), got)
		}
	})
}

func TestTrainsCannotFloodACoordinatorsLink(t *testing.T) {
	m, bytes := New(ticket.NewFleetKey(nil)), 0
	request := trainRequest(m)
	for now := time.Duration(0); now < time.Second; now += 100 * time.Microsecond {
		bytes += answered(m, now, asker, request)
	}
	if mbits := bytes * 8 / 1e6; mbits < 50 || mbits > 100 {
		t.Errorf("it sent %d Mbit in a second, want 50 to 100", mbits)
	}
}
