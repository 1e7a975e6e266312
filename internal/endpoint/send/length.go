package send

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/route"
)

const (
	// lengthError allows for what probes get wrong, and for a full packet's time on a thin link.
	lengthError = 20 * time.Millisecond
	// tooLong leaves a frame no time to cross the links and be shown to be in time.
	tooLong = 345 * time.Millisecond
	// mostLengths bounds the memory of a long call that has had many networks.
	mostLengths = 128
)

// lengths remembers how long each path is with no queue. A failover is the worst moment to
// measure that: our own link is full, and both probes and media wait in it.
type lengths map[route.Path]time.Duration

// note takes what the router's probes now say of a path.
func (l *lengths) note(c *path) {
	if *l == nil || len(*l) > mostLengths {
		*l = lengths{}
	}
	if least, known := (*l)[c.Path]; c.Delay != 0 && (!known || c.Delay < least) {
		(*l)[c.Path] = c.Delay
	}
}

// inVain reports that a path is too long to play anything, while a shorter one may yet work.
func (r *routes) inVain(c *path) bool {
	return r.lengths[c.Path] > tooLong && slices.ContainsFunc(r.paths, func(o *path) bool {
		return (o.State == route.Open || o.State == route.Opening) && !o.Stranded && o.Delay != 0 && r.lengths[o.Path] < r.lengths[c.Path]-lengthError
	})
}

// expect tells a path that the media turns to what delay it should have, going by the one that it leaves.
func (l lengths) expect(to, from *path) {
	if _, known := to.forecast.Least(); known {
		return
	}
	least, known := from.forecast.Least()
	if to.survey.timed {
		to.forecast.Expect(to.survey.quickest + lengthError)
	} else if a, b := l[from.Path], l[to.Path]; known && a != 0 && b != 0 {
		to.forecast.Expect(least + b - a + lengthError)
	} else if known && to.sameLinks(from) {
		to.forecast.Expect(least + lengthError)
	}
}
