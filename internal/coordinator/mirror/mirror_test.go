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

// trainRequest has a cookie that is good for an address.
func trainRequest(m *Mirror, from netip.AddrPort) []byte {
	return packet(wire.Sound{Cookie: m.gate.Cookie(0, from, false), Train: wire.LongestTrain})
}

func answered(m *Mirror, now time.Duration, from netip.AddrPort, request []byte) (bytes int) {
	m.Answer(now, from, request, func(reply []byte) { bytes += len(reply) })
	return bytes
}

func FuzzAnAddressThatDidNotAskGetsNoMoreThanWasSent(f *testing.F) {
	m := New(ticket.NewFleetKey(nil))
	f.Add(packet(wire.Knock{}))
	f.Add(packet(wire.Echo{}))
	f.Add(trainRequest(m, asker))
	f.Fuzz(func(t *testing.T, request []byte) {
		if got := answered(m, 0, victim, request); got > len(request) {
			t.Errorf("%d bytes were answered with %d", len(request), got)
		}
	})
}

func TestTrainsCannotFloodACoordinatorsLinkNorOneAddressTakeThemAll(t *testing.T) {
	for hosts, most := range map[int]int{1: 10, 200: 100} {
		m, bytes := New(ticket.NewFleetKey(nil)), 0
		for i := range 10_000 {
			from := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(i % hosts)}), uint16(i))
			if got := answered(m, time.Duration(i)*100*time.Microsecond, from, trainRequest(m, from)); got > wire.MaxDatagram {
				bytes += got
			}
		}
		if mbits := bytes * 8 / 1e6; mbits < most/2 || mbits > most {
			t.Errorf("it sent %d addresses %d Mbit in a second, want %d to %d", hosts, mbits, most/2, most)
		}
	}
}

func TestAReplayedRequestCannotFloodItsOwner(t *testing.T) {
	m, bytes := New(ticket.NewFleetKey(nil)), 0
	request := trainRequest(m, victim)
	for now := time.Duration(0); now < wire.CookieLife; now += 10 * time.Millisecond {
		bytes += answered(m, now, victim, request) - len(request)
	}
	if bytes > 1_500_000 {
		t.Errorf("one cookie drew %d bytes", bytes)
	}
}
