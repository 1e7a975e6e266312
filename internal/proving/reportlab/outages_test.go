package reportlab

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// These two outages are the price of never trusting a disk that may be old. journal/bug-store-waits-though-a-majority-is-up.md says why.

func TestTheStoreCarriesOnThroughTwoPartitionsInARow(t *testing.T) {
	long(t)
	need.Fix(t, "two-partitions")
	s := formed(t, 3)
	s.Pause(0)
	time.Sleep(longDead)
	s.Pause(1)
	s.Resume(0)
	s.acknowledgesSoon(0, 2)
}

func TestOneOfFiveRestartsBesideTwoThatAreLongDead(t *testing.T) {
	long(t)
	need.Fix(t, "two-of-five-dead")
	s := formed(t, 5)
	s.Kill(0)
	s.Kill(1)
	time.Sleep(longDead)
	s.Kill(2)
	s.must(s.Start(2))
	s.acknowledgesSoon(2, 3, 4)
}

func formed(t *testing.T, size int) *stage {
	cluster, err := Layout{Size: size}.Form(t.Context(), build(t, ""), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	return &stage{cluster, t}
}

func (s *stage) acknowledgesSoon(nodes ...int) {
	var addrs []string
	for _, i := range nodes {
		addrs = append(addrs, s.Addrs[i])
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Second)
	defer cancel()
	c, fresh := s.client(), newSamples(s.Target)
	defer c.Close()
	r := fresh.report(0, 1)
	s.must(c.Deliver(ctx, addrs, fresh.token(r), r))
}
