package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// A dish in a low orbit is declared to be geostationary.
func TestALinkThatIsDeclaredLongerThanItIsPlaysNothingLate(t *testing.T) {
	need.Time(t)
	takenForGeostationary(t, 480000)
}

// The queue makes its round trip as long as the declaration says.
func TestALinkThatIsDeclaredAsLongAsItsQueueMakesItSeemPlaysNothingLate(t *testing.T) {
	need.Time(t)
	need.Fix(t, "M2b")
	takenForGeostationary(t, 560000)
}

func takenForGeostationary(t *testing.T, queueBytes int) {
	s, err := scenario.Parse("inline.yaml", fmt.Appendf(nil, jammedDish, "25ms", queueBytes))
	if err != nil {
		t.Fatal(err)
	}
	w, err := New(s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.parties[0].configure = func(c *endpoint.Config) { c.LongLinks, c.LongDelay = []string{"sat"}, 238*ms }
	verdict, err := check.RunBy(check.Strict, s, w.Finish())
	if err != nil {
		t.Fatal(err)
	}
	for _, broken := range slices.Backward(verdict.Broken) {
		if broken.Name == "deadline" {
			t.Fatal(broken.What)
		}
	}
}

// Each link's round trip, queue and all, is under twice what is declared of it.
func TestADeclarationThatTheRoundTripDisprovesPlaysNothingLate(t *testing.T) {
	for name, c := range map[string]struct {
		delay    string
		queue    int
		declared time.Duration
	}{
		"a low orbit, said to be geostationary": {"10ms", 510000, 238 * ms},
		"the round trip, given for one way":     {"168ms", 283083, 600 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse("inline.yaml", fmt.Appendf(nil, jammedDish, c.delay, c.queue))
			if err != nil {
				t.Fatal(err)
			}
			w, err := New(s, Options{})
			if err != nil {
				t.Fatal(err)
			}
			told := false
			w.parties[0].configure = func(config *endpoint.Config) {
				config.LongLinks, config.LongDelay = []string{"sat"}, c.declared
				record := config.Events
				config.Events = func(now time.Duration, e event.Event) {
					doubt, _ := e.(event.Unproven)
					told = told || strings.Contains(doubt.Advice, "is not believed")
					record(now, e)
				}
			}
			verdict, err := check.RunBy(check.Strict, s, w.Finish())
			if err != nil {
				t.Fatal(err)
			}
			if late := slices.DeleteFunc(verdict.Broken, func(b check.Finding) bool { return b.Name != "deadline" }); len(late) > 0 {
				t.Errorf("%d frames were late, the last: %s", len(late), late[len(late)-1].What)
			}
			if !told {
				t.Error("the application was not told why nothing plays")
			}
		})
	}
}
