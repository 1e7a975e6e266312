package send

import (
	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Gives reports whether a receiver is sent anything of a kind, if there is room. A file counts as video.
func (s *Sender) Gives(slot wire.Slot, kind event.Kind) bool {
	if kind == event.Video && s.files.to.Has(slot) {
		return true
	}
	sources := body.Sources{Pauses: s.sources.pauses, Tracks: s.sources.tracks}
	return sources.Give(kind, s.receivers.Wants[slot])
}
