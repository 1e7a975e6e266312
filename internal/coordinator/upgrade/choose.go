package upgrade

import (
	"fmt"
	"slices"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// A History is a cluster's log, up to an entry.
type History struct {
	Cluster uint64        `json:"cluster"`
	Last    raftlog.Point `json:"last"`
}

func (h History) holds(other History) bool {
	return other.Last.Empty() || other.Cluster == h.Cluster && !h.Last.Before(other.Last)
}

// An Answer is what a coordinator says of its folder. All but the first three fields are about one of an earlier format.
type Answer struct {
	Format uint64 `json:"format"`
	// Upgraded is the history that its cluster was upgraded from.
	Upgraded *History `json:"upgraded,omitempty"`
	// Founded is as in its label.
	Founded uint64 `json:"founded,omitempty"`

	History
	// Tally is empty in the first format.
	raftlog.Tally
	// Whole is set if its reports and its log could be read, and leave no gap. Applied is the last entry among those reports.
	Whole   bool   `json:"whole"`
	Applied uint64 `json:"applied"`

	Removals []Removal `json:"removals,omitempty"`
}

// A plan is to upgrade from a history, by founding the new cluster or by joining it empty.
type plan struct {
	history History
	founds  bool
}

// choose is given every coordinator's answer. An acknowledged report was in a majority's logs,
// so while fewer than a majority of the disks are bad, the longest log among the rest has it.
func choose(answers []Answer, own int) (plan, error) {
	for id, a := range answers {
		if a.Upgraded != nil && a.Upgraded.holds(answers[own].History) {
			return plan{history: *a.Upgraded}, nil
		} else if a.Upgraded != nil {
			return plan{}, fmt.Errorf("it has entries that the cluster lacked when coordinator %d was upgraded. Put the others' folders back as they were, or move this one aside", id)
		}
	}
	var all History
	var applied uint64
	for _, a := range answers {
		if all.Last.Before(a.Last) {
			all = a.History
		}
		applied = max(applied, a.Applied)
	}
	best, bad := own, []int{}
	for id, a := range slices.Backward(answers) {
		switch {
		case !all.holds(a.History):
			return plan{}, fmt.Errorf("coordinator %d has the folder of another cluster than the rest; move the wrong one aside", id)
		case a.Last.Empty() && all.Last.Term == raftlog.FirstTerm:
			// Until its first election, a cluster is its founder and some empty disks.
		case !sound(answers, id):
			bad = append(bad, id)
		case !sound(answers, best) || !a.Last.Before(answers[best].Last):
			best = id
		}
	}
	slices.Sort(bad)
	if len(bad) > len(answers)/2 || answers[best].Last.Index < applied || !sound(answers, best) {
		return plan{}, fmt.Errorf("coordinators %v have no sound folder of that format, so acknowledged reports may be missing from the rest. Put a disk back, "+
			"or run `harborline reports accept-loss` on the folder of coordinator %d. If the others already have the reports, move this folder aside", bad, best)
	} else if best != own {
		return plan{}, fmt.Errorf("it waits for coordinator %d, which has the most, to copy its reports", best)
	}
	return plan{all, true}, nil
}

// sound reports whether a coordinator has an older disk that is not known to have lost anything.
func sound(answers []Answer, id int) bool {
	a := answers[id]
	rolledBack := slices.ContainsFunc(answers, func(witness Answer) bool { return witness.Heard[id] > a.Writes })
	return a.Format != archive.Format && a.Whole && !(a.Mending || rolledBack)
}
