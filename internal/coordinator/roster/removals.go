package roster

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// A Removal is one in the log. Seq is where it comes among them all, and Version where in its call.
type Removal struct {
	Seq     uint64
	Version time.Duration
	meet.Removal
}

// MayFollow reports whether a removal may have come after a stay first had a place. Of one that has returned, only its token says when that was.
func (r Removal) MayFollow(m *Member) bool {
	return m.Version < r.Version || m.Returns > 0 && m.Issued <= seconds(r.Version)
}

// removals are never changed where they lie, so a snapshot or a Welcome may share them.
type removals struct {
	all    []Removal
	last   uint64
	byCall map[string][]Removal
	// These count those that are dated after the last revocation of a key. Earlier ones may be its thief's doing.
	endings, named int
	folded         folded
	// forgotten is the latest At of those that were dropped before meet.RemovalLife.
	forgotten int64
	// shrink, if it is not 0, divides the bounds on their numbers.
	shrink int
}

// Covers reports whether the roster has a removal, or a later one of the same party.
func (s *State) Covers(r meet.Removal) bool {
	if _, ended := s.removals.folded.latest(r.Call, r.At); ended && r.Party == "" {
		return true
	}
	return slices.ContainsFunc(s.removals.byCall[r.Call], func(o Removal) bool { return o.Party == r.Party && o.At >= r.At })
}

func (s *State) remove(r meet.Removal) {
	if s.Covers(r) {
		return
	}
	r.Until = cmp.Or(r.Until, r.At+seconds(meet.RemovalLife))
	s.removals.last++
	s.removals.count(r, s.keys.lastRevoked())
	c, kept := s.calls[r.Call]
	added := Removal{s.removals.last, c.next(s.date), r}
	s.removals.add(added)
	s.sleepers.void(r, s.Sweeps)
	if kept {
		s.put(r.Call, c)
	}
	putOut := s.expel(r.Call)
	s.changes = append(s.changes, Change{Call: r.Call, Removal: &added, PutOut: putOut})
	if s.Unseeded && s.removals.last%foldAfter == 0 { // the store gives a new history millions between two sweeps
		s.tidyRemovals(min(seconds(s.date), r.At), 0)
		s.recount()
	}
}

func (k *removals) add(n Removal) {
	k.all, k.byCall[n.Call] = append(k.all, n), append(k.byCall[n.Call], n)
}

// expel ends the stays of a call whose tokens are void, and reports whether there were any.
func (s *State) expel(call string) (some bool) {
	c := s.calls[call]
	for m := range c.Members() {
		if why := s.Void(call, m.Badge); why != "" {
			s.vacate(call, &c, m, End{Why: why, Final: true}, Unclaimed)
			some = true
		}
	}
	if some {
		s.put(call, c)
	}
	return some
}

// concerns reports whether a stay from before a removal may have yet to be told of it.
func (s *State) concerns(r Removal) bool {
	earlier := func(m *Member) bool { return m.Version < r.Version }
	if s.calls[r.Call].Find(earlier) != nil || slices.ContainsFunc(s.absent[r.Call], func(a Absent) bool { return earlier(&a.Member) }) {
		return true
	} else if r.Party == "" { // every copy must drop an ending at once, since seats derive from it, and not all have the sleepers
		return false
	}
	return s.calls[r.Call].Find(r.MayFollow) != nil || slices.ContainsFunc(s.sleepers[r.Call], func(z sleeper) bool { return r.MayFollow(&z.Member) })
}

// tidyRemovals drops those that have expired by a date or are from no later than forget, in seconds, and folds endings if there are many.
func (s *State) tidyRemovals(date, forget int64) {
	k := &s.removals
	due := func(at, until int64) bool { return until < date || forget != 0 && at <= forget }
	for len(k.folded) > 0 {
		i := slices.IndexFunc(k.folded, func(r run) bool { return due(r.Latest, r.Until) })
		if i < 0 {
			break
		}
		k.forget(k.folded[i].Latest, min(k.folded[i].Until, date))
		k.folded = slices.Concat(k.folded[:i], k.folded[i+1:])
	}
	var folding []Removal
	relisted := map[string]bool{} // the calls that may lose only some of theirs
	gone, folds := make([]bool, len(k.all)), len(k.all) > k.scaled(foldAfter) && s.hasRoomToFold()
	for i, r := range k.all {
		expired, old := due(r.At, r.Until), folds && r.Party == "" && r.At < date-foldAge
		if gone[i] = (expired || old) && !s.concerns(r); !gone[i] {
			continue
		} else if expired {
			k.forget(r.At, min(r.Until, date))
		} else {
			folding = append(folding, r)
		}
		if len(k.byCall[r.Call]) > 1 {
			relisted[r.Call] = true
		}
		delete(k.byCall, r.Call)
	}
	if !slices.Contains(gone, true) {
		return
	}
	kept := make([]Removal, 0, len(k.all))
	for i, r := range k.all {
		if !gone[i] {
			kept = append(kept, r)
		}
		if !gone[i] && relisted[r.Call] {
			k.byCall[r.Call] = append(k.byCall[r.Call], r)
		}
	}
	k.all, k.folded = kept, k.folded.with(date, folding, k.scaled(runLength))
}

