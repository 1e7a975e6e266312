package recorder

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline"
)

const (
	// A sender declares a pause once it has had nothing to send for a second. So a longGap is otherwise a loss, whatever the
	// verdicts on it say. A pause within a gap of under seenGap may fall between two looks.
	longGap, seenGap = time.Second, 1500 * time.Millisecond
	// resumesWithin is how far the end of a pause may seem to be from the capture of the frame that ended it.
	resumesWithin = 100 * time.Millisecond
	// verdictWithin is how long after a frame the verdicts on those before it may still be heard.
	verdictWithin = 2 * time.Second
	// mostSpans are listed for one source. The last then takes in all that follow.
	mostSpans = 200
)

type span struct{ from, until time.Time }

// A run is the frames of a stay from one number until another. A frame that was captured at some time showed them to be missing.
type run struct {
	stay        int
	from, until uint32
	at          time.Time
	lasted      time.Duration
}

// losses holds one picture or sound in the file against the time for which it was on.
type losses struct {
	// All before since is in the file, among the spans, or was off. Before covered, it is one of the first two.
	since, covered time.Time
	// listed is when it was last in the attendance, or zero once it has gone from that.
	listed time.Time
	// changed is when it last went on or off.
	changed time.Time
	off     bool
	// onAt is its source's, as last seen.
	onAt  time.Duration
	spans []span
	// lacks is the spans' length, and wasOn the part of it that began while the source was on.
	lacks, wasOn time.Duration

	// last has the newest frame in the file. A short gap waits for the verdicts on which of it was skipped, and the rest adds to frames.
	last          run
	gaps, skipped []run
	frames        int
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// pass moves on to a time, up to which the file has nothing more.
func (l *losses) pass(until time.Time) {
	if gap := until.Sub(l.since); gap >= longGap {
		l.lack(span{l.since, until})
		if l.covered = until; !l.off {
			l.wasOn += gap
		}
	}
	l.since = later(l.since, until)
}

func (l *losses) lack(s span) {
	l.lacks += s.until.Sub(s.from)
	l.spans = append(l.spans, s)
	slices.SortFunc(l.spans, func(a, b span) int { return a.from.Compare(b.from) })
	if len(l.spans) > mostSpans {
		l.spans[mostSpans-1].until, l.spans = l.spans[mostSpans].until, l.spans[:mostSpans]
	}
}

// told takes the word of a sender that was last heard at some time: the source has been on, or off, since it changed.
// Word that waited while the recorder was held up says nothing of the time until it woke.
func (l *losses) told(on bool, changed, heard, woke time.Time) {
	switch {
	case on && l.off:
		l.wentOn(changed)
	case on:
	case l.off:
		l.pass(heard) // it may have been on while its sender was not heard
	default:
		l.pass(changed)
		l.off = true
		l.pass(woke)
		l.since = later(l.since, heard)
	}
	l.off, l.changed = !on, changed
}

// wentOn takes word, which may have come late, that the source went on at some time. It may have gone off again since.
func (l *losses) wentOn(at time.Time) {
	if at.Before(l.since) {
		l.since, l.off = later(at, l.covered), false
	}
}

// end is for a source that has gone from the call, by some time.
func (l *losses) end(by time.Time) {
	if !l.listed.IsZero() {
		l.pass(by)
	}
	l.listed = time.Time{}
}

// keep notes a frame that is in the file.
func (l *losses) keep(f harborline.Frame) {
	captured := f.At.Add(-f.Age)
	if unbroken := f.Stay == l.last.stay && captured.Sub(l.last.at) < seenGap; !unbroken {
		l.pass(captured)
	} else if lasted := captured.Sub(l.last.at); f.Number > l.last.until || lasted >= longGap {
		l.gaps = append(l.gaps, run{f.Stay, min(l.last.until, f.Number), f.Number, captured, lasted})
	}
	l.last = run{f.Stay, f.Number, f.Number + 1, captured, 0}
	l.since, l.covered = later(l.since, captured), later(l.covered, captured)
}

// skip notes a tick at which nothing was sent.
func (l *losses) skip(stay int, number uint32) {
	if n := len(l.skipped) - 1; n >= 0 && l.skipped[n].stay == stay && l.skipped[n].until == number {
		l.skipped[n].until++
	} else {
		l.skipped = append(l.skipped, run{stay: stay, from: number, until: number + 1})
	}
}

// settle counts the short gaps that ended before a time.
func (l *losses) settle(before time.Time) {
	for i, gap := range l.gaps {
		if paused := !l.off && l.changed.Sub(gap.at).Abs() < resumesWithin; paused {
			l.gaps[i].lasted = 0
		}
	}
	for ; len(l.gaps) > 0 && l.gaps[0].at.Before(before); l.gaps = l.gaps[1:] {
		gap := l.gaps[0]
		if gap.lasted >= longGap {
			l.lack(span{gap.at.Add(-gap.lasted), gap.at})
			continue
		}
		l.frames += int(gap.until - gap.from)
		for _, s := range l.skipped {
			if from, until := max(gap.from, s.from), min(gap.until, s.until); s.stay == gap.stay && from < until {
				l.frames -= int(until - from)
			}
		}
	}
	const mostRuns = int((verdictWithin + seenGap) / soundTick)
	l.skipped = slices.Delete(l.skipped, 0, max(len(l.skipped)-mostRuns, 0))
}

// describe says what is lacking, and where in a file that begins at zero. It is empty if nothing is.
func (l *losses) describe(kind harborline.Kind, zero time.Time) string {
	var parts, places []string
	for _, s := range l.spans {
		places = append(places, s.in(zero))
	}
	if len(places) > 0 {
		parts = append(parts, fmt.Sprintf("up to %.1fs (%s)", l.lacks.Seconds(), strings.Join(places, ", ")))
	}
	if l.frames > 0 && kind == harborline.Audio {
		parts = append(parts, fmt.Sprintf("about %v in short gaps", time.Duration(l.frames)*soundTick))
	} else if l.frames > 0 {
		parts = append(parts, fmt.Sprintf("about %d of the pictures in short gaps", l.frames))
	}
	return strings.Join(parts, " and ")
}

// in gives the whole seconds around a span, as a player shows them.
func (s span) in(zero time.Time) string {
	shown := func(t time.Time) string {
		seconds := int(max(t.Sub(zero), 0).Seconds())
		return fmt.Sprintf("%d:%02d:%02d", seconds/3600, seconds/60%60, seconds%60)
	}
	return shown(s.from) + " to " + shown(s.until.Add(time.Second-1))
}
