package server

import (
	"context"
	"time"

	"github.com/harborline/harborline/internal/sys/steady"
)

// stepPatience is how long a relay puts off its start for chronyd, which takes under 10 s if its servers answer.
const stepPatience = 30 * time.Second

// A date knows how far off the machine's date may be.
type date struct {
	// promised, unless it is 0, is the operator's word, and replaces the others'.
	promised time.Duration
	system   func() (time.Duration, bool)
	chrony   *steady.Chrony
}

// settledDate returns once the date has been set, since only a restart makes the relay's clock follow a step.
func settledDate(promised time.Duration) *date {
	d := &date{promised: promised, system: new(steady.System).Within}
	if promised == 0 {
		d.chrony = steady.LocalChrony()
	}
	ctx, cancel := context.WithTimeout(context.Background(), stepPatience)
	defer cancel()
	d.chrony.AwaitStep(ctx)
	return d
}

// within is not safe for concurrent use.
func (d *date) within() (time.Duration, bool) {
	if d.promised > 0 {
		return d.promised, true
	}
	if within, ok := d.chrony.Within(); ok {
		return within, true
	}
	return d.system()
}

// outdoes reports whether a date of a stated error is surely better than a clock that is so far off it. A step disproves the operator's word, so that does not count.
func (d *date) outdoes(stated, off time.Duration) bool {
	return d.promised == 0 && off > max(stated, harmlessStep)
}
