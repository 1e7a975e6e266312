package bundle

import (
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/scenario"
)

var anyPort = netip.MustParseAddrPort("127.0.0.1:0")

// mirrorAt runs a card whose relay answers each packet with itself, and where it came from.
func mirrorAt(t *testing.T, p Place) *Card {
	p.Start = time.Now()
	card, err := NewCard(anyPort, p)
	if err != nil {
		t.Fatal(err)
	}
	go card.Run(t.Context(), func(_ time.Time, from netip.AddrPort, packet []byte, send func(netip.AddrPort, []byte)) {
		send(from, fmt.Appendf(packet, " from %v", from.Addr()))
	})
	return card
}

func TestEachPartyHasItsOwnAddressAndItsOwnAnswersFromTheRelaysThatAreNotCutOff(t *testing.T) {
	const far = 40 * time.Millisecond
	delays, none := []time.Duration{0, far}, []time.Duration{0}
	cut, heal, lose := scenario.Event{Do: scenario.Cut}, scenario.Event{Do: scenario.Heal}, scenario.Event{Do: scenario.Degrade, LossPct: 100}
	cards := []*Card{
		mirrorAt(t, Place{Delays: none, Events: []scenario.Event{cut}}),
		mirrorAt(t, Place{Delays: none, Events: []scenario.Event{lose}}),
		mirrorAt(t, Place{Delays: delays, Events: []scenario.Event{cut, heal, {At: time.Hour, Do: scenario.Cut}}}),
	}
	for party, addr := range map[uint32]string{5: "127.1.0.5", 0x20304: "127.3.3.4"} {
		generator, err := Listen(anyPort)
		if err != nil {
			t.Fatal(err)
		}
		answers := make(chan string, len(cards))
		go generator.Run(t.Context(), func(from *Peer, packets []byte) {
			for p := range Packets(packets) {
				answers <- fmt.Sprintf("%d %v %s", p.Party, from.Addr(), p.Data)
			}
		})
		for _, c := range cards {
			generator.Peer(c.Addr()).Send(Packet{Party: party, Region: 1, Data: []byte("ping")})
		}
		select {
		case got := <-answers:
			if want := fmt.Sprintf("%d %v ping from %s", party, cards[2].Addr(), addr); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		case <-time.After(time.Minute):
			t.Fatal("no answer")
		}
	}
}

func TestAMachineLosesWhatMediaWouldAskOfItBeyondItsTime(t *testing.T) {
	const carries = 100
	for calls, wantPct := range map[int]int64{90: 0, 125: 20, 200: 50} {
		card := &Card{Socket: new(Socket), place: Place{Delays: []time.Duration{0}, Carries: carries}, homes: make([]atomic.Uint32, 1)}
		card.arrivals.Limit = longestArrivals
		for now := time.Duration(0); now < 3*time.Second; now += step {
			if now == time.Second {
				card.Out.Store(0)
				card.Swamped.Store(0)
			}
			for range calls {
				card.arrivals.Put(Packet{Weight: step / 2, Data: []byte("beat")})
			}
			card.pass(time.Time{}, now, func(_ time.Time, from netip.AddrPort, packet []byte, send func(netip.AddrPort, []byte)) {
				send(from, packet)
				send(from, packet)
			})
		}
		if lost := 100 * card.Swamped.Load() / card.Out.Load(); lost < wantPct-2 || lost > wantPct+1 {
			t.Errorf("%d calls on a machine for %d lose %d%%, not %d", calls, carries, lost, wantPct)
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
