package recorder

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline"
)

// losses counts the frames that were sent, but are not in the file. It is safe for concurrent use, and the zero value is ready.
type losses struct {
	mu     sync.Mutex
	frames map[sourceID]int
}

func (l *losses) add(id sourceID, frames int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.frames == nil {
		l.frames = map[sourceID]int{}
	}
	l.frames[id] += frames
}

// note needs the sender's state, since only a later frame can say that one was skipped.
func (l *losses) note(e harborline.Lost, s harborline.State) {
	off := e.Track == "" && [...]bool{harborline.Audio: s.Muted, harborline.Video: s.CameraOff}[e.Kind]
	if e.Why != "skipped" && !off {
		l.add(sourceOf(e.From, e.Track, e.Kind), 1)
	}
}

func (l *losses) list() (all []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, n := range l.frames {
		amount := fmt.Sprint(n, " of the pictures")
		if id.kind == harborline.Audio {
			amount = fmt.Sprint(time.Duration(n) * soundTick)
		}
		if n > 0 {
			all = append(all, fmt.Sprintf("%s's %s lacks about %s", id.party, id.track, amount))
		}
	}
	slices.Sort(all)
	return all
}
