package trust

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestARetiredKeysPartyMeetsOnlyNewcomersToItsOwnVisit(t *testing.T) {
	old := meet.Badge{Signer: "retired", Granted: meet.Version(100 * time.Second)}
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
		next := meet.Badge{Signer: c.signer, Since: c.since, Granted: meet.Version(200 * time.Second)}
		theirs, ours := Trust{signers: []string{"new"}, first: old.Granted}, Trust{signers: []string{"new"}, first: next.Granted}
		if c.listed {
			ours.earlier = []meet.Version{old.Granted}
		}
		if ours.Allows(next, old) != c.meets || c.listed && theirs.Allows(old, next) != c.meets {
			t.Errorf("%s: the newcomer says %v, and the other %v", name, ours.Allows(next, old), theirs.Allows(old, next))
		}
	}
}
