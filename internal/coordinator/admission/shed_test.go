package admission_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/internal/coordinator/admission"
)

// pages offers one each gap for a while, and returns how many were shed.
func (r *rig) pages(gap, lasts time.Duration) (shed int) {
	for n := range int(lasts / gap) {
		if time.Sleep(gap); r.Sheds() {
			shed++
		} else {
			r.ask(background, "page", admission.Request{Rank: admission.Unsorted, From: host(n)})
		}
	}
	return shed
}

func TestStrangersAreShedOnlyInALastingOverloadAndNoTurnGoesUnused(t *testing.T) {
	inRig(t, func(r *rig) {
		if shed := r.pages(step/5, 200*time.Millisecond); shed > 0 {
			t.Errorf("%d of a burst were shed", shed)
		}
		r.pages(step/5, 3*time.Second)
		passed := func() int {
			r.mu.Lock()
			defer r.mu.Unlock()
			return len(r.passed)
		}
		before, refused := passed(), r.Status(admission.Unsorted).Refused
		shed := r.pages(step/5, 5*time.Second)
		if served, waiting := passed()-before, r.Status(admission.Unsorted).Waiting; served < 495 || waiting > 10 {
			t.Errorf("%d were served in 500 turns, and %d wait", served, waiting)
		}
		if all := int(r.Status(admission.Unsorted).Refused - refused); all != shed || shed < 1900 {
			t.Errorf("%d were turned away, and %d of them unread", all, shed)
		}
		if r.pages(2*step, time.Second); r.pages(2*step, time.Second) > 0 {
			t.Error("some are shed at half of its rate")
		}
	})
}

func TestOtherNewcomersDoNotShutOutPages(t *testing.T) {
	inRig(t, func(r *rig) {
		spared := 0
		for n := range 2500 {
			time.Sleep(step / 5)
			if r.ask(background, "native", admission.Request{Rank: admission.Newcomer, From: host(n)}); !r.Sheds() && n >= 1000 {
				spared++
			}
		}
		if spared < 100 || spared > 200 {
			t.Errorf("%d pages were spared while 300 others passed", spared)
		}
	})
}

func TestAnAddressIsRememberedForHalfAnHourAtLeast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var known admission.Acquaintance
		if known.Has(host(1)) {
			t.Error("an empty one knows an address")
		}
		known.Add(host(1))
		for n, want := range []bool{true, false} {
			time.Sleep(31 * time.Minute)
			if known.Add(host(2)); known.Has(host(1)) != want {
				t.Errorf("after %d turns it is known: %v", n+1, !want)
			}
		}
	})
}
