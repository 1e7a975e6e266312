package receive

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// A Source is a sender's microphone or camera, or a track that it has published, even if that is closed.
type Source struct {
	Kind event.Kind
	// Track is as in a frame that is played.
	Track string
	// On says that it gives frames, by its sender's last word. It has been on, or off, For so long.
	On  bool
	For time.Duration
}

// Dated reports whether anything is known of the sender's clock.
func (r *Receiver) Dated(now time.Duration) bool {
	_, known := r.lead.Most(now)
	return known
}

// Sources lists the sender's, and says how long ago it dialled.
func (r *Receiver) Sources(now time.Duration) (all []Source, stayed time.Duration) {
	stayed = now - r.metAt
	if lead, known := r.lead.Most(now); known {
		stayed = now + lead
	}
	for id := range event.Streams {
		if t, pause := r.sources.Tracks[id], r.sources.Pauses[id]; id <= event.Camera || t.Name != "" {
			all = append(all, Source{id.Kind(), t.Name, !pause.On && !t.Closed, max(stayed-pause.Since, 0)})
		}
	}
	return all, stayed
}
