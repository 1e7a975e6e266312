package send

import (
	"cmp"
	"math"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
)

const ( // see journal/sound-first.md
	// Under pauseUnder, the few frames that fit take the sound's place. The picture comes back from resumeFrom, where most of the floor fits.
	pauseUnder, resumeFrom = 158_000 / 8, 200_000 / 8
	// With no sound to make room for, a picture needs less.
	mutedUnder, mutedFrom = 95_000 / 8, 120_000 / 8
	// Slides need only slidesFrom. They make a path read thinner, so it has room for them until it has not shown that for thinFor.
	slidesFrom = 100_000 / 8
	// A path is paused once it has been thin for thinFor. That outlasts a radio's fades, in which the plan does better frame by frame.
	// For one that has never carried a picture newThinFor is enough, and shapedThinFor for one that has been paused as new before.
	thinFor, newThinFor, shapedThinFor = 10.0, 5.0, 0.3
	// A new path that has under clearlyThin of what a picture needs is paused as soon as a deep queue shows that.
	// That queue must outlast deepFor, and so one late packet, unless no sound could be in time behind it.
	clearlyThin, deepFor = 0.8, 0.12
	// It must also have hurt the sound within hurtMemory. Jitter alone can make a path read thin.
	hurtMemory = 1.0
	// A leg's queue shows in the packets that are sent lateBy after its fall.
	lateBy = 0.2
	// A path has carried a picture once that has stood for stands. One that was sooner thin again, at its last rate to within sameRate, is behind a bucket.
	stands, sameRate = 1.5, 1.4
	// A trial's rate grows by trialGrowth natural logs a second, and the first twice as fast, since a radio's will pass.
	// One that fails is followed by firstRest, and by twice as long each time, up to longestRest.
	// One that passes, for a picture that then does not stand, has not emptied the bucket. Later ones stay at their top rate, for times that grow likewise.
	trialGrowth, firstRest, longestRest = 0.3, 4.0, 16.0
	// A burst before a trial makes a queue of burstQueue, on a path that is as thin as it was.
	burstQueue = 0.09
	// A width follows the rates that are seen in widthMemory of queue.
	widthMemory = 0.6
	// After a trial, the picture starts at the floor, and may double in each doubling.
	doubling = 0.7
	// Sound has unknownRoom on a thin path that is yet to be measured, and leastRoom while a queue holds up the news of that.
	// While it is not hurt, its room grows by soundGrowth natural logs a second, and otherwise falls as fast.
	unknownRoom, leastRoom, soundGrowth = 75_000 / 8, 35_000 / 8, 0.2
)

// A reading is what the news says of a path.
type reading struct {
	// last, level and usual are the rates of its thinner leg: by the last news, lately, and over several seconds.
	last, level, usual forecast.Rate
	// heard is when the newest packet was sent that there is news of.
	heard forecast.Seconds
	// hurts says that a queue or a policer is in the sound's way, and queued that there is a shorter queue at least.
	// deep says that the queue is too long to be jitter.
	hurts, queued, deep bool
	// backlog says that the queue is so long that no sound is in time.
	backlog bool
	// jammed says that the way back holds up the news, and thinBack that it is too thin for a picture. Such a link is often thin both ways.
	jammed, thinBack bool
	// muted says that the thinner leg has no sound to carry, and shared that it carries others' too.
	muted, shared bool
	// While the path opens, overdue says that there should have been more news by now, and slowBack that all from the peer is late.
	overdue, slowBack bool
}

// needs returns the rate under which a picture is paused, and that from which it comes back.
func (r reading) needs() (under, from forecast.Rate) {
	if r.muted {
		return mutedUnder, mutedFrom
	}
	return pauseUnder, resumeFrom
}

func (r reading) thin() bool { return r.level < pauseUnder || r.thinBack }

// rate errs high, since a leg reads low while it drains.
func (r reading) rate() forecast.Rate { return min(max(r.level, r.usual), 1.5*r.level) }

