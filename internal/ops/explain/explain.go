// Package explain says in words how a call went, from its reports. The command prints that, and the fleet page draws it.
package explain

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
)

// A Call is the answer to GET /v1/calls/{call}/explanation. All of its text may hold what parties wrote.
type Call struct {
	Call string `json:"call"`
	// Summary is a few sentences: how bad it was, what most of that was due to, and what the reports leave out.
	Summary []string `json:"summary"`
	Stays   []Stay   `json:"stays"`
}

// A Stay is one party's time in the call, and what it received.
type Stay struct {
	Party   string    `json:"party"`
	Started time.Time `json:"started"`
	Seconds int       `json:"seconds"`
	// About has its client, its kinds of network, its region and its paths, as far as they are known.
	About   string   `json:"about"`
	Streams []Stream `json:"streams"`
}

// A Stream is one of a report's.
type Stream struct {
	Summary string  `json:"summary"`
	Spells  []Spell `json:"spells"`
}

// A Spell has what both ends know of its cause, and that in words.
type Spell struct {
	report.Spell
	When string `json:"when"`
	Why  string `json:"why"`
}

// Explain returns what a call's reports say together.
func Explain(c report.Call) Call {
	out := Call{Call: c.Call, Stays: []Stay{}}
	seconds, bad, blamed := 0, 0, map[string]int{}
	resolved := report.Resolve(c.Reports)
	for _, r := range stays(resolved) {
		stay := Stay{Party: r.Party, Started: r.Started, Seconds: r.Seconds, About: about(r), Streams: []Stream{}}
		for _, s := range r.Streams {
			if r.Format == 0 && s.Seconds == 0 { // an older release gave only the stay's
				s.Seconds = r.Seconds
			}
			stream := Stream{Summary: sumUp(s) + dark(s), Spells: []Spell{}}
			for _, spell := range s.Spells {
				culprit, what := describe(spell, s.From, r.Party)
				stream.Spells = append(stream.Spells, Spell{spell, when(spell), hedged(culprit) + ": " + what})
				blamed[culprit] += spell.Seconds
			}
			seconds, bad = seconds+max(s.Seconds, s.BadSeconds), bad+s.BadSeconds
			blamed[unknownCause] += s.BadSeconds - s.Spells.Seconds()
			stay.Streams = append(stay.Streams, stream)
		}
		out.Stays = append(out.Stays, stay)
	}
	if out.Summary = verdict(seconds, bad, blamed); len(resolved) < len(c.Reports) || len(c.Omitted) > 0 {
		out.Summary = append(out.Summary, "That leaves out some reports, which are too many or cannot be true.")
	} else if !c.Reconciled && !c.Partial {
		out.Summary = append(out.Summary, "The call is not reconciled, so a party's report may be missing: it is still there, or ended without hanging up.")
	}
	return out
}

// stays puts the parts of each long report together, in the order of dialling.
func stays(reports []report.Report) (all []report.Report) {
	slices.SortStableFunc(reports, func(a, b report.Report) int {
		return cmp.Or(a.Started.Compare(b.Started), cmp.Compare(a.Stay, b.Stay), cmp.Compare(uint(a.Part-1), uint(b.Part-1))) // the last has none
	})
	for _, r := range reports {
		if n := len(all) - 1; n >= 0 && all[n].Part != 0 && all[n].Stay == r.Stay {
			r.Streams, all = append(all[n].Streams, r.Streams...), all[:n]
		}
		all = append(all, r)
	}
	return all
}

func verdict(seconds, bad int, blamed map[string]int) []string {
	const mostNamed = 4
	switch {
	case seconds == 0:
		return []string{"No two parties shared the call for long enough to judge it."}
	case bad == 0:
		return []string{"The call was good: nobody had a bad second."}
	}
	var causes []string
	maps.DeleteFunc(blamed, func(_ string, n int) bool { return n == 0 })
	worstFirst := slices.SortedFunc(maps.Keys(blamed), func(a, b string) int { return cmp.Or(cmp.Compare(blamed[b], blamed[a]), cmp.Compare(a, b)) })
	rest := bad
	for _, culprit := range worstFirst[:min(len(worstFirst), mostNamed)] {
		causes, rest = append(causes, fmt.Sprintf("%d to %s", blamed[culprit], culprit)), rest-blamed[culprit]
	}
	if rest > 0 {
		causes = append(causes, fmt.Sprintf("%d to other causes", rest))
	}
	return []string{fmt.Sprintf("Bad seconds, over all that the parties received: %s.", share(bad, seconds)), "As far as the reports can tell, they put down " + list(causes) + "."}
}
