package reportlab

import (
	"context"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// outage is long enough for an election and for the survivors to answer.
const outage = 3 * time.Second

func TestReportsSurviveTheOldDiskTrap(t *testing.T) {
	need.TimeOrCI(t)
	keepsPromises(t, play(t, build(t, ""), 3, 400, (*stage).trap))
}

func TestTheTrapLosesReportsWithoutTheGate(t *testing.T) {
	long(t)
	if v := play(t, build(t, "gate"), 3, 400, (*stage).trap); v.Lost == 0 || len(v.Broken) == 0 {
		t.Error("nothing was lost, so the trap does not test the gate")
	}
}

func TestReportsSurviveEveryFault(t *testing.T) {
	long(t)
	keepsPromises(t, play(t, build(t, ""), 3, 1000, func(s *stage) {
		for _, fault := range faults {
			fault(s, s.leader())
		}
		s.trapWith(s.Wipe)
	}))
}

// HARBORLINE_SOAK, a duration, makes this one run for longer.
func TestReportsSurviveFaultsAtRandom(t *testing.T) {
	long(t)
	length, _ := time.ParseDuration(os.Getenv("HARBORLINE_SOAK"))
	binary := build(t, "")
	for _, size := range []int{3, 5} {
		keepsPromises(t, play(t, binary, size, 1000, func(s *stage) {
			random := rand.New(rand.NewPCG(1, uint64(size)))
			for end := time.Now().Add(max(length, 20*time.Second)); time.Now().Before(end); {
				s.leader()
				fault, victim := random.IntN(len(faults)), random.IntN(size)
				t.Logf("fault %d on node %d of %d", fault, victim, size)
				faults[fault](s, victim)
			}
		}))
	}
}

// faults each harm a node, wait, and put things right.
var faults = []func(s *stage, victim int){
	func(s *stage, v int) { s.Kill(v); s.carryOnWithout(v); s.must(s.Start(v)) },
	func(s *stage, v int) { s.Pause(v); s.carryOnWithout(v); s.Resume(v) },
	func(s *stage, v int) { s.must(s.Wipe(v)); s.carryOnWithout(v); s.must(s.Start(v)) },
	func(s *stage, v int) { // an old disk, back before anyone has noticed
		s.must(s.Remember(v))
		time.Sleep(time.Second)
		s.must(s.RollBack(v))
		s.must(s.Start(v))
	},
	func(s *stage, v int) { // it hears, and is not heard
		s.eachOther(v, func(o int) { s.Cut(v, o) })
		s.carryOnWithout(v)
		s.Heal()
	},
	func(s *stage, v int) { // it is heard, and hears nothing
		s.eachOther(v, func(o int) { s.Cut(o, v) })
		s.carryOnWithout(v)
		s.Heal()
	},
	func(s *stage, v int) { // one link, one way
		s.Cut(v, (v+1)%len(s.Addrs))
		time.Sleep(outage)
		s.Heal()
	},
	func(s *stage, v int) { // all are killed, and one comes back with an old disk
		s.must(s.Remember(v))
		time.Sleep(time.Second)
		s.eachOther(nobody, s.Kill)
		s.must(s.RollBack(v))
		s.eachOther(nobody, func(o int) { s.must(s.Start(o)) })
	},
}

const nobody = -1

// A stage is a cluster under load.
type stage struct {
	*Cluster
	t *testing.T
}

func (s *stage) trap() { s.trapWith(s.RollBack) }

// trapWith leaves the only copy of some acknowledged reports on a paused node,
// while the two that lack them could form a majority.
func (s *stage) trapWith(forget func(int) error) {
	a := s.leader()
	b, c := (a+1)%3, (a+2)%3
	s.must(s.Remember(b))
	s.Pause(c)
	s.carryOnWithout(c)
	s.Pause(a)
	s.must(forget(b))
	s.must(s.Start(b))
	s.Resume(c)
	time.Sleep(2 * outage)
	s.Resume(a)
}

// carryOnWithout lets an outage pass, and requires the other nodes to acknowledge a report while it lasts.
func (s *stage) carryOnWithout(victim int) {
	time.Sleep(outage)
	var others []string
	s.eachOther(victim, func(o int) { others = append(others, s.Addrs[o]) })
	ctx, cancel := context.WithTimeout(s.t.Context(), settleWithin)
	defer cancel()
	c, fresh := s.client(), newSamples(s.Target)
	defer c.Close()
	r := fresh.report(0, 1)
	s.must(c.Deliver(ctx, others, fresh.token(r), r))
}

func (s *stage) eachOther(victim int, do func(int)) {
	for o := range s.Addrs {
		if o != victim {
			do(o)
		}
	}
}

func (s *stage) leader() int {
	leader, err := s.Leader(s.t.Context())
	s.must(err)
	return leader
}

func (s *stage) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// play records a story, and judges it.
func play(t *testing.T, binary string, size, rate int, story func(*stage)) Verdict {
	return playOn(t, Layout{Size: size, Cuttable: true}, binary, rate, story)
}

func playOn(t *testing.T, layout Layout, binary string, rate int, story func(*stage)) Verdict {
	size := layout.Size
	cluster, err := layout.Form(t.Context(), binary, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cluster.Close()
		for i := 0; t.Failed() && i < size; i++ {
			log, _ := os.ReadFile(cluster.LogPath(i))
			t.Logf("coordinator %d of %d:\n%s", i, size, log)
		}
	})
	defer cluster.Close()

	var history *History
	stop, recorded := make(chan struct{}), make(chan error, 1)
	go func() {
		var err error
		history, err = Record(t.Context(), cluster.Target, rate, stop)
		recorded <- err
	}()
	s := &stage{cluster, t}
	story(s)
	s.leader()
	time.Sleep(time.Second)
	close(stop)
	err = <-recorded
	verdict := history.Check()
	t.Log(verdict)
	s.must(err)
	return verdict
}

func keepsPromises(t *testing.T, v Verdict) {
	t.Helper()
	for _, broken := range v.Broken {
		t.Error(broken)
	}
	if v.Acknowledged == 0 || v.Conflicts == 0 {
		t.Error("too little happened to show anything")
	}
}

// build makes the program, less the named safeguard if there is one.
func build(t testing.TB, without string) string {
	return localtest.Build(t, "harborline", "-X github.com/harborline/harborline/internal/coordinator/consensus.Without="+without)
}

func TestMain(m *testing.M) { localtest.Main(m) }

func long(t *testing.T) {
	need.Time(t)
	t.Parallel()
}