// A stage is how far a path is from carrying a picture.
type stage uint8

const (
	// roomy paths carry one.
	roomy stage = iota
	// opening paths are new, and carry the floor within a window: see opening.go.
	opening
	// doubted paths were opening when their news stopped, which may wait in a queue that is ours too.
	doubted
	// thin paths carry only sound, and short trains that would show their return.
	thin
	// burst paths have been sent more at once than the smallest bucket holds, and no more than sound can wait behind. Only one that passes that is tried.
	burst
	// tried paths are padded up to the picture's rate, slowly enough to stop before the sound suffers. A shaper's bucket passes trains, but not that.
	tried
)

// A thinness follows whether a receiver's path has room for a picture beside the sound.
type thinness struct {
	// The stage began at since. A doubt lasts for wait at most, and thinness for that long at least.
	stage       stage
	since, wait forecast.Seconds
	// It was first followed at began, and last at at. It last passed a trial at triedAt, and had been sent enough to test it at testedAt.
	began, at, triedAt, testedAt forecast.Seconds
	// The path has read thin since thinSince, or does not if that is 0. It last did at thinAt, and last hurt the sound at hurtAt.
	thinSince, thinAt, hurtAt forecast.Seconds
	// Its queue was last not deep at shallowAt.
	shallowAt forecast.Seconds
	// It last had room for a picture with no sound at fitAt.
	fitAt forecast.Seconds
	// A trial rises to top, and stays there for hold. The last to pass rose to passed.
	top, passed forecast.Rate
	hold        forecast.Seconds
	// proven says that it has ever carried a picture, standing that it does now, and shaped that it may be behind a bucket.
	proven, standing, shaped bool
	// windowed says that it began within a window.
	windowed bool
	// shown is the rate at which it last drained a queue during a pause.
	shown forecast.Rate
	// width, unless it is 0, is the rate at which it has lately drained a queue. Behind a bucket nothing else shows that.
	width forecast.Rate
	// room is the rate that sound can count on during a pause.
	room forecast.Rate
	// It has leastRoom until drainsUntil, so that a backlog drains.
	drainsUntil forecast.Seconds
	// So it does while it is draining what its window put there.
	draining bool
	// It has room for slides until slidesUntil.
	slidesUntil forecast.Seconds
}

// paused reports that the path carries no picture, and tooThin that this is more than a doubt.
func (t *thinness) paused() bool  { return t.stage >= doubted }
func (t *thinness) tooThin() bool { return t.stage >= thin }

// opens reports that the path has yet to show whether it is thin.
func (t *thinness) opens() bool { return t.stage == opening || t.stage == doubted }

func (t *thinness) carriesSlides(now forecast.Seconds) bool {
	return t.tooThin() && now < t.slidesUntil
}

func (t *thinness) hurt(now forecast.Seconds) bool { return t.hurtAt > 0 && now-t.hurtAt < hurtMemory }

func (t *thinness) sound(now forecast.Seconds) plan.Sound {
	if now < t.drainsUntil || t.draining {
		return plan.SoundFor(leastRoom)
	}
	return plan.SoundFor(t.room)
}

// trial is the rate to pad a tried path up to.
func (t *thinness) trial(now forecast.Seconds) forecast.Rate {
	growth := trialGrowth
	if t.wait == 0 {
		growth *= 2
	}
	return min(t.room*math.Exp(growth*(now-t.since)), t.top)
}

// most is the bitrate that a picture is held to after a trial, or 0. The trains of the pause have made the path seem as wide as its bucket.
func (t *thinness) most(now forecast.Seconds) float64 {
	if t.stage == opening {
		return frame.MinKbps
	}
	if kbps := frame.MinKbps * math.Exp2((now-t.triedAt)/doubling); t.triedAt > 0 && kbps < frame.MaxKbps {
		return kbps
	}
	return 0
}

