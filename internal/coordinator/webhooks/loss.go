package webhooks

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// giveUpAfter outlasts a long weekend.
	giveUpAfter = 7 * 24 * time.Hour
	// newsFor is how long a loss is a trouble, so that whoever is called for it still finds it.
	newsFor = time.Hour
	// noticeEvery keeps a steady loss to a few notices.
	noticeEvery = 10 * time.Second
)

const givenUp = "some webhooks of this time were given up, and may never have been taken"

// A loss spans the dates of some events that were given up, in Unix seconds.
type loss struct {
	From  int64 `json:"from"`
	Until int64 `json:"until"`
	// At is when the last of them was.
	At int64 `json:"at"`
	// Owed is set until the receiver has taken the notice.
	Owed bool `json:"owed,omitempty"`
}

func (o loss) isNews(now time.Time) bool { return o.Owed || now.Sub(time.Unix(o.At, 0)) < newsFor }

func (o loss) Error() string {
	e := o.event().Data
	return fmt.Sprintf("some webhooks from between %s and %s were given up", e.From.Format(time.RFC3339), e.Until.Format(time.RFC3339))
}

func (o loss) event() backend.Event {
	return lostEvent(fmt.Sprint(o.From, o.Until), time.Unix(o.From, 0), time.Unix(o.Until+1, 0), givenUp)
}

// OwedNotices returns any that a roster's progress still owes, as an event for another roster.
func OwedNotices(text []byte) []roster.Event {
	var p progress
	if json.Unmarshal(text, &p) != nil || !p.Lost.Owed {
		return nil
	}
	return []roster.Event{roster.Gap{From: time.Duration(p.Lost.From) * time.Second, Until: time.Duration(p.Lost.Until+1) * time.Second}.Event()}
}

// giveUp is the only way for an event to be done with untaken. It takes their first and last seconds, and about how many they are.
func (l *leader) giveUp(from, until, count int64) {
	l.Dropped.Add(count)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lost.Owed {
		from, until = min(from, l.lost.From), max(until, l.lost.Until)
	}
	l.lost = loss{From: from, Until: until, At: l.config.Dates().Now.Unix(), Owed: true}
}

// abandon gives up what is left in a file.
func (l *leader) abandon(name string, f label) {
	l.giveUp(f.from, f.until, f.count)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.abandoned = append(l.abandoned, name)
}

// tooOld reports whether a refused event should be given up. In case its date is too early, it must have been refused since long ago too, in Unix seconds.
func (s *Sender) tooOld(e backend.Event, since int64) bool {
	date := s.config.Dates().Earliest
	return min(date.Sub(e.Timestamp), date.Sub(time.Unix(since, 0))) > giveUpAfter
}

// tellLosses sends each notice for as long as that takes. It waits for the loss to be committed: a leader that has been deposed takes what the next has sent to be gone.
func (l *leader) tellLosses(ctx context.Context) {
	for pause := commitEvery; wait.For(ctx, pause); {
		switch lost := l.committed().Lost; {
		case !lost.Owed:
			pause = commitEvery
		case l.post(ctx, lost.event()):
			l.mu.Lock()
			l.lost.Owed, pause = l.lost.Owed && l.lost != lost, noticeEvery
			l.mu.Unlock()
		default:
			pause = min(2*max(pause, firstRetry/2), lastRetry)
		}
	}
}
