package roster

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A party that sends no picture has an extra place, and no other has one. A party of an earlier release cannot be
// told of such a place, so the two are never in one call: whichever asks later is turned down.

// extraRelease is the first that has extra places.
const extraRelease = 2

// ErrNoExtraYet is why a party that sends no picture waits, while some coordinator could not apply its Join.
var ErrNoExtraYet = errors.New("places for parties with no picture open once every coordinator has been upgraded, and has been heard since")

// TakesExtra reports whether every coordinator can apply what concerns a call's extra places, and a takeover. Until then none of it changes the state.
func (s *State) TakesExtra(call string) bool {
	slots := s.calls[call].Slots
	return s.oldest >= extraRelease || slices.ContainsFunc(slots[wire.MainPlaces:], func(m *Member) bool { return m != nil })
}

// judgeRelease opens the extra places, once they are wanted and every coordinator has them.
func (j *Judge) judgeRelease(now time.Duration) []Entry {
	oldest := slices.Min(j.releases)
	if opens := j.state.oldest < extraRelease && oldest >= extraRelease; !opens || !j.wantsExtra || now < j.released+decideAgain {
		return nil
	}
	j.released = now
	return []Entry{{Release: oldest}}
}

// firstSlot is that of the kind which a Join is for. A stay keeps to the kind that it first had.
func (j *Join) firstSlot() wire.Slot {
	if j.Shown != nil {
		return j.Shown.Slot.FirstOfKind()
	} else if j.NoPicture {
		return wire.MainPlaces
	}
	return 0
}

// rivals returns the members whose slots a Join could have.
func (c Call) rivals(j *Join) []*Member {
	return slices.DeleteFunc(slices.Collect(c.Members()), func(m *Member) bool { return m.Slot.FirstOfKind() != j.firstSlot() })
}

// excluders returns the members who cannot be in one call with a Join's party, and what that is told if they stay.
func (c Call) excluders(j *Join) (all []*Member, why Reason) {
	extra := j.firstSlot().Extra()
	for m := range c.Members() {
		if tooOld, unknown := extra && !m.KnowsExtra, m.Slot.Extra() && !j.KnowsExtra; tooOld || unknown {
			all = append(all, m)
		}
	}
	if extra {
		return all, OlderParty
	}
	return all, Outdated
}

// learn takes the Join of a member, which may have been seated before that could be kept.
func (s *State) learn(j *Join, m *Member) {
	if c := s.calls[j.Call]; j.KnowsExtra && !m.KnowsExtra && s.TakesExtra(j.Call) {
		knowing := *m
		knowing.KnowsExtra = true
		c.Slots[m.Slot] = &knowing
		s.calls[j.Call] = c
		s.changes = append(s.changes, Change{Call: j.Call})
	}
}

// needsExtra reports whether an earlier release would apply an entry differently, for want of extra places or of takeovers.
func (e Entry) needsExtra() bool {
	if e.Leave != nil {
		return e.Leave.Why == OlderParty || e.Leave.Why == Outdated
	}
	return e.Join != nil && (e.Join.firstSlot().Extra() || e.Join.TakesOver)
}
