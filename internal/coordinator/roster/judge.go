package roster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A party in a call seldom speaks to the coordinators. So before one loses its place, the leader calls the roll: it has the
// call notified, and counts silence from then on. Another party's or a relay's word can keep a member in, and can never put one out.

const (
	// RollTime is how uncertain a peer's word is.
	RollTime = time.Second
	// AskFor is how long a Join that waits is judged for. Its registrar proposes it again sooner, while the party asks.
	AskFor = 2500 * time.Millisecond
	// crashedAfter is two check-ins.
	crashedAfter = 2 * meet.CheckInEvery
	// lookEvery is how often all the calls are searched for such parties, and mostSuspects bounds the rolls that are called for them at once.
	lookEvery, mostSuspects = 30 * time.Second, 512
	// staleAfter is the most that a testimony may have taken to come. An older one would pass for news, so it is sent again.
	staleAfter = 2 * time.Second
	// mostAskers wait for one call.
	mostAskers = 8
	// excludeAfter lets the members answer a roll, and the log learn from that which of them know of extra places.
	excludeAfter = 3 * RollTime
	// decideAgain is how long a verdict has to be applied, before the facts are looked at afresh.
	decideAgain = time.Second
)

// A life is what the leader has heard of a member.
type life struct {
	// spoke is when it last did, and seen when a peer last heard it.
	spoke, seen time.Duration
	// joined is when it did, if that was in this term. quiet is when the relays last agreed that it has long been silent.
	joined, quiet  time.Duration
	shown, leaving bool
}

// An asker waits for a place. With no Join, it is the leader's own suspicion.
type asker struct {
	*Join
	// It has asked without a break from since to asked.
	since, asked, decided time.Duration
	// quiet are the lanes that the relays last agreed on, since the roll had run for a while.
	quiet wire.Mask
}

type lifeKey struct {
	call string
	stay Stay
}

// A Judge is the leader's memory, for one term.
type Judge struct {
	// LastSign, if set, returns when a relay last brought a sign of life from a stay that does not check in, or 0.
	LastSign func(call string, stay Stay) time.Duration

	state *State
	// began is when the term did, after so many sweeps.
	began  time.Duration
	sweeps uint64
	// heard and taken are for the next entry.
	heard                map[string]uint8
	taken                map[string][]uint64
	through              []time.Duration
	files                []*Listed
	relays               []uint32
	releases             []int
	census               int
	complete, wantsExtra bool
	lives                map[lifeKey]*life
	rolls                map[string][]*asker
	// suspects are the calls that are yet to have a roll called for a party that may have crashed.
	suspects                       []string
	looked, swept, keyed, released time.Duration
}

// NewJudge is for a leader that has applied every earlier entry.
func NewJudge(now time.Duration, s *State, coordinators int) *Judge {
	return &Judge{
		state: s, began: now, sweeps: s.Sweeps, heard: map[string]uint8{}, taken: map[string][]uint64{},
		looked: now, swept: now, through: slices.Repeat([]time.Duration{now}, coordinators),
		files: make([]*Listed, coordinators), relays: make([]uint32, coordinators),
		releases: slices.Repeat([]int{s.oldest}, coordinators),
		lives:    map[lifeKey]*life{}, rolls: map[string][]*asker{},
	}
}

