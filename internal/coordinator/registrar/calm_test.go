package registrar_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/digest"
	"github.com/harborline/harborline/internal/protocol/feature"
)

// hearLeader has a registrar testify to a leader that has some roster.
func hearLeader(d *registrar.Registrar, now, clock time.Duration, leader *roster.State) {
	d.Testify(now)
	d.Receive(now, roster.Receipt{Clock: clock, Applied: leader.Date()})
}

func TestARegistrarThatIsBehindItsLeaderSignsNoDigest(t *testing.T) {
	c := newCluster(t, 0)
	c.run(2 * time.Second)
	d, now := newRegistrar(registrar.Config{}, c.now()), c.now()
	hearLeader(d, now, now+time.Minute, roster.New())
	if head, ok := digest.Peek(d.Digest(now, false)); !ok || head.Date != now+time.Minute {
		t.Fatalf("one that has all says %+v, and not the leader's time", head)
	}
	c.dial("a", "phone").enter()
	for range 7 {
		now += 100 * time.Millisecond
		hearLeader(d, now, now+time.Minute, c.nodes[0].registrar.Roster())
	}
	if d.Digest(now, true) != nil {
		t.Error("it still signs")
	}
}

func TestARosterThatComesWholeHasItsLastRemovalsInTheDigest(t *testing.T) {
	c := newCluster(t, 0)
	c.run(2 * time.Second)
	a := c.dial("a", "phone")
	a.Features = feature.Calm
	w := a.enter()
	c.dial("b", "laptop").enter()
	_, before := a.say()
	c.remove("b", c.now())
	c.run(time.Second)

	d, whole := newRegistrar(registrar.Config{ProvesRemovals: true}, c.now()), c.nodes[0].registrar.Roster()
	d.Restore(c.now(), whole)
	hearLeader(d, c.now(), c.now(), whole)
	_, listed, ok := digest.Read(w.Signer, "", w.Seat, digest.Parse(d.Digest(c.now(), false)).AppendSlice(nil, w.Seat))
	if _, after := a.say(); !ok || listed <= int64(before.Calm.Knows) || listed > int64(after.Calm.Knows) {
		t.Errorf("it lists %d (%v), and the party knew %d and then %d", listed, ok, before.Calm.Knows, after.Calm.Knows)
	}
}
