package coordinator

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAPartyWhoseKeyWasTakenOutIsUntoldUntilItFiles(t *testing.T) {
	l := newCell(newSite(t, 1, time.Hour).configs[0])
	untoldAfter := func(entries ...roster.Entry) int {
		l.Apply(consensus.Entry{Date: time.Now(), Data: roster.Encode(entries...)})
		return len(l.Untold("c1").Parties)
	}
	out := untoldAfter(
		roster.Entry{Sweep: &roster.Sweep{Release: roster.ThisRelease}},
		roster.Entry{Keys: &roster.Listed{Trusted: []string{"old"}, Signers: []string{"old"}}},
		roster.Entry{Join: &roster.Join{Call: "c1", Badge: meet.Certificate{Party: "tech", Signer: "old"}}},
		roster.Entry{Keys: &roster.Listed{}},
	)
	if filed := untoldAfter(roster.Entry{Filed: report.Prefix("c1", "tech", 0) + report.StayName(0)}); out != 1 || filed != 0 {
		t.Errorf("%d are untold, and %d once it has filed", out, filed)
	}
}

func TestACallIsPartialOnceAPartyOfAnotherProtocolSaysThatItTalksThere(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	_, before := s.untold()
	s.ask("POST /v1/hello", s.token("tech", 0), `{"in_touch":true}`)
	if _, after := s.untold(); before || !after {
		t.Errorf("it was partial: %v, and is: %v", before, after)
	}
}