// Hear takes any coordinator's testimony, this one's too.
func (j *Judge) Hear(now time.Duration, t Testimony) Receipt {
	j.census, j.complete = max(j.census, t.Census), j.complete || t.Complete
	r := Receipt{Epoch: j.began, Now: now, Census: j.census, Complete: j.complete}
	if t.From < 0 || t.From >= len(j.through) {
		return r
	}
	j.releases[t.From], j.wantsExtra = t.Release, j.wantsExtra || t.WantsExtra
	if j.files[t.From], j.relays[t.From] = t.Files, t.Relays; t.Epoch != j.began || now-t.Through > staleAfter {
		return r
	}
	j.through[t.From], r.Count = max(j.through[t.From], min(t.Through, now)), t.Count
	for _, w := range t.Words {
		c := j.state.Call(w.Call)
		m := c.Member(w.Stay)
		if m == nil {
			continue
		} else if w.Age < SweepEvery && uint64(c.Heard[m.Slot]) < j.state.Sweeps {
			j.heard[w.Call] |= 1 << m.Slot
		}
		if w.Shown && c.Offered[m.Slot] && !slices.Contains(j.taken[w.Call], m.Number) {
			j.taken[w.Call] = append(j.taken[w.Call], m.Number)
		}
		l, at := j.lifeOf(w.Call, w.Stay), now-max(w.Age, 0)
		if l.shown, l.leaving = l.shown || w.Shown, l.leaving || w.Leaving; w.Own {
			l.spoke = max(l.spoke, at)
		} else {
			l.seen = max(l.seen, at)
		}
	}
	return r
}

func (j *Judge) lifeOf(call string, stay Stay) *life {
	key := lifeKey{call, stay}
	if j.lives[key] == nil {
		j.lives[key] = new(life)
	}
	return j.lives[key]
}

// HearsAll reports whether some relays are those that every coordinator hears. Otherwise one that the leader takes for dead may carry a call.
func (j *Judge) HearsAll(now time.Duration, relays uint32) bool {
	for id, theirs := range j.relays {
		if theirs != 0 && theirs != relays && j.through[id] > now-outAfter {
			return false
		}
	}
	return true
}

// Quiet takes the relays' word that they have heard nothing from some of a call's slots for meet.QuietAfter.
func (j *Judge) Quiet(now time.Duration, call string, lanes wire.Mask) {
	for _, a := range j.rolls[call] {
		if now >= a.since+RollTime {
			a.quiet = lanes
		}
	}
	for m := range j.state.Call(call).Members() {
		if lanes&m.Slot.Lanes() != 0 {
			j.lifeOf(call, m.Stay()).quiet = now
		}
	}
}

// Note takes what an entry has changed.
func (j *Judge) Note(now time.Duration, change Change) {
	if change.Left != (Stay{}) {
		delete(j.lives, lifeKey{change.Call, change.Left})
	} else if change.Joined != (Stay{}) {
		j.lifeOf(change.Call, change.Joined).joined = now
	}
	if change.Waits == nil {
		return
	}
	askers := j.rolls[change.Call]
	i := slices.IndexFunc(askers, func(a *asker) bool { return a.Join != nil && a.Stay() == change.Waits.Stay() })
	if i >= 0 {
		askers[i].Join, askers[i].asked = change.Waits, now
		return
	}
	if len(askers) >= mostAskers { // no token crowds out a newer one
		oldest := slices.MinFunc(askers, func(a, b *asker) int { return cmp.Compare(a.issued(), b.issued()) })
		askers = slices.DeleteFunc(askers, func(a *asker) bool { return a == oldest })
	}
	j.rolls[change.Call] = append(askers, &asker{Join: change.Waits, since: now, asked: now})
}

func (a *asker) issued() int64 {
	if a.Join == nil {
		return 0
	}
	return a.Badge.Issued
}

// Rolls lists the calls whose parties must be notified.
func (j *Judge) Rolls() []string { return slices.Sorted(maps.Keys(j.rolls)) }

// Uncalled says that one of those could not be. Nobody is silent who has not been asked, so its roll begins again.
func (j *Judge) Uncalled(now time.Duration, call string) {
	for _, a := range j.rolls[call] {
		a.since = now
	}
}

// known is the time up to which silence is: the oldest word of any coordinator that is not out.
func (j *Judge) known(now time.Duration) time.Duration {
	known := now
	for _, at := range j.through {
		if at > now-outAfter {
			known = min(known, at)
		}
	}
	return known
}

