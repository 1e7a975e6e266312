package trust

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestARetiredKeysPartyMeetsOnlyNewcomersToItsOwnVisit(t *testing.T) {
	old := meet.Certificate{Signer: "retired", Granted: meet.Version(100 * time.Second)}
	for name, c := range map[string]struct {
		signer        string
		since         int64
		listed, meets bool
	}{
		"its visit":           {"new", 90, true, true},
		"the next visit":      {"new", 150, true, false},
		"no visit":            {"new", 0, true, false},
		"the same key":        {"retired", 90, true, false},
		"an unlisted earlier": {"new", 90, false, false},
	} {
		next := meet.Certificate{Signer: c.signer, Since: c.since, Granted: meet.Version(200 * time.Second)}
		theirs, ours := Trust{signers: []string{"new"}, first: old.Granted}, Trust{signers: []string{"new"}, first: next.Granted}
		if c.listed {
			ours.earlier = []meet.Version{old.Granted}
		}
		if ours.Allows(next, old) != c.meets || c.listed && theirs.Allows(old, next) != c.meets {
			t.Errorf("%s: the newcomer says %v, and the other %v", name, ours.Allows(next, old), theirs.Allows(old, next))
		}
	}
}

func TestARetiredKeysPartyThatComesBackMeetsThoseWhoJoinedItsVisitMeanwhile(t *testing.T) {
	first, back := meet.Version(100*time.Second), meet.Certificate{Signer: "retired", Granted: meet.Version(300 * time.Second)}
	for since, meets := range map[int64]bool{90: true, 150: false, 0: false} {
		next := meet.Certificate{Signer: "new", Since: since, Granted: meet.Version(200 * time.Second)}
		theirs, ours := Trust{signers: []string{"new"}, first: first}, Trust{signers: []string{"new"}, first: next.Granted}
		if meets {
			ours.List(0, meet.Welcome{Returned: []meet.Version{back.Granted}})
		}
		if ours.Allows(next, back) != meets || theirs.Allows(back, next) != meets {
			t.Errorf("since %d: the newcomer says %v, and the other %v", since, ours.Allows(next, back), theirs.Allows(back, next))
		}
	}
}
