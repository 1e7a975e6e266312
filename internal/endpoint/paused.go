package endpoint

import (
	"cmp"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/peers"
)

// AudioOrder says how to encode the microphone's next frame. An application need not ask.
func (e *Endpoint) AudioOrder(now time.Duration) frame.AudioOrder {
	return e.sender.AudioOrder(now - e.dialled)
}

// HoldPicture pauses every picture, and has both ends told why, until it is called with no reason.
func (e *Endpoint) HoldPicture(why event.Shortage) { e.sender.Hold(why) }

// sharePauses tells a peer why it gets no picture, and the application of any change either way. Each channel begins with no pause.
func (e *Endpoint) sharePauses(now time.Duration, p *peers.Peer) {
	show := func(shown *event.Shortage, why event.Shortage, from, to string) {
		if why != *shown {
			e.events(now, event.Paused{From: from, To: to, Why: cmp.Or(why, *shown), Over: why == ""})
			*shown = why
		}
	}
	show(&p.PausedFrom, p.Run.Paused, p.Party, "")
	why, known := e.sender.Shortage(p.Slot)
	if !known {
		return
	}
	if show(&p.PausedTo, why, "", p.Party); why != p.Run.ToldPaused {
		p.Run.ToldPaused = why
		p.Run.Channel.Send([]byte{recordPaused, body.ShortageByte(why)})
	}
}