// Decide returns what to propose, in order. Each must be committed in this term or not at all, and never be tried again.
// Call it every TellEvery, with the earliest that the date may be.
func (j *Judge) Decide(now, earliest time.Duration) (verdicts []Entry) {
	if now >= j.swept+SweepEvery {
		j.swept = now
		verdicts = append(verdicts, Entry{Sweep: j.sweep(earliest)})
	}
	verdicts = append(verdicts, j.judgeRelease(now)...)
	if len(j.heard)+len(j.taken) > 0 {
		verdicts = append(verdicts, Entry{Heard: j.heard, Taken: j.taken})
		j.heard, j.taken = map[string]uint8{}, map[string][]uint64{}
	}
	verdicts = append(verdicts, j.judgeKeys(now)...)
	j.suspect(now)
	for _, call := range j.Rolls() {
		j.rolls[call] = slices.DeleteFunc(j.rolls[call], func(a *asker) bool { return j.over(now, call, a) })
		for _, a := range j.rolls[call] {
			if a.decided != 0 && now < a.decided+decideAgain {
				continue
			}
			if entries := j.judge(now, call, a); entries != nil {
				a.decided, verdicts = now, append(verdicts, entries...)
			}
		}
		if len(j.rolls[call]) == 0 {
			delete(j.rolls, call)
		}
	}
	return verdicts
}

func (j *Judge) sweep(earliest time.Duration) *Sweep {
	s := &Sweep{Number: j.state.Sweeps, Earliest: earliest, Release: slices.Min(j.releases)}
	if s.Release > 0 {
		s.Forget = j.state.surplus(seconds(earliest))
	}
	return s
}

func (j *Judge) judgeKeys(now time.Duration) []Entry {
	var files []Listed
	for id, f := range j.files {
		if f != nil && j.through[id] > now-outAfter {
			files = append(files, *f)
		}
	}
	if len(files) <= len(j.files)/2 || j.keyed != 0 && now < j.keyed+decideAgain/4 {
		return nil
	}
	was := j.state.keys
	if l := agree(was.Listed, files, len(j.files)); !l.equal(was.Listed) || !j.state.keysKnown() {
		j.keyed = now
		return []Entry{{Keys: &l}}
	}
	return nil
}

// crashed reports whether nothing has been heard of a member for two check-ins.
func (j *Judge) crashed(now time.Duration, call string, m *Member) bool {
	l := cmp.Or(j.lives[lifeKey{call, m.Stay()}], new(life))
	silent := j.sweeps - min(uint64(j.state.Call(call).Heard[m.Slot])+1, j.sweeps) // whole sweeps, under earlier leaders
	if now-max(l.spoke, l.seen, l.joined, j.began-time.Duration(silent)*SweepEvery) < crashedAfter {
		return false
	} else if j.LastSign == nil {
		return true
	}
	sign := j.LastSign(call, m.Stay())
	if sign == 0 || now-sign >= crashedAfter {
		return true
	}
	j.lifeOf(call, m.Stay()).seen = sign
	return false
}

// suspect calls the roll where a party may have crashed.
func (j *Judge) suspect(now time.Duration) {
	if now >= j.looked+lookEvery && len(j.suspects) == 0 {
		j.looked = now
		for name, c := range j.state.Calls() {
			// Sweeps are never quicker than SweepEvery, so they rule out nearly all with no search.
			unheard := func(m *Member) bool { return j.state.Sweeps >= uint64(c.Heard[m.Slot])+doubtSweeps }
			if c.Find(func(m *Member) bool { return unheard(m) && j.crashed(now, name, m) }) != nil {
				j.suspects = append(j.suspects, name)
			}
		}
		slices.Sort(j.suspects)
	}
	for ; len(j.suspects) > 0 && len(j.rolls) < mostSuspects; j.suspects = j.suspects[1:] {
		if call := j.suspects[0]; j.rolls[call] == nil {
			j.rolls[call] = []*asker{{since: now}}
		}
	}
}

// over reports whether an asker needs no verdict.
func (j *Judge) over(now time.Duration, call string, a *asker) bool {
	c := j.state.Call(call)
	if a.Join == nil {
		return c.Find(func(m *Member) bool { return j.crashed(now, call, m) }) == nil
	}
	end, _ := j.state.Ended(call, a.Stay())
	return now > a.asked+AskFor || end.Final || c.Member(a.Stay()) != nil
}