// open holds the picture back until the path is measured, or for as long as its news should take.
func (t *thinness) open(now, patience forecast.Seconds) {
	t.stage, t.since, t.wait, t.room, t.windowed = opening, now, patience, unknownRoom, true
}

func (t *thinness) follow(now forecast.Seconds, r reading) {
	r.thinBack = r.thinBack && !t.proven // a guess, which must not cost a picture that is known to fit
	if r.hurts {
		t.hurtAt = now
	}
	if !r.deep {
		t.shallowAt = now
	}
	r.deep = r.backlog || now-t.shallowAt > deepFor
	if t.draining && r.heard > t.testedAt && !r.queued {
		t.draining = false
	}
	if r.backlog && r.level < pauseUnder {
		t.drainsUntil = now + lateBy
	}
	// However late news is, it can show that only the way back is thin.
	if cleared := r.heard > t.thinSince+lateBy && !r.queued; r.level >= pauseUnder && (cleared || !r.jammed) {
		t.thinSince = 0
	}
	if r.thin() {
		t.thinSince, t.thinAt = cmp.Or(t.thinSince, now), now
	}
	if r.level >= mutedUnder && !r.thinBack {
		t.fitAt = now
	}
	_, t.top = r.needs()
	switch t.stage {
	case roomy:
		t.followRoomy(now, r)
	case opening, doubted:
		t.followOpening(now, r)
	case thin:
		t.followThin(now, r)
	case burst:
		t.followBurst(now, r)
	case tried:
		t.followTried(now, r)
	}
	if t.tooThin() && t.width > 0 {
		t.followWidth(now, r)
	}
	if t.tooThin() && t.room >= slidesFrom {
		t.slidesUntil = now + thinFor
	}
	t.at = now
}

// asBefore reports that the path carries just what it did when it last drained a queue.
func (t *thinness) asBefore(r reading) bool {
	return r.last < sameRate*t.shown && t.shown < sameRate*r.last
}

func (t *thinness) followRoomy(now forecast.Seconds, r reading) {
	if r.heard > max(t.since, t.began, t.thinAt)+stands {
		t.proven, t.standing, t.shaped, t.hold = true, true, false, 0
	}
	// A muted party's path still counts as thin, so that the picture gives way as soon as there is sound again.
	if r.muted && now-t.fitAt < newThinFor {
		return
	}
	if t.asBefore(r) && r.hurts && !t.standing {
		t.pause(now, r)
		t.shaped, t.room = true, t.shown
		return
	}
	patience := thinFor
	if t.shaped {
		patience = shapedThinFor
	} else if !t.proven {
		patience = newThinFor
	}
	if clearly := r.deep && r.level < clearlyThin*pauseUnder; clearly && t.windowed && !t.proven {
		patience = 0
	}
	if t.thinSince > 0 && now-t.thinSince > patience && t.hurt(now) {
		t.pause(now, r)
	}
}

func (t *thinness) followOpening(now forecast.Seconds, r reading) {
	under, _ := r.needs()
	under *= clearlyThin
	// A level comes down from its guess in steps, so a path whose last rate was thin is given time to show that.
	falling := r.queued && r.last < under
	tested := t.testedAt > 0 && r.heard >= t.testedAt && !falling
	patience := t.wait
	if r.slowBack {
		patience = newThinFor
	}
	late := now > t.since+patience && !r.hurts // with nothing in its way, so the path may only have late feedback
	switch {
	case r.level < under && r.deep:
		r.level = min(r.level, r.last)
		t.pause(now, r)
		t.draining = true
	case tested, late, r.heard > t.since+stands:
		t.stage, t.since, t.wait = roomy, now, 0
	case r.overdue:
		if t.stage = doubted; r.deep || r.slowBack && r.jammed {
			t.room = leastRoom
		}
	}
}

