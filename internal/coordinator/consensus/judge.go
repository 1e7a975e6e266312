package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
)

// An Answer is what a node tells a peer that asks after it.
type Answer struct {
	raftlog.Standing
	ID        int  `json:"id"`
	Size      int  `json:"size"`
	Bootstrap bool `json:"bootstrap"`
	// Starting is set at the vote guard, where a node writes nothing.
	Starting bool `json:"starting"`
	Leader   bool `json:"leader"`
	// Hears is set if it knows of a leader, and Copying as in its Progress.
	Hears   bool `json:"hears,omitempty"`
	Copying bool `json:"copying,omitempty"`
	// Led is who leads or led in its Term. It is Nobody if it has not seen that, or has not yet caught up.
	Led int `json:"led"`
	// Fit is set while its disk works, and WriteTime is how long that usually takes.
	Fit       bool          `json:"fit"`
	WriteTime time.Duration `json:"write_time"`
	// Lately is the least that a write has taken over the last slowFor of writing, if it has written for so long.
	Lately time.Duration `json:"lately,omitempty"`
	// Failed is set once its disk is corrupt or cannot be read. While it is Opening, which waits for room, only its Standing is known, or else it is Failed too.
	Failed  bool `json:"failed"`
	Opening bool `json:"opening,omitempty"`
	// Inherited is the last of its entries of which a restart has made it forget who else had it. Release d32179ec does not say.
	Inherited *raftlog.Point `json:"inherited,omitempty"`
	// Blank is set if its log has never been part of the cluster, and Hollow if it lacks entries that its log has dropped.
	Blank  bool `json:"blank"`
	Hollow bool `json:"hollow"`
	// Replayable is set if its log still has every entry after its state, as it may though it is Hollow.
	Replayable bool `json:"replayable,omitempty"`
	// Applied is the last entry in its state, or 0 during a refill. It has all that were proposed before AppliedAt.
	Applied   uint64    `json:"applied"`
	AppliedAt time.Time `json:"applied_at"`
	// Committed is the last entry that it knows any node to have applied.
	Committed uint64 `json:"committed"`

	// Steady is given with a promise. It is how long that process has had its history, and so can have forgotten nothing.
	Steady time.Duration `json:"steady,omitempty"`

	// Load is whatever its machine last gave SetLoad.
	Load int `json:"load,omitempty"`
	// Sure is whatever it last gave SetSure.
	Sure int64 `json:"sure,omitempty"`
	// Beside is whatever it last gave SetBeside.
	Beside []uint64 `json:"beside,omitempty"`

	Now       time.Time     `json:"now"`
	Retention time.Duration `json:"retention"`
	Bucket    *string       `json:"bucket,omitempty"`
}

// A floor is all that a node may have promised and forgotten.
type floor struct {
	cluster, term uint64
	last          raftlog.Point
	committed     uint64
	// bad are the nodes whose disks are known to be failed, empty or old.
	bad []int
}

// judge returns the highest term and the longest log among the answers, or says why that may not be the whole history.
//
// A committed entry was on a majority's disks. So while fewer than a majority are bad, the longest log has it.
func judge(answers []Answer) (f floor, err error) {
	var named, longest, fullest Answer
	for _, a := range answers {
		if a.Cluster != 0 && named.Cluster != 0 && a.Cluster != named.Cluster {
			return f, fmt.Errorf("coordinators %d and %d hold the data of different clusters; empty the folder of the wrong one", named.ID, a.ID)
		} else if a.Cluster != 0 {
			named = a
		}
		f.term, f.committed = max(f.term, a.Term), max(f.committed, a.Committed)
		// A failed disk's last entries can never be fetched, and those that were committed are elsewhere too.
		if !a.Failed && longest.Last.Before(a.Last) {
			longest = a
		}
		if !a.Failed && a.AppliedAt.After(fullest.AppliedAt) {
			fullest = a
		}
	}
	f.cluster, f.last = named.Cluster, longest.Last
	if f.committed <= raftlog.FirstMark && f.last.Empty() {
		for _, a := range answers {
			if a.Failed { // it may hold anything
				return floor{}, fmt.Errorf("coordinator %d cannot read its disk, or is still opening it, and the others are empty or failed", a.ID)
			}
		}
		return floor{}, nil
	}
	// Until its first election, a cluster is its founder and some empty disks.
	begun := f.last.Term != raftlog.FirstTerm
	for _, a := range answers {
		if a.Failed || a.Hollow || a.Mending || a.Blank && begun || a.Starting && a.Writes < mostWrites(answers, a.ID) {
			f.bad = append(f.bad, a.ID)
		}
	}
	if len(f.bad) <= answers[0].Size/2 && f.last.Index >= f.committed {
		return f, nil
	}
	if opening := idsOf(answers, func(a Answer) bool { return a.Opening }); len(opening) > 0 {
		return f, fmt.Errorf("waiting for coordinators %v to open their disks: make room on any that is full", opening)
	}
	return f, Loss{Bad: f.bad, Failed: idsOf(answers, func(a Answer) bool { return a.Failed }), Best: best(answers, longest, fullest), Committed: f.committed}
}

