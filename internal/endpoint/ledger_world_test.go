package endpoint_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
)

// filed runs the world, and returns each device's report as it first stood, which is the one that a driver submits.
func (w *world) filed(limit time.Duration, all ...*device) []report.Report {
	reports := make([]report.Report, len(all))
	for end := w.Now() + limit; w.Now() < end; w.run(time.Millisecond) {
		for i, d := range all {
			if r, ok := d.Report(); ok && reports[i].Party == "" {
				reports[i] = r
			}
		}
	}
	return reports
}

// reportsNow is every device's report as it stands.
func (w *world) reportsNow() (reports []report.Report) {
	for _, d := range w.devices {
		r, _ := d.Report()
		reports = append(reports, r)
	}
	return reports
}

// allAgreed wants both ends to agree on every account.
func allAgreed(t *testing.T, reports []report.Report) {
	t.Helper()
	for _, l := range report.Reconcile("c", reports).Accounts {
		if l.State != report.Agreed {
			t.Errorf("%+v", l)
		}
	}
}

// ticksBy counts the frames of each kind that a device had captured by a time.
func (d *device) ticksBy(t time.Duration) int {
	n, _ := slices.BinarySearch(d.captured, t+1)
	return n
}

func (w *world) isolate(d *device) { w.loss, d.cut = 1, [3]bool{true, true, true} }

// befall lets some time pass, in which one of the devices may sleep, step its date or lose the coordinators. It says which, and whether a clock leapt.
func (w *world) befall(dice *rand.Rand, in ...*device) (story string, leapt bool) {
	d, lasts, what := in[dice.IntN(len(in))], time.Duration(dice.Int64N(int64(12*time.Second)))>>dice.IntN(3), dice.IntN(8)
	if d.off = what < 2; what == 3 {
		d.cut = [3]bool{true, true, true}
	}
	if w.run(lasts); what == 2 {
		d.ahead += time.Minute
	}
	if d.off, d.cut, leapt = false, [3]bool{}, what == 1 || what == 2; leapt {
		d.Leap(d.now())
	}
	d.poll()
	w.run(time.Second)
	return fmt.Sprintf("%s %s for %v; ", d.who.Party, []string{"freezes", "sleeps as a page", "waits, and its date steps", "is cut off", "waits"}[min(what, 4)], lasts), leapt
}

// brackets reports whether an account is true to the frames from start until end having been owed. Each is counted or
// unheard, and no more than slack beyond either edge are counted.
func brackets(a report.Account, start, end, slack int) bool {
	mayFirst := a.First - a.UnheardBefore
	counted := a.Captured == 0 || a.First >= start-slack && a.First+a.Captured <= end+slack
	return counted && mayFirst <= start && mayFirst+a.Captured+a.Unheard >= end
}