// forget notes that a removal has been dropped.
func (k *removals) forget(at, until int64) {
	if until < at+seconds(meet.RemovalLife) {
		k.forgotten = max(k.forgotten, at)
	}
}

// Forgotten returns the latest second of a removal that has been dropped early.
func (s *State) Forgotten() int64 { return s.removals.forgotten }

// Forgets reports whether a token may have been void by a removal that was kept only for a short life of tokens.
// That keeps out one whose life is longer. A removal that is dated in the future was dropped by clocks that have since been put right.
func (s *State) Forgets(now, issued time.Duration) bool {
	last := s.removals.forgotten
	return last != 0 && seconds(issued) <= last && last < seconds(now)
}

// Void returns why a token is, if it is: Removed, CallEnded or Revoked.
func (s *State) Void(call string, b meet.Certificate) (why Reason) {
	if _, revoked := s.keys.Revoked[b.Signer]; revoked {
		return Revoked
	}
	if _, ended := s.removals.folded.latest(call, b.Issued); ended {
		why = CallEnded
	}
	for _, r := range s.removals.byCall[call] {
		if r.Voids(b.Party, b.Issued) && r.Party != "" {
			return Removed
		} else if r.Voids(b.Party, b.Issued) {
			why = CallEnded
		}
	}
	return why
}

// Why a Join does nothing yet.
var (
	ErrUnseeded  = errors.New("the roster is new, and has yet to copy the removals from the store, so it takes only tokens made since the coordinators restarted")
	ErrUntrusted = errors.New("the key that signed this token is not yet in backends.pem at a majority of the coordinators")
)

// Defers returns why a token that is not void cannot be given a place yet, if it cannot. One that has had a place may have a retired key.
func (s *State) Defers(b meet.Certificate, hadPlace bool) error {
	if b.Issued < s.DoubtsBefore() {
		return ErrUnseeded
	}
	if b.Signer == "" || slices.Contains(s.keys.Signers, b.Signer) || hadPlace && slices.Contains(s.keys.Trusted, b.Signer) {
		return nil
	}
	return ErrUntrusted
}

// DoubtsBefore returns the second before which a token may be void by a removal that the roster lacks, or 0.
func (s *State) DoubtsBefore() int64 {
	if !s.Unseeded {
		return 0
	}
	return seconds(max(s.Founded, s.Missing.Until)-s.Steady) + 1
}

// Removals returns a call's, which must not be changed. It leaves out the endings that have been folded.
func (s *State) Removals(call string) []Removal { return slices.Clip(s.removals.byCall[call]) }

// LastEnding is when an operator last ended a call, in seconds, or 0.
func (s *State) LastEnding(call string) (at uint32) {
	for _, r := range s.removals.byCall[call] {
		if r.Party == "" {
			at = max(at, uint32(r.At))
		}
	}
	earlier, _ := s.removals.folded.latest(call, int64(at))
	return max(at, uint32(earlier))
}

// WholeRemovals counts the endings and the removals of parties that are kept whole, and are dated after the last revocation of a key.
func (s *State) WholeRemovals() (endings, named int) { return s.removals.endings, s.removals.named }

func (k *removals) count(r meet.Removal, revoked int64) {
	if r.At <= revoked {
		return
	} else if r.Party == "" {
		k.endings++
	} else {
		k.named++
	}
}

// recount is for when the keys have changed, or removals have been dropped.
func (s *State) recount() {
	s.removals.endings, s.removals.named = 0, 0
	revoked := s.keys.lastRevoked()
	for _, r := range s.removals.all {
		s.removals.count(r.Removal, revoked)
	}
}

// RemovalsAfter returns the next few, and where they end. A cursor of another history stands for the start.
func (s *State) RemovalsAfter(c meet.Cursor, most int) (page []meet.Removal, next meet.Cursor, more bool) {
	if c.Boot != uint64(s.Founded) {
		c = meet.Cursor{Boot: uint64(s.Founded)}
	}
	first, _ := slices.BinarySearchFunc(s.removals.all, c.Seq+1, func(n Removal, seq uint64) int { return cmp.Compare(n.Seq, seq) })
	rest := s.removals.all[first:]
	for _, n := range rest[:min(most, len(rest))] {
		page, c.Seq = append(page, n.Removal), n.Seq
	}
	return page, c, len(rest) > most
}

// Unready says what a roster that has just been founded still lacks, if anything.
func (s *State) Unready() error {
	if s.Unseeded {
		return ErrUnseeded
	} else if s.Unsettled() {
		return errors.New("the roster is new, and has yet to learn from the store and the other disks what it lacks")
	} else if !s.keysKnown() {
		return errors.New("the roster is new, and a majority have yet to say which backends' keys they have")
	}
	return nil
}