// leadsToLog reports whether a node has a state, to which the rest of its log can be applied.
func (a Answer) leadsToLog() bool { return a.Applied > 0 && (!a.Hollow || a.Replayable) }

// Reach returns the last entry that a new history would keep, if it began from this node's disk.
func (a Answer) Reach() uint64 {
	if a.leadsToLog() {
		return max(a.Applied, a.Last.Index)
	}
	return a.Applied
}

// best returns the node that has the most. A log counts only where the state leads up to it, and a killed node's state lags its log.
func best(answers []Answer, longest, fullest Answer) Answer {
	follows := func(a Answer) bool { return a.leadsToLog() && a.Last.Index >= fullest.Applied }
	if follows(longest) {
		return longest
	} else if fullest.Applied == 0 { // it is being refilled, and has got further than any whole state
		return fullest
	}
	found := fullest
	for _, a := range answers {
		if a.Failed || !follows(a) {
			continue
		} else if !follows(found) || found.Last.Before(a.Last) {
			found = a
		}
	}
	return found
}

func idsOf(answers []Answer, chosen func(Answer) bool) (ids []int) {
	for _, a := range answers {
		if chosen(a) {
			ids = append(ids, a.ID)
		}
	}
	return ids
}

// canWin reports whether a node's disk lets it win an election, for which it must write three times.
func (a Answer) canWin() bool { return a.Fit && a.WriteTime < ElectionTimeout/4 }

// withinReach returns the floor's last entry, less those that only sick disks have and that surely were not committed.
// It is given the answers that passed judge.
//
// For each entry that it has not Inherited, a node knows how far the logs had got of the leader that sent it, or of the followers
// that it counted. If no disk is bad, those still have the entry. journal/sick-disks.md has what is lost without each condition.
func (f floor) withinReach(answers []Answer) (last raftlog.Point) {
	for _, a := range answers {
		if !a.canWin() && a.Inherited != nil && a.Inherited.Before(a.Last) {
			a.Last = *a.Inherited
		}
		if last.Before(a.Last) {
			last = a.Last
		}
	}
	if len(f.bad) > 0 || last.Index < max(f.committed, raftlog.FirstMark) {
		return f.last
	}
	return last
}

// awaited says whom an election must wait for, if most are unfit or only sick nodes reach the floor.
func (f floor) awaited(answers []Answer) error {
	reaches := func(a Answer) bool { return !a.Last.Before(f.last) }
	if unfit := idsOf(answers, func(a Answer) bool { return !a.Fit }); len(unfit) > answers[0].Size/2 {
		return fmt.Errorf("waiting for the disks of coordinators %v, which are failed, full or hung: the others are no majority", unfit)
	}
	ids := idsOf(answers, reaches)
	if len(ids) == 0 || slices.ContainsFunc(answers, func(a Answer) bool { return a.canWin() && reaches(a) }) {
		return nil
	}
	return fmt.Errorf("waiting for the disks of coordinators %v, which are slow, full or hung: no other is sure to have all that was committed", ids)
}

// mostWrites returns how far a node's log is known to have got. A disk that shows less has been rolled back.
func mostWrites(answers []Answer, id int) uint64 {
	return slices.MaxFunc(answers, func(a, b Answer) int { return cmp.Compare(a.Heard[id], b.Heard[id]) }).Heard[id]
}

// A Loss is a history that may lack committed entries.
type Loss struct {
	// Bad are the nodes whose disks are failed, empty or old, and Best is the one that has the most.
	Bad  []int
	Best Answer
	// Failed are those of the Bad whose contents are unknown.
	Failed []int
	// Committed is the last entry that any node is known to have applied.
	Committed uint64
}

func (l Loss) Error() string {
	what := fmt.Sprintf("the disks of coordinators %v are failed, empty or old", l.Bad)
	if len(l.Failed) > 0 {
		what += fmt.Sprintf(" (those of %v gave errors, and may hold more than any other: first try to mend and restart them, and keep their folders)", l.Failed)
	}
	return what
}

// founder returns the one node that forms a cluster of empty nodes.
func founder(answers []Answer) int {
	for _, a := range answers {
		if a.Bootstrap {
			return a.ID
		}
	}
	return Nobody
}
