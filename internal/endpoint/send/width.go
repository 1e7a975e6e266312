package send

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/route"
)

// Chosen on random calls: see journal/hidden-queues.md.
const (
	// What a leg has carried fades over widthMemory. It has room for a copy if that is nearlyTwo times the rate now.
	widthMemory = 100 * time.Second
	nearlyTwo   = 1.8
)

// widths holds the most, in natural logs, that any path through each leg has lately carried. When only
// one party has two networks, its paths still share the other party's link, which may be the thin one.
type widths map[route.Leg]float64

// note takes what a path has shown of both its legs.
func (w *widths) note(c *path, passed time.Duration) {
	if *w == nil || len(*w) > mostLengths {
		*w = widths{}
	}
	for _, leg := range [...]route.Leg{c.Near, c.Far} {
		(*w)[leg] = max((*w)[leg]-float64(passed)/float64(widthMemory), logRate(c.survey.rate))
	}
}

// roomForCopy reports whether any leg that a spare path has in common with the one in use has been seen to
// carry nearly twice as much. Without that proof a copy may halve the rate, which would call for more copies.
func (w widths) roomForCopy(spare, used *path) bool {
	need := logRate(nearlyTwo * used.survey.rate)
	return (spare.Near != used.Near || w[used.Near] >= need) && (spare.Far != used.Far || w[used.Far] >= need)
}
