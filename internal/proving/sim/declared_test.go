package sim

import (
	"fmt"
	"testing"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// A queue has stood on the dish's uplink since before the call.
const jammedDish = `
name: declared-jam
duration: 32s
seed: 2
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: tech, region: eu, clock: {offset: 3s, drift_ppm: 80}, join: 14s, networks: [{name: sat, up: {kbps: 10000, delay: %[1]s, queue_bytes: %[2]d, cross_kbps: 10500}, down: {kbps: 10000, delay: %[1]s}}]}
  - {id: clinic, region: eu, networks: [{name: dsl, up: {kbps: 5000, delay: 10ms}, down: {kbps: 5000, delay: 10ms}}]}
`

// The application names its satellite link, as the options tell it to, and gives no delay.
func TestALinkThatIsNamedWithNoDelayPlaysNothingLate(t *testing.T) {
	for name, text := range map[string]string{
		"a middle orbit": fmt.Sprintf(jammedDish, "168ms", 283083),
		"a low orbit":    fmt.Sprintf(jammedDish, "25ms", 480000),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse("inline.yaml", []byte(text))
			if err != nil {
				t.Fatal(err)
			}
			w, err := New(s, Options{})
			if err != nil {
				t.Fatal(err)
			}
			w.parties[0].configure = func(c *endpoint.Config) { c.LongLinks, c.LongDelay = []string{"sat"}, 0 }
			verdict, err := check.RunBy(check.Strict, s, w.Finish())
			if err != nil {
				t.Fatal(err)
			}
			var late []string
			for _, broken := range verdict.Broken {
				if broken.Name == "deadline" {
					late = append(late, broken.What)
				}
			}
			if len(late) > 0 {
				t.Errorf("%d frames were late, the last: %s", len(late), late[len(late)-1])
			}
		})
	}
}
