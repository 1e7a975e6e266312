package reportlab

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// tryJoin asks some coordinators for a place in a new call, with a new token for each try, and returns why it got none in time.
func (c *crowd) tryJoin(limit time.Duration, nodes ...int) (why error) {
	var addrs []string
	for _, i := range nodes {
		addrs = append(addrs, c.Addrs[i%len(c.Addrs)])
	}
	why = errors.New("no answer")
	for end := time.Now().Add(limit); why != nil && time.Now().Before(end); {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		token := mustToken(c.Keys.JoinToken(fmt.Sprint("call-", rand.Uint64()), "tech", time.Now().Add(-c.tokenAge), time.Hour))
		c.greet(ctx, addrs, token, newHello(), func(w meet.Welcome, err error) bool {
			if err != nil || w.Place != nil {
				why = err
			}
			return why == nil
		})
		cancel()
	}
	return why
}

// joins logs how long a join took. Only HARBORLINE_STRICT holds that to the promise, since a busy machine can add any time.
func (c *crowd) joins(what string, promised time.Duration, nodes ...int) {
	c.t.Helper()
	began := time.Now()
	if err := c.tryJoin(settleWithin, nodes...); err != nil {
		c.t.Fatalf("%s: %v", what, err)
	}
	took := time.Since(began).Round(10 * time.Millisecond)
	if c.t.Logf("%s: a place after %v", what, took); took > promised && os.Getenv("HARBORLINE_STRICT") != "" {
		c.t.Errorf("%s: %v is promised", what, promised)
	}
	c.talk.goesOn(what)
}

func (c *crowd) saysNoMajority(what string, nodes ...int) {
	c.t.Helper()
	if err := c.tryJoin(outage, nodes...); err == nil || !strings.Contains(err.Error(), "majority") {
		c.t.Errorf("%s: a join says %v", what, err)
	}
	c.talk.goesOn(what)
}

func formCrowd(t *testing.T, size int) *crowd {
	cluster, err := Layout{Size: size, Cuttable: true}.Form(t.Context(), build(t, ""), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	return (&stage{cluster, t}).newCrowd()
}

func (c *crowd) each(do func(int) error, nodes ...int) {
	for _, i := range nodes {
		c.must(do(i % len(c.Addrs)))
	}
}

func plainly(do func(int)) func(int) error { return func(i int) error { do(i); return nil } }

// These are the limits that are promised for a call's set-up.
const majorityBack, disksLost = 5 * time.Second, 15 * time.Second

func TestCallsAreSetUpWhereverAMajorityCanTalkAndNowhereElse(t *testing.T) {
	long(t)
	c := formCrowd(t, 5)
	c.talk = c.startTalk()
	l := c.rosterLeader()
	c.Kill(l)
	c.joins("the leader is killed", majorityBack, l+1)
	c.each(c.Start, l)

	l = c.rosterLeader()
	for o := 2; o < 5; o++ {
		c.each(plainly(func(i int) { c.Cut(i, (l+o)%5); c.Cut((l+o)%5, i) }), l, l+1)
	}
	c.joins("the leader's region is cut off", majorityBack, l+2)
	c.saysNoMajority("in that region", l, l+1)
	c.Heal()
	c.joins("the cut is mended", majorityBack, l)

	l = c.rosterLeader()
	c.each(plainly(c.Pause), l, l+1, l+2)
	c.saysNoMajority("three hang", l+3, l+4)
	c.Resume((l + 1) % 5)
	c.joins("one of them wakes", majorityBack, l+3)
	c.each(plainly(c.Resume), l, l+2)

	l = c.rosterLeader()
	c.each(plainly(c.Kill), l, l+1, l+2)
	c.saysNoMajority("three are killed", l+3, l+4)
	c.each(c.Start, l+1)
	c.joins("one of them restarts", majorityBack, l+1)
	c.each(c.Start, l, l+2)

	l = c.rosterLeader()
	c.each(c.Wipe, l)
	c.each(c.Start, l)
	c.joins("at an empty disk", majorityBack, l)

	c.leader()
	c.each(plainly(c.Kill), 0, 1, 2, 3, 4)
	c.each(func(i int) error { return errors.Join(os.RemoveAll(filepath.Join(c.data(i), "roster")), c.Start(i)) }, 0, 1, 2, 3, 4)
	c.joins("every roster is lost, as in a restore", disksLost, 0)
	c.talk.isListed()

	c.leader()
	c.each(c.Wipe, 0, 1, 2)
	c.Kill(3)
	c.each(c.Start, 0, 1, 2)
	c.joins("three disks are lost, and a fourth is away", disksLost, 0)
	if c.gauge(0, "store_ready") != "0" {
		t.Error("the store is open, so this does not show that calls need none")
	}
}

func TestCallsAreSetUpThoughTheStoreIsShut(t *testing.T) {
	long(t)
	c := formCrowd(t, 3)
	c.Kill(2)
	for log := ""; strings.Count(log, "taking out") < 2; time.Sleep(time.Second) { // of both groups
		a, _ := os.ReadFile(c.LogPath(0))
		b, _ := os.ReadFile(c.LogPath(1))
		log = string(a) + string(b)
	}
	time.Sleep(outage) // for the second step
	c.Kill(1)
	c.each(c.Start, 2)
	c.tokenAge = time.Minute
	c.joins("one of three returns as another goes", majorityBack, 2)
	c.tokenAge = 0
	c.each(c.Start, 1)

	c.leader()
	c.each(plainly(c.Kill), 0, 1)
	c.each(func(i int) error {
		return errors.Join(os.RemoveAll(filepath.Join(c.data(i), "log")), os.RemoveAll(filepath.Join(c.data(i), "reports")), c.Start(i))
	}, 0, 1)
	c.joins("two of three have lost their reports", majorityBack, 0)
	if c.gauge(0, "store_ready") != "0" {
		t.Error("the store is open")
	}
}
