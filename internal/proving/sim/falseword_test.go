package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// A dish in a low orbit is declared to be geostationary.
func TestALinkThatIsDeclaredLongerThanItIsPlaysNothingLate(t *testing.T) {
	need.Time(t)
	w, s := takenForGeostationary(t, 480000)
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

// The queue makes its round trip as long as the declaration says, so no packet can show it to be false. Each frame says what rests on it.
func TestAFrameThatAFalseDeclarationMadeLateSaysThatItMayBe(t *testing.T) {
	need.Time(t)
	w, _ := takenForGeostationary(t, 560000)
	late, joined := 0, map[string]time.Duration{}
	for _, p := range w.parties {
		joined[p.id] = p.spec.Join
		p.played = func(f frame.Played) {
			captured := media.VideoTick(f.Number)
			if f.Kind == event.Audio {
				captured = media.AudioTick(f.Number)
			}
			age := w.Now() - captured - joined[f.From]
			if age > frame.Deadline && !f.DecodeOnly {
				late++
			}
			if age > f.Age+f.Assumed {
				t.Fatalf("%v frame %d was %v old, and said at most %v and %v", f.Kind, f.Number, age, f.Age, f.Assumed)
			}
		}
	}
	if w.Finish(); late == 0 {
		t.Error("no frame was late, so this shows nothing")
	}
	assumed := 0
	for _, p := range w.parties {
		r, _ := p.endpoint.Report()
		for _, l := range r.Ledgers {
			if l.To == p.id {
				assumed += l.PlayedAssumed
			}
		}
	}
	if assumed < late {
		t.Errorf("%d frames played late, and the ledgers doubt only %d", late, assumed)
	}
}

func takenForGeostationary(t *testing.T, queueBytes int) (*World, *scenario.Scenario) {
	s, err := scenario.Parse("inline.yaml", fmt.Appendf(nil, jammedDish, "25ms", queueBytes))
	if err != nil {
		t.Fatal(err)
	}
	w, err := New(s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	w.parties[0].configure = func(c *endpoint.Config) { c.LongLinks, c.LongDelay = []string{"sat"}, 238*ms }
	return w, s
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
