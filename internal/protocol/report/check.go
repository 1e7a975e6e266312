package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// MaxSize is the most JSON that a report may be, in bytes.
const MaxSize = 64 << 10

// Fitted returns the report with as many of its first moves as MaxSize is sure to allow. If even none is too many, it joins spells.
func (r Report) Fitted() Report {
	fits := func() bool {
		b, _ := json.Marshal(r)
		return len(b) <= MaxSize
	}
	for len(r.Moves) > 0 && !fits() {
		keep := len(r.Moves) * 9 / 10
		r.Moves, r.MovesOmitted = r.Moves[:keep], r.MovesOmitted+len(r.Moves)-keep
	}
	if !fits() {
		r.Streams = slices.Clone(r.Streams)
		for i, s := range r.Streams {
			r.Streams[i].Spells = s.Spells.within(0)
		}
	}
	return r
}

// Check rejects a report that no party could honestly have written.
func (r Report) Check() error {
	if err := errors.Join(CheckName("call", r.Call), CheckParty("party", r.Party)); err != nil {
		return err
	}
	if r.Format != 0 && r.Format != Format {
		return fmt.Errorf("the report is of format %d, and this release reads formats up to %d", r.Format, Format)
	}
	if min(r.Part, r.Parts) < 0 || r.Format == 0 && r.Part+r.Parts+len(r.Unmet) != 0 {
		return errors.New("part, parts and unmet need a format, and must not be negative")
	}
	if needed := r.Stay != "" || r.Issued != 0 || r.Format != 0; needed && !validStay(r.Stay) {
		return errors.New("stay must be 16 hexadecimal digits, in lower case")
	}
	if r.Started.IsZero() || min(r.Seconds, r.UnsureSeconds) < 0 {
		return errors.New("started must be set, and seconds must not be negative")
	}
	for i, l := range slices.Concat(r.Ledgers, r.Unmet) {
		switch {
		case l.From != r.Party && l.To != r.Party:
			return fmt.Errorf("ledger %d is neither from nor to %s", i, r.Party)
		case min(l.First, l.Captured, l.Played, l.Lost, l.UnheardBefore, l.Unheard-l.UnheardBefore, l.Total, l.PlayedAssumed) < 0:
			return fmt.Errorf("ledger %d has a negative count", i)
		}
	}
	for i, s := range r.Streams {
		if counts := s.Counts(); s.Kbps < 0 || slices.ContainsFunc(counts[:], func(n *int) bool { return *n < 0 }) {
			return fmt.Errorf("stream %d has a negative count", i)
		}
	}
	return cmp.Or(r.checkBounds(), r.checkSpells())
}

func validStay(s string) bool { return len(s) == 16 && strings.Trim(s, "0123456789abcdef") == "" }
