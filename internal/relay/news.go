package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// newsLife is how long a table is passed on once the coordinators have gone quiet.
	newsLife = 10 * time.Second
	// Refusals name suggestions relays, drawn from the candidates with most free seats.
	suggestions = 2
	candidates  = 16
)

// news is what the relay last heard of the others. It never changes once made.
type news struct {
	at      time.Duration
	entries []table.Entry
	// heard is when a coordinator last gave each entry.
	heard  []time.Duration
	topics map[wire.Topic]int
	roomy  []table.Entry
	// drain is set while a relay drains and has calls. They must go somewhere, so a limit that may have been only a bad moment does not bar moves.
	drain bool
}

// Learn takes a coordinator's table, to pass on to parties.
func (r *Relay) Learn(now time.Duration, entries []table.Entry) {
	last := r.news.Load()
	n := &news{at: now, entries: make([]table.Entry, 0, len(entries)), heard: make([]time.Duration, 0, len(entries)), topics: make(map[wire.Topic]int, len(entries))}
	for _, e := range entries {
		if e.ID == r.config.ID {
			r.hearLag(now, e.Lagging)
			continue
		}
		topic := wire.TopicOf(e.ID)
		// Another coordinator may be better informed than this one, but only for a while.
		heard := now
		if i, ok := last.topics[topic]; ok && last.entries[i].ID == e.ID && now-last.heard[i] <= table.SilentAfter &&
			cmp.Or(cmp.Compare(last.entries[i].Boot, e.Boot), cmp.Compare(last.entries[i].Seq, e.Seq)) > 0 {
			e, heard = last.entries[i], last.heard[i]
		}
		e.Advice = table.Advice{Ring: table.Near}
		if e.Region == r.config.Region {
			e.Ring = table.Home
		}
		n.topics[topic] = len(n.entries)
		n.entries, n.heard = append(n.entries, e), append(n.heard, heard)
		n.drain = n.drain || e.Draining && e.Calls > 0
		if e.Room(table.Failover) > 0 && e.Health >= table.PoorHealth {
			n.roomy = append(n.roomy, e)
		}
	}
	slices.SortStableFunc(n.roomy, func(a, b table.Entry) int {
		return cmp.Or(b.Free(table.Failover)-a.Free(table.Failover), b.Room(table.Failover)-a.Room(table.Failover))
	})
	n.roomy = n.roomy[:min(len(n.roomy), candidates)]
	r.news.Store(n)
}

// about answers a Probe's topics. turn picks the entry for wire.AnyRelay.
func (n *news) about(now time.Duration, topics []wire.Topic, turn uint32) (found []table.Entry) {
	if now-n.at > newsLife || len(n.entries) == 0 {
		return nil
	}
	for i, t := range topics {
		if at, ok := n.topics[t]; ok {
			found = append(found, n.entries[at])
		} else if t == wire.AnyRelay {
			// The party's counter may rise in steps that share a factor with the table's size.
			const golden = 0x9e3779b1
			found = append(found, n.entries[uint64((turn+uint32(i))*golden)*uint64(len(n.entries))>>32])
		}
	}
	return found
}

// better draws as the parties do, so that a refused call's parties are sent to the same place, and other calls elsewhere.
func (n *news) better(now time.Duration, seat uint32, p wire.Priority) []table.Entry {
	if now-n.at > newsLife {
		return nil
	}
	purpose := table.Purpose(p)
	ranked := slices.DeleteFunc(table.Rank(seat, slices.Clone(n.roomy), purpose), func(e table.Entry) bool { return e.Room(purpose) == 0 })
	return ranked[:min(len(ranked), suggestions)]
}
