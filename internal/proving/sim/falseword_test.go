package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// A dish in a low orbit is declared to be geostationary.
func TestALinkThatIsDeclaredLongerThanItIsPlaysNothingLate(t *testing.T) {
	need.Time(t)
	need.Fix(t, "M2b")
	s, err := scenario.Parse("inline.yaml", fmt.Appendf(nil, jammedDish, "25ms", 480000))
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
