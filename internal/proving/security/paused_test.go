//go:build unix

package security

import (
	"fmt"
	"net/http"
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
	paused, operator := c.Coordinators[2], must(c.Keys.OperatorToken("anna", time.Now(), time.Hour))
	for round := range 3 {
		call := fmt.Sprint("visit-", round)
		token := c.Token(call, "guest")
		must(c.Client.Hello(t.Context(), paused.Addr, c.Token(call, "clinic"), meet.Hello{}))
		paused.Signal(syscall.SIGSTOP)
		for _, party := range []string{"other", "guest"} { // the first answers any request that it had open
			eventually(t, "a 202", func() bool {
				return anyone(t, c).ask(t.Context(), "DELETE", "/v1/live/"+call+"/"+party, operator, nil) == http.StatusAccepted
			})
		}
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
	need.FixOrLuck(t, "A11")
	c := localtest.Start(t)
	cut, operator, token := c.Coordinators[2], must(c.Keys.OperatorToken("anna", time.Now(), time.Hour)), c.Token("visit", "guest")
	must(c.Client.Hello(t.Context(), cut.Addr, c.Token("visit", "clinic"), meet.Hello{}))
	cut.Signal(syscall.SIGSTOP)
	for _, party := range []string{"other", "guest"} { // the first answers any request that it had open
		eventually(t, "a 202", func() bool {
			return anyone(t, c).ask(t.Context(), "DELETE", "/v1/live/visit/"+party, operator, nil) == http.StatusAccepted
		})
	}
	c.Coordinators[0].Kill()
	c.Coordinators[1].Kill()
	cut.Signal(syscall.SIGCONT)
	if w, _ := c.Client.Hello(t.Context(), cut.Addr, token, meet.Hello{}); len(w.Ticket) > 0 {
		t.Error("the guest is let in")
	}
}

// The same, but a relay has heard both sides.
func TestARelayCarriesARemovalToACoordinatorThatIsCutOff(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	cut, operator, token := c.Coordinators[2], must(c.Keys.OperatorToken("anna", time.Now(), time.Hour)), c.Token("visit", "guest")
	cut.Signal(syscall.SIGSTOP)
	for _, party := range []string{"other", "guest"} {
		eventually(t, "a 202", func() bool {
			return anyone(t, c).ask(t.Context(), "DELETE", "/v1/live/visit/"+party, operator, nil) == http.StatusAccepted
		})
	}
	time.Sleep(2 * time.Second)
	c.Coordinators[0].Kill()
	c.Coordinators[1].Kill()
	cut.Signal(syscall.SIGCONT)
	eventually(t, "the guest to be refused", func() bool {
		w, _ := c.Client.Hello(t.Context(), cut.Addr, token, meet.Hello{})
		return w.Refused == meet.Removed
	})
}

// The guest asks only the coordinator that has missed its removal. That one lets it in, and the clinic has heard of the removal from the others.
func TestAPartyThatACutOffCoordinatorLetsInHearsNobodyWhoReachedAnother(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	cut, operator, token := c.Coordinators[2], must(c.Keys.OperatorToken("anna", time.Now(), time.Hour)), c.Token("visit", "guest")
	clinic := speaker(t, c, c.Token("visit", "clinic"), "private", t.TempDir(), driver.Rig{})
	must(0, clinic.Accepted(within(t, patience)))
	cut.Signal(syscall.SIGSTOP)
	for _, party := range []string{"other", "guest"} {
		eventually(t, "a 202", func() bool {
			return anyone(t, c).ask(t.Context(), "DELETE", "/v1/live/visit/"+party, operator, nil) == http.StatusAccepted
		})
	}
	time.Sleep(2 * time.Second)
	c.Coordinators[0].Kill()
	c.Coordinators[1].Kill()
	cut.Signal(syscall.SIGCONT)
	if n := heardIn(t, speaker(t, c, token, "hi", t.TempDir(), driver.Rig{}), "private", 6*time.Second); n > 0 {
		t.Errorf("the guest heard %d frames", n)
	}
}
