package sim

import (
	"time"

	"github.com/harborline/harborline/internal/proving/link"
	"github.com/harborline/harborline/internal/proving/media"
)

// A Load is the Bytes, anybody's, that joined an access link's queue at each tick of the camera, and for two seconds after the last.
type Load struct {
	Party, Network string
	Up             bool
	Spec           *link.Spec
	Bytes          []float64
}

// Loads follows every access link from now on. No two may share a bottleneck.
func (w *World) Loads() (all []*Load) {
	for i, p := range w.scenario.Parties {
		for j, d := range w.access[i] {
			for _, l := range []*way{d.up, d.down} {
				load := &Load{p.ID, p.Networks[j].Name, l == d.up, l.Spec(), make([]float64, media.VideoRate*(w.scenario.Duration/time.Second+2))}
				all, l.Admitted = append(all, load), func(size int) {
					if k := int((w.Now() + time.Millisecond) * media.VideoRate / time.Second); k < len(load.Bytes) {
						load.Bytes[k] += float64(size)
					}
				}
			}
		}
	}
	return all
}
