package reports

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
)

const (
	// mostPerSecond is for the whole cluster: three times a fleet's rate. Every node applies every
	// report, so a faster burst takes the cores and the disks that joins need (journal/roster-group.md).
	mostPerSecond = 7500
	// burstTime is how far a node may run ahead of its share.
	burstTime = 250 * time.Millisecond
	// mostHint spreads 200,000 refused reports thinly enough.
	mostHint = 30 * time.Second
)

// A pace is one node's share of mostPerSecond. The zero value is ready for its first share.
type pace struct {
	mu sync.Mutex
	// gap is the time that a report takes up. Those let in have taken up to due, and those refused would take up to backlog.
	gap          time.Duration
	due, backlog time.Time
	// count is of those let in since the last share.
	count int
	// rates are the last that share returned: two seconds, by which time the others' have been heard.
	rates [4]int
}

// share returns how many a second were let in over some time, and sets the next limit. That is an equal part at
// least. It doubles while it is used and the others leave room, since clients may favour one coordinator.
func (p *pace) share(over time.Duration, others, size int) (perSecond int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	perSecond, p.count = int(time.Duration(p.count)*time.Second/over), 0
	p.rates = [...]int{perSecond, p.rates[0], p.rates[1], p.rates[2]}
	p.gap = time.Second / time.Duration(max(mostPerSecond/size, min(2*slices.Min(p.rates[:]), mostPerSecond-others)))
	return perSecond
}

// wait is 0 if there is room for a report. Otherwise it is a moment among those that all who were refused could share.
func (p *pace) wait(now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.due.Sub(now) < burstTime {
		return 0
	}
	backlog := min(max(p.backlog.Sub(now), 0)+p.gap, mostHint)
	p.backlog = now.Add(backlog)
	return burstTime + rand.N(backlog+burstTime)
}

func (p *pace) spend(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.due = now.Add(max(p.due.Sub(now), 0) + p.gap)
	p.count++
}

// Wait returns how long a report's sender should stay away, or 0 if it is worth parsing now. Only Submit uses up room, so junk takes none.
func (s *Store) Wait() time.Duration { return s.pace.wait(time.Now()) }

// keepPace tells the peers this node's rate, and takes the share that theirs leave.
func (s *Store) keepPace() {
	for last := time.Now(); s.sleep(consensus.WatchEvery / 2); last = time.Now() {
		others := 0
		for _, a := range s.node.Answers() {
			if a.ID != s.config.ID {
				others += a.Load
			}
		}
		s.node.SetLoad(s.pace.share(time.Since(last), others, len(s.config.Peers)))
	}
}
