package crowd

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// longestStory bounds what a call remembers.
const longestStory = 300

// A moment is a step in a call's story. A real run cannot be played again to follow a call, so each keeps these.
type moment struct {
	at          time.Duration
	who         wire.Slot
	what, where string
}

func (p *Party) remember(what, where string) {
	if c := p.Call; c.stage.Stories && len(c.story) < longestStory {
		c.story = append(c.story, moment{c.now() - c.stage.Start, p.Slot, what, where})
	}
}

func (c *Call) tell() (story []string) {
	for _, m := range c.story {
		story = append(story, fmt.Sprintf("%.2f %s %s %s", m.at.Seconds(), PartyName(int(m.who)), m.what, m.where))
	}
	return slices.Compact(story)
}