// judge returns an asker's verdict, or nil if it must wait.
func (j *Judge) judge(now time.Duration, call string, a *asker) (verdict []Entry) {
	c := j.state.Call(call)
	if a.Join == nil {
		for m := range c.Members() {
			if j.crashed(now, call, m) && j.gone(now, call, a, m) {
				verdict = append(verdict, j.timeOut(call, m, Timeout))
			}
		}
		return verdict
	}
	join := *a.Join
	join.Returns = j.state.NextReturns(a.Join) // its number may have been used while it waited
	admit := Entry{Join: &join}
	if j.state.Doubts(call) {
		if !j.counted(now, call, a) {
			return nil
		}
		return []Entry{{Counted: call}, admit}
	}
	c = c.afterTakeover(a.Join)
	if _, free := c.slotFor(a.Join); free {
		return []Entry{admit}
	}
	rivals, lost, refusal := c.rivals(a.Join), Timeout, Full
	enough := len(rivals) // of them who are present, to turn it down
	if namesake := c.Named(a.Badge.Party); namesake != nil {
		rivals, lost, refusal, enough = []*Member{namesake}, Replaced, InUse, 1
	} else if excluders, why := c.excluders(a.Join); excluders != nil {
		if now < a.since+excludeAfter {
			return nil
		}
		rivals, refusal, enough = excluders, why, 1
	}
	present := 0
	for _, m := range rivals {
		if j.present(now, call, a, m) {
			present++
		} else if j.gone(now, call, a, m) {
			return []Entry{j.timeOut(call, m, lost), admit}
		}
	}
	if present < enough {
		return nil
	}
	return []Entry{{Leave: &Leave{Call: call, Stay: a.Stay(), Why: refusal}}}
}

// counted reports whether all who are in a call have had time to show their places, or every slot is accounted for.
func (j *Judge) counted(now time.Duration, call string, a *asker) bool {
	if j.known(now)-a.since >= meet.FreeAfter {
		return true
	}
	for slot, m := range j.state.Call(call).Slots {
		answered := m.Present() && j.lifeOf(call, m.Stay()).spoke > a.since
		if !answered && a.quiet&wire.Slot(slot).Lanes() == 0 {
			return false
		}
	}
	return true
}

func (j *Judge) timeOut(call string, m *Member, why Reason) Entry {
	l := &Leave{Call: call, Stay: m.Stay(), Why: why, Version: m.Version}
	if life := j.lifeOf(call, m.Stay()); !life.shown {
		l.Claim = Unclaimed
	} else if life.leaving && why == Timeout { // it need not have been silent, and has only been slow to settle
		l.Why = HungUp
	}
	return Entry{Leave: l}
}

// answered reports whether a member has spoken since the roll began. An expired token's own word does not keep out a good one.
func (a *asker) answered(now time.Duration, m *Member, l *life) bool {
	if a.Join != nil && !m.GoodFor(a.Badge, seconds(now)) && a.Badge.GoodFor(m.Badge, seconds(now)) {
		return false
	}
	return l.spoke > a.since
}

// present reports whether a member has answered, or been heard by another, since the roll began.
func (j *Judge) present(now time.Duration, call string, a *asker, m *Member) bool {
	l := j.lifeOf(call, m.Stay())
	return !l.leaving && (a.answered(now, m, l) || l.seen > a.since+RollTime)
}

// gone reports whether a member has been silent for long enough. One that has hung up is waited for no longer than that.
func (j *Judge) gone(now time.Duration, call string, a *asker, m *Member) bool {
	l, known := j.lifeOf(call, m.Stay()), j.known(now)
	from := max(a.since, l.joined)
	if l.leaving {
		return known-from >= meet.FreeAfter
	}
	if min(l.quiet, known) >= from+RollTime && now-l.joined >= meet.QuietAfter { // relays overlook a party that has only just come
		from = now - meet.QuietAfter
	}
	if l.spoke <= a.since || a.answered(now, m, l) {
		from = max(from, l.spoke)
	}
	return known-max(from, l.seen) >= meet.FreeAfter
}
