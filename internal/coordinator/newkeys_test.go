package coordinator

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/desk"
	"github.com/harborline/harborline/internal/coordinator/roster"
)

// Every disk is new, and a party's watch comes before the roster knows the keys. It may be talking to a thief.
func TestAWatchIsAnsweredOnceANewRosterKnowsItsKeys(t *testing.T) {
	l := newLobby(newSite(t, 1, time.Hour).configs[0])
	for _, want := range []bool{true, false} {
		held, woken := l.hold(desk.Caller{Call: "c1"}), false
		l.Apply(consensus.Entry{Date: time.Now(), Data: roster.Encode(roster.Entry{Keys: &roster.Listed{Trusted: []string{"new"}}})})
		select {
		case <-held.woken:
			woken = true
		default:
		}
		if woken != want {
			t.Errorf("the keys are news: %v; the watch is answered: %v", want, woken)
		}
	}
}
