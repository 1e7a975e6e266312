package bundle

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/scenario"
)

var anyPort = netip.MustParseAddrPort("127.0.0.1:0")

// mirror stands for a relay. It answers each packet with itself, and where it came from.
func mirror(t *testing.T) uint16 {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(anyPort))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	go func() {
		for b := make([]byte, 100); ; {
			n, from, err := conn.ReadFromUDPAddrPort(b)
			if err != nil {
				return
			}
			conn.WriteToUDPAddrPort(fmt.Appendf(b[:n], " from %v", from.Addr()), from)
		}
	}()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Port()
}

func TestEachPartyHasItsOwnAddressAndItsOwnAnswersFromTheRelaysThatAreNotCutOff(t *testing.T) {
	const far = 40 * time.Millisecond
	delays, none := []time.Duration{0, far}, []time.Duration{0}
	cut, heal, lose := scenario.Event{Do: scenario.Cut}, scenario.Event{Do: scenario.Heal}, scenario.Event{Do: scenario.Degrade, LossPct: 100}
	relays := []Relay{
		{mirror(t), none, []scenario.Event{cut}},
		{mirror(t), none, []scenario.Event{lose}},
		{mirror(t), delays, []scenario.Event{cut, heal, {At: time.Hour, Do: scenario.Cut}}},
	}
	shim, err := NewShim(anyPort, time.Now(), relays)
	if err != nil {
		t.Fatal(err)
	}
	go shim.Run(t.Context())
	for party, addr := range map[uint32]string{5: "127.1.0.5", 0x20304: "127.3.3.4"} {
		generator, err := Listen(anyPort)
		if err != nil {
			t.Fatal(err)
		}
		answers := make(chan string, len(relays))
		go generator.Run(t.Context(), func(_ *Peer, p Packet) { answers <- fmt.Sprintf("%d %d %s", p.Party, p.Port, p.Data) })
		for _, r := range relays {
			generator.Peer(shim.Addr()).Send(Packet{Party: party, Region: 1, Port: r.Port, Data: []byte("ping")})
		}
		select {
		case got := <-answers:
			if want := fmt.Sprintf("%d %d ping from %s", party, relays[2].Port, addr); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		case <-time.After(time.Minute):
			t.Fatal("no answer")
		}
	}
}

func TestADelayLineHoldsEachPacketForItsOwnTime(t *testing.T) {
	var line delayLine
	came := map[uint32]time.Duration{}
	for now := time.Duration(0); now < time.Second; now += step {
		for p := range line.due(now) {
			came[p.Party] = now
		}
		if now == 0 || now == 50*step {
			line.add(100*step, Packet{Party: uint32(now/step) + 100})
			line.add(3*step, Packet{Party: uint32(now/step) + 3})
		}
	}
	for _, party := range []uint32{3, 53, 100, 150} {
		if want := time.Duration(party) * step; came[party] != want {
			t.Errorf("the packet due at %v came at %v", want, came[party])
		}
	}
}

func TestABundleThatIsCutShortYieldsOnlyWholePackets(t *testing.T) {
	b := Packet{Data: []byte("two")}.Append(Packet{Data: []byte("one")}.Append(nil))
	for n := range len(b) + 1 {
		if got := len(slices.Collect(Packets(b[:n]))); got != n/(len(b)/2) {
			t.Errorf("%d bytes of %d gave %d packets", n, len(b), got)
		}
	}
}
