package receive

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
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
	// OnAt is how long after its sender dialled it last went on, or 0. Of several times that were told of together, it is the first.
	OnAt time.Duration
}

// An onset is when a source went on, by its sender's clock, and when that was told.
type onset struct{ at, toldAt time.Duration }

// noteOnsets keeps what the next word would hide. Words that were held up come together, and nobody looks between them.
func (r *Receiver) noteOnsets(now time.Duration, pauses body.Pauses) {
	const together = time.Second
	for id, p := range pauses {
		wentOn := !p.On && p != r.sources.Pauses[id]
		if o := &r.onsets[id]; wentOn && (o.at == 0 || now-o.toldAt > together) {
			*o = onset{p.Since, now}
		}
	}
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
			all = append(all, Source{id.Kind(), t.Name, !pause.On && !t.Closed, max(stayed-pause.Since, 0), r.onsets[id].at})
		}
	}
	return all, stayed
}
