package cell

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/coordinator/webhooks"
	"github.com/harborline/harborline/internal/sys/durable"
)

// A coordinator that goes over to another history of the roster overwrites its own, which may have had the only copy of some events.
// It saves those first, and keeps them until it has handed them in. If the file is lost, the gap remains, and is told of.
const salvageFile = "salvage.json"

// A Salvage is what a coordinator's disk had when it went over.
type Salvage struct {
	roster.Handed
	Events []roster.Event `json:"events,omitempty"`
}

// mostBefore histories are remembered. To forget one can only keep a gap open.
const mostBefore = 256

// before returns the histories that led to the one that the disk has, oldest first. A crash may have kept the disk from going over to the last.
// There are none if it has one that was never noted here, since the events of some history may then not have been saved.
func (s *Salvage) before(history time.Duration) []time.Duration {
	all := slices.Concat(s.Before, []time.Duration{s.Held, s.History})
	all = slices.DeleteFunc(all, func(h time.Duration) bool { return h == 0 })
	return all[:max(slices.Index(all, history), 0)]
}

// Without leaves out the leaves that are among some events too, for the same reason. Whichever was committed first, that reason is true.
func (s Salvage) Without(told []roster.Event) Salvage {
	if len(s.Left) == 0 {
		return s
	}
	bare := func(e roster.Event) roster.Event {
		return roster.Event{Call: e.Call, Party: e.Party, Stay: e.Stay, Returns: e.Returns, Left: e.Left}
	}
	again, doubts := map[roster.Event]bool{}, map[uint64]int{}
	for _, stay := range s.Left {
		doubts[stay]++
	}
	for _, e := range told {
		if e.Left != "" && doubts[e.Stay] > 0 {
			again[bare(e)] = true
		}
	}
	var events []roster.Event
	for _, e := range s.Events {
		if again[bare(e)] {
			doubts[e.Stay]--
		} else {
			events = append(events, e)
		}
	}
	s.Events, s.Left = events, slices.DeleteFunc(slices.Clone(s.Left), func(stay uint64) bool { return doubts[stay] <= 0 })
	return s
}

// Abandon is consensus.StateMachine's.
func (c *Cell) Abandon(unapplied []consensus.Entry) { c.unapplied = unapplied }

// keep takes the state that another history's has replaced.
func (c *Cell) keep(old, next *roster.State) {
	found := Salvage{Handed: roster.Handed{History: next.Founded, Held: old.Founded}}
	committed := old.LastEvent()
	lacks, exact := next.Succeeds(old)
	var lacked []roster.Event
	for _, record := range c.unapplied {
		entries, _ := roster.Decode(record.Data)
		for _, e := range entries {
			last := old.LastEvent()
			if old.Apply(time.Duration(record.Date.UnixNano()), e); exact && lacks(pointOf(record)) {
				lacked = append(lacked, old.Events(last, math.MaxInt)...)
			}
		}
	}
	c.unapplied = nil
	if !exact {
		// A roster that began from less than this disk has none of the events that were waiting here, however old.
		unrelated := slices.ContainsFunc(next.Gaps(), func(g roster.Gap) bool { return g.Until > old.Founded && !slices.Contains(old.Gaps(), g) })
		lacked = slices.DeleteFunc(slices.Clone(old.Events(0, math.MaxInt)), func(e roster.Event) bool { return !unrelated && !next.InGap(e.At) })
		if found.More = next.MayLackEntriesOf(old); c.whole != 0 && old.Founded == c.whole {
			found.More, found.Left = old.Overflowed(), old.Sleepers() // only those could be given a second leave
			committed = old.LastEvent()
			_, progress := old.Webhooks()
			lacked = append(lacked, webhooks.OwedNotices(progress)...)
		}
	}
	for _, e := range lacked {
		e, _ = old.Findings().Review(e)
		e.Unsure, e.Since = e.Unsure || e.Position > committed, 0
		if found.Events = append(found.Events, e); exact && e.Left != "" {
			found.Left = append(found.Left, e.Stay)
		}
	}
	c.salvaged.add(found)
}

// salvaged is what has yet to be handed in.
type salvaged struct {
	mu    sync.Mutex
	found *Salvage
	path  string
	log   *slog.Logger
}

func (s *salvaged) open(path string, log *slog.Logger) {
	s.path, s.log = path, log
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &s.found) != nil {
		s.found = nil
	}
}

func (s *salvaged) add(found Salvage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	overwrites := found.Held != 0 // and is not just reading its disk as it starts
	if earlier := s.found; earlier != nil {
		found.Events, found.More = slices.Concat(earlier.Events, found.Events), earlier.More || found.More
		found.Left = slices.Concat(earlier.Left, found.Left)
		had := earlier.before(cmp.Or(found.Held, found.History))
		if overwrites {
			found.Before = had[max(len(had)-mostBefore, 0):]
		} else if last := len(had) - 1; last >= 0 {
			found.Held, found.Before = had[last], had[:last]
		}
	}
	if s.found = &found; overwrites {
		text, _ := json.Marshal(found)
		if err := durable.WriteFile(s.path, text); err != nil {
			s.log.Warn("cannot save the events of the roster's earlier history", "err", err)
		}
	}
}

func (s *salvaged) pending() *Salvage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.found
}

// handedIn forgets what pending returned, unless more has been added since.
func (s *salvaged) handedIn(found *Salvage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.found == found {
		s.found = nil
		os.Remove(s.path) // or it is only handed in again
	}
}

// Salvaged returns what this disk has yet to hand in, or nil.
func (c *Cell) Salvaged() *Salvage { return c.salvaged.pending() }

// HandedIn forgets what Salvaged returned, unless more has been added since.
func (c *Cell) HandedIn(found *Salvage) { c.salvaged.handedIn(found) }
