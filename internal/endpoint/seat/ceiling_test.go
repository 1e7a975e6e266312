package seat

import (
	"testing"

	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/table"
)

func TestTheCeilingIsTheNewestWordOfARelayThatSeatsUs(t *testing.T) {
	home, standby := &Relay{site: siteOf(table.Entry{ID: "home"})}, &Relay{site: siteOf(table.Entry{ID: "standby"})}
	home.links[0], standby.links[0] = &Link{State: Seated}, &Link{State: Standby}
	s := &Seats{config: Config{Features: feature.Ceilings}, order: []*Relay{home, standby}}
	for _, step := range []struct {
		why     string
		from    *Relay
		counter uint32
		kbps    uint16
		want    int
	}{
		{"a relay that we have left", standby, 1, 400, 0},
		{"ours", home, 5, 900, 900},
		{"an answer that was overtaken", home, 4, 0, 900},
		{"one with no room for the floor", home, 6, 1, leastCeilingKbps},
		{"its lifting", home, 7, 0, 0},
	} {
		if step.from.ceiling.hear(step.counter, step.kbps); s.CeilingKbps() != step.want {
			t.Errorf("after %s the ceiling is %d, want %d", step.why, s.CeilingKbps(), step.want)
		}
	}
}