// longer returns the wait that follows one that was too short.
func longer(rest forecast.Seconds) forecast.Seconds { return min(max(2*rest, firstRest), longestRest) }

func (t *thinness) pause(now forecast.Seconds, r reading) {
	if misled := t.triedAt == t.since && t.passed >= t.top && !t.standing; misled {
		t.hold = longer(t.hold)
	}
	t.stage, t.since, t.wait, t.standing, t.shaped = thin, now, 0, false, t.shaped || !t.proven
	switch {
	case r.level < pauseUnder:
		if t.room = r.level; t.windowed && t.shaped {
			t.width = r.level
		}
	case t.proven: // thinner sound would put off the picture's return
		t.room = unknownRoom
	default:
		t.room = leastRoom
	}
}

func (t *thinness) followThin(now forecast.Seconds, r reading) {
	wide := r.level >= t.top && r.heard > t.since+t.wait
	bursts := t.windowed && t.shaped
	switch {
	case r.hurts && min(r.last, r.level) >= resumeFrom && !r.jammed: // a bucket would be down to its rate
		t.wait = 0
	case r.hurts && r.level < pauseUnder:
		t.room, t.shown = max(min(t.room*math.Exp(-soundGrowth*(now-t.at)), r.rate()), leastRoom), r.level
	case r.hurts:
	case bursts && (wide || t.outgrown(r)):
		t.stage, t.since = burst, now
	case wide && t.shaped:
		t.stage, t.since, t.room = tried, now, max(t.room, unknownRoom)
	case wide:
		t.stage, t.since = roomy, now
	case !t.shaped || r.level < resumeFrom:
		t.room = max(t.room, min(t.room*math.Exp(soundGrowth*(now-t.at)), r.level, r.usual, pauseUnder))
	}
}

// outgrown reports that the path reads much wider than it was measured, and that sound could do with the room.
func (t *thinness) outgrown(r reading) bool {
	thinned := t.width > 0 && plan.SoundFor(t.width).Kbps < plan.FullSoundKbps
	return thinned && r.level > sameRate*t.width && r.heard > t.since+t.wait
}

// followWidth learns from a short queue, and gives sound that room. Behind a long one so little is sent that the rate reads low.
func (t *thinness) followWidth(now forecast.Seconds, r reading) {
	if draining := t.draining || now < t.drainsUntil; r.queued && r.last < pauseUnder && !draining {
		t.width *= math.Pow(r.last/t.width, min((now-t.at)/widthMemory, 1))
	}
	if t.stage != tried {
		t.room = max(t.width, leastRoom)
	}
}

// burstBytes is a full packet, which any bucket holds, and what the path drains in burstQueue.
func (t *thinness) burstBytes() float64 { return 1500 + burstQueue*t.room }

func (t *thinness) followBurst(now forecast.Seconds, r reading) {
	switch under, _ := r.needs(); {
	case r.queued && r.last < under:
		t.stage, t.since, t.wait = thin, now, min(longer(t.wait), longestRest/2) // it costs less than a trial
		if r.shared {                                                            // but little room is left to drain it, and the others send theirs
			t.wait = longestRest
		}
	case r.heard > t.since+plan.Interval:
		t.stage, t.since, t.room = tried, now, max(t.room, unknownRoom)
	}
}

func (t *thinness) followTried(now forecast.Seconds, r reading) {
	switch under, _ := r.needs(); {
	case r.queued && r.last < under, r.jammed && r.thinBack:
		const overshoot = 1.5 // by the time that its news has come
		t.room = min(t.trial(now)/overshoot, max(r.last, t.shown))
		if t.windowed && r.queued {
			t.width = max(t.width, t.room)
		}
		t.stage, t.since, t.wait = thin, now, longer(t.wait)
	case r.heard > t.since+t.hold && t.trial(r.heard-t.hold) == t.top && !r.queued:
		t.stage, t.since, t.triedAt, t.passed, t.width = roomy, now, now, t.top, 0
	}
}
