package registrar_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/proving/quorum"
)

func TestAJoinThatMetNoLeaderIsCommittedAsSoonAsThereIsOne(t *testing.T) {
	c := newCluster(t, 0)
	c.gather("a")
	for i, n := range c.nodes {
		c.boot(i, n.registrar.Roster())
		c.group.Restart(i)
	}
	c.run(quorum.Election - 2*roster.TellEvery)
	c.dial("b", "phone").say()
	c.run(6 * roster.TellEvery)
	c.wantTold("b", "joined 0")
}

// Each term is just short of two sweeps, so it loses the most that one can.
func TestEachChangeOfLeaderDelaysTheNewsOfACrashByUnderAMinute(t *testing.T) {
	const changes = 3
	c := newCluster(t, 0)
	c.gather("crashes")
	for range changes {
		c.run(2*roster.SweepEvery - 10*time.Second)
		c.restart()
	}
	c.Run(10*time.Minute - time.Second)
	c.wantTold("crashes", "joined 0")
	c.Run((11+changes)*time.Minute + 30*time.Second)
	c.wantTold("crashes", "joined 0", "timeout 0")
}
