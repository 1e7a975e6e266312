package sim

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

func TestTheBytesUsedOverTCPAreThoseThatTheLinkCarried(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/people/muted.yaml")
	if err != nil {
		t.Fatal(err)
	}
	p := &s.Parties[0]
	n := &p.Networks[0]
	p.Media, s.Events, n.Up.UDP, n.Down.UDP = scenario.Media{}, nil, "blocked", "blocked"
	for estimated, within := range map[bool]float64{false: 0.01, true: 0.06} {
		w, _ := New(s, Options{UncountedTCP: estimated})
		carried := map[string]float64{}
		for _, line := range record.All[record.Link](w.Finish()[record.LinksFile]) {
			carried[line.Link] += float64(line.OfferedBytes)
		}
		used := w.parties[0].endpoint.Stats()
		if used.Estimated != estimated {
			t.Errorf("estimated %v, but said to be %v", estimated, used.Estimated)
		}
		for link, bytes := range map[string]int64{"up": used.SentBytes, "down": used.ReceivedBytes} {
			if share := float64(bytes) / carried[p.ID+"/"+n.Name+"/"+link]; share < 0.99 || share > 1+within {
				t.Errorf("estimated %v: %.3f of what went %s was counted", estimated, share, link)
			}
		}
	}
}
