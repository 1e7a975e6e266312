package report

import (
	"errors"
	"fmt"
	"slices"
)

// These are past all that any release can write, even with a clock that leaps or a peer that lies, and no sum over a call's reports overflows.
// The texts that an application chooses, such as its region, are bounded only by MaxSize. No answer repeats them.
const (
	// mostCount is over the seconds of the longest time.Duration, and four times the frames that a packet can count.
	mostCount = 1 << 34
	// maxLabel bounds a kind, a track and a content, in bytes.
	maxLabel = 96
	// mostStreams is how many a party can send.
	mostStreams = 8
)

// Bounded reports whether a report is within the bounds that Check sets. Release d32179ec stored some that are not.
// Those can be read, but count in no account, explanation or sum.
func (r Report) Bounded() bool { return r.checkBounds() == nil }

func (r Report) checkBounds() error {
	if tooMany(r.Seconds, r.UnsureSeconds, r.LedgersOmitted, r.MovesOmitted, r.Part, r.Parts) {
		return fmt.Errorf("a count is over %d", int64(mostCount))
	}
	if slices.ContainsFunc(r.Others, func(stay string) bool { return len(stay) > maxLabel }) {
		return errors.New("others must be the ids of stays")
	}
	for i, l := range slices.Concat(r.Ledgers, r.Unmet) {
		if tooMany(l.First, l.Captured, l.Played, l.Lost, l.Unheard, l.UnheardBefore, l.Total, l.PlayedAssumed) {
			return fmt.Errorf("ledger %d has a count of over %d", i, int64(mostCount))
		} else if max(len(l.From), len(l.To)) > MaxParty || max(len(l.Kind), len(l.Track)) > maxLabel {
			return fmt.Errorf("ledger %d has a party of over %d bytes, or a kind or track of over %d", i, MaxParty, maxLabel)
		}
	}
	if len(r.forAnybody()) > mostStreams {
		return fmt.Errorf("unmet may have at most %d ledgers with no receiver", mostStreams)
	}
	for i, s := range r.Streams {
		if counts := s.Counts(); slices.ContainsFunc(counts[:], func(n *int) bool { return tooMany(*n) }) || tooMany(s.Kbps, s.Dialled) {
			return fmt.Errorf("stream %d has a count of over %d", i, int64(mostCount))
		} else if len(s.From) > MaxParty || max(len(s.Track), len(s.Content)) > maxLabel {
			return fmt.Errorf("stream %d has a party of over %d bytes, or a track or content of over %d", i, MaxParty, maxLabel)
		}
	}
	for i, m := range r.Moves {
		if max(len(m.To), len(m.Path), len(m.Why)) > MaxParty {
			return fmt.Errorf("move %d has a party, path or reason of over %d bytes", i, MaxParty)
		}
	}
	return nil
}

func tooMany(counts ...int) bool {
	return int64(slices.Max(counts)) > mostCount || int64(slices.Min(counts)) < -mostCount
}

// forAnybody returns the ledgers that are for any stay that the writer did not know of.
func (r Report) forAnybody() (all []Ledger) {
	for _, l := range r.Unmet {
		if l.To == "" {
			all = append(all, l)
		}
	}
	return all
}
