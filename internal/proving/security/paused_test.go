//go:build unix

package security

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// The guest's Hello is waiting in the coordinator's socket when that runs again.
func TestACoordinatorThatWasPausedTakesNoTokenThatWasRemovedMeanwhile(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t)
	paused := c.Coordinators[2]
	for round := range 3 {
		call := fmt.Sprint("visit-", round)
		token := c.Token(call, "guest")
		welcome(t, c.Client, paused.Addr, c.Token(call, "clinic"), meet.Hello{})
		paused.Signal(syscall.SIGSTOP)
		putOut(t, c, call+"/guest")
		time.AfterFunc(200*time.Millisecond, func() { paused.Signal(syscall.SIGCONT) })
		if w, _ := c.Client.Hello(t.Context(), paused.Addr, token, meet.Hello{}); len(w.Ticket) > 0 {
			t.Fatal("the guest is let in")
		}
	}
}

// It sleeps through the DELETE, and wakes to find the others out of reach, as one does that is cut off.
func TestACoordinatorThatIsStillCutOffTakesNoTokenThatWasRemoved(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t)
	cut, token := c.Coordinators[2], c.Token("visit", "guest")
	welcome(t, c.Client, cut.Addr, c.Token("visit", "clinic"), meet.Hello{})
	cut.Signal(syscall.SIGSTOP)
	putOut(t, c, "visit/guest")
	c.Coordinators[0].Kill()
	c.Coordinators[1].Kill()
	cut.Signal(syscall.SIGCONT)
	if w, _ := c.Client.Hello(t.Context(), cut.Addr, token, meet.Hello{}); len(w.Ticket) > 0 {
		t.Error("the guest is let in")
	}
}

// The guest asks only the coordinator that has missed its removal.
func TestARemovedPartyThatReachesOnlyACutOffCoordinatorHearsNobody(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	cut, token := c.Coordinators[2], c.Token("visit", "guest")
	clinic := speaker(t, c, c.Token("visit", "clinic"), "private", t.TempDir(), driver.Rig{})
	must(0, clinic.Accepted(within(t, patience)))
	cut.Signal(syscall.SIGSTOP)
	putOut(t, c, "visit/guest")
	time.Sleep(2 * time.Second)
	c.Coordinators[0].Kill()
	c.Coordinators[1].Kill()
	cut.Signal(syscall.SIGCONT)
	if n := heardIn(t, speaker(t, c, token, "hi", t.TempDir(), driver.Rig{}), "private", 6*time.Second); n > 0 {
		t.Errorf("the guest heard %d frames", n)
	}
}
