package relaybench

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestTheLoadIsTheFixedOne(t *testing.T) {
	c := &crowd{fleet: ticket.NewFleetKey(nil), rand: newRand(), seats: map[uint32]bool{}}
	in, out := 0, 0
	for _, p := range c.addCalls(1000, unevenWeights...) {
		packets := (len(fixedSecond) - 1) * p.weight
		in, out = in+packets, out+packets*(len(p.call)-1)
	}
	if in, out = in/evenWeight/1000, out/evenWeight/1000; in < 615 || in > 630 || out < 925 || out > 945 {
		t.Errorf("the mean call has %d packets in and %d out, want about 620 and 940", in, out)
	}
}

func TestTheRealLoadHasTheRealCallsPackets(t *testing.T) {
	c := &crowd{fleet: ticket.NewFleetKey(nil), rand: newRand(), seats: map[uint32]bool{}}
	in, out := 0, 0
	for _, p := range c.addCalls(100, evenWeight) {
		for _, b := range realSecond {
			in, out = in+1, out+b.copies(p)
		}
	}
	if in/100 != 841 || (out+500)/1000 != 104 {
		t.Errorf("the mean call has %d packets in and %d out, want 841 and about 1,040", in/100, out/100)
	}
}

func TestASinkCatchesAPacketThatIsAlteredDoubledOrMisdelivered(t *testing.T) {
	c := &crowd{fleet: ticket.NewFleetKey(nil), rand: newRand(), seats: map[uint32]bool{}}
	parties := c.addCalls(2, evenWeight)
	from, to, stranger := parties[0], parties[1], parties[len(parties)-1]
	s := newSink(c, nil)
	next := func() []byte { return from.appendSealed(nil, beat{wire.Media, 200, false}, 0, true) }
	good, altered := next(), next()
	altered[150]++
	for i, delivery := range []struct {
		to     *party
		packet []byte
	}{{to, good}, {to, good}, {to, altered}, {to, next()[:199]}, {from, next()}, {stranger, next()}} {
		h, _ := wire.ParseHeader(delivery.packet)
		if s.takeSealed(0, delivery.to, h, delivery.packet); s.wrong != i || s.arrived[0] != 1 {
			t.Fatalf("after delivery %d, %d were wrong and %d right", i, s.wrong, s.arrived[0])
		}
	}
}

func TestMain(m *testing.M) { localtest.Main(m) }

// This asks nothing of speed: only that under attack the answers are right.
func TestUnderAFloodTwiceTheCapacityGetsExactlyTheCapacityAndNoPacketGoesAstray(t *testing.T) {
	need.Root(t)
	need.Time(t)
	if runtime.NumCPU() < 2 {
		t.Skip("the benchmark needs two cores")
	}
	binary := localtest.Binary(t)
	for _, path := range []string{"kernel", "portable"} {
		o, err := Run(t.Context(), Trial{Subject: Subject{Name: path, Binary: binary, Args: []string{"--path", path}},
			Cores: 1, Calls: 9, Greedy: true, Flood: 5000, Capacity: 100, Surge: 190, Duration: time.Second})
		if err != nil || o.Wrong != 0 || o.OutPPS == 0 || !slices.Equal([]int{o.Admitted, o.Refused, o.Unanswered}, []int{90, 100, 0}) {
			t.Errorf("%s: %v (%v)", path, o, err)
		}
	}
}

func TestPartiesOfEveryKindShareCallsAndNoPacketGoesAstray(t *testing.T) {
	need.Root(t)
	need.Time(t)
	if runtime.NumCPU() < 2 {
		t.Skip("the benchmark needs two cores")
	}
	for _, path := range []string{"kernel", "portable"} {
		o, err := Run(t.Context(), Trial{Subject: Subject{Name: path, Binary: localtest.Binary(t), Args: []string{"--path", path}},
			Cores: 1, Calls: 10, Browsers: 50, TCP: 50, Real: true, Duration: 2 * time.Second})
		if err != nil || o.Wrong != 0 || o.OutPPS == 0 {
			t.Errorf("%s: %v (%v)", path, o, err)
		}
	}
}

func TestARelayThatKeepsItsBudgetTakesFewerCallsOfFourAndCarriesThose(t *testing.T) {
	need.Root(t)
	need.Time(t)
	if runtime.NumCPU() < 2 {
		t.Skip("the benchmark needs two cores")
	}
	relay := Subject{Name: "relay", Binary: localtest.Binary(t), Args: []string{"--capacity-pps", "20000"}}
	o, err := Run(t.Context(), Trial{Subject: relay, Cores: 1, Calls: 19, Parties: 4, Fill: true, Duration: time.Second})
	if err != nil || o.Wrong != 0 || o.OutPPS == 0 || o.Asked != 19 || o.Calls > 6 {
		t.Errorf("%v (%v)", o, err)
	}
}

func TestOnACardOfMemoryNoPacketGoesAstray(t *testing.T) {
	need.Time(t)
	if runtime.NumCPU() < 3 {
		t.Skip("a card of memory needs three cores")
	}
	o, err := Run(t.Context(), Trial{InMemory: true, Cores: min(runtime.NumCPU()/3, 2), Calls: 20, Browsers: 70, Flood: 2000, Duration: time.Second})
	if err != nil || o.Wrong != 0 || o.OutPPS == 0 {
		t.Errorf("%v (%v)", o, err)
	}
}
