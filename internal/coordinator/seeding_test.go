package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// Release d32179ec looks each call up once it has applied the entry.
func TestNoEntryThatSeedsARosterHasItsOwnCallsFoldedAway(t *testing.T) {
	const pages = 201
	now, all := time.Duration(time.Now().UnixNano()), roster.New()
	all.Found(now)
	first := int64(now/time.Second) - pages*removalPage
	for n := range int64(pages) {
		var page []meet.Removal
		for i := range int64(removalPage) {
			page = append(page, meet.Removal{Call: fmt.Sprint(n, "-", i%700), At: first + n*removalPage + i})
		}
		all.Apply(now, roster.Entry{Remove: newestCallsFirst(page)})
		for _, r := range page {
			if len(all.Removals(r.Call)) == 0 {
				t.Fatalf("%s has none left whole", r.Call)
			}
		}
	}
	if len(all.Removals("0-0")) > 0 {
		t.Error("nothing was folded")
	}
}
