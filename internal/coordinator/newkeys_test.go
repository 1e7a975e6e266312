package coordinator

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// Every disk is new, and a party's watch comes before the roster knows the keys. It may be talking to a thief.
func TestAWatchIsAnsweredOnceANewRosterKnowsItsKeys(t *testing.T) {
	l := newCell(newSite(t, 1, time.Hour).configs[0])
	for _, want := range []bool{true, false} {
		held, _ := l.Follow("c1")
		woken := false
		l.Apply(consensus.Entry{Date: time.Now(), Data: roster.Encode(roster.Entry{Keys: &roster.Listed{Trusted: []string{"new"}}})})
		select {
		case <-held:
			woken = true
		default:
		}
		if woken != want {
			t.Errorf("the keys are news: %v; the watch is answered: %v", want, woken)
		}
	}
}

func TestOnlyAPartyOfThisClustersFormerKeysIsToldThatItIsOut(t *testing.T) {
	s := &server{cell: newCell(newSite(t, 1, time.Hour).configs[0])}
	for _, key := range []string{"old", "new"} {
		s.cell.Apply(consensus.Entry{Date: time.Now(), Data: roster.Encode(roster.Entry{Keys: &roster.Listed{Trusted: []string{key}}})})
	}
	for key, want := range map[string][2]bool{"old": {true, true}, "unheard of": {true, false}, "new": {}} {
		h := meet.Hello{Place: []byte("of another secret"), Met: []string{key}}
		if got := [2]bool{s.cell.OfFormerKeys(registrar.Caller{}, h, false), s.cell.OfFormerKeys(registrar.Caller{}, h, true)}; got != want {
			t.Errorf("with the %s key, the SDK and a page are put out: %v", key, got)
		}
	}
}
