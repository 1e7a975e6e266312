package verdict

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/audit/diary"
)

// The limits that the README promises.
const (
	deadline = 400 * time.Millisecond
	failover = 1500 * time.Millisecond
)

// freeze is the gap that a viewer notices. Longer ones are counted.
const freeze = 200 * time.Millisecond

// A run is one joining of one party.
type run struct {
	party         string
	lines         []diary.Line
	joined, ended time.Duration // it ended by hanging up, or by dying
	captured      map[string]int
	report        *diary.Line // nil if it died
	// before is the party's earlier run, if it died and came back.
	before *run
}

func (r *run) overlaps(other *run) bool {
	return r != nil && r.joined < other.ended && other.joined < r.ended
}

// An encoding names one payload of one party.
type encoding struct {
	kind         string
	frame, layer int
	sum          string
}

func readRun(path string, captures map[string]map[encoding]diary.Line) (*run, error) {
	lines, err := diary.Read[diary.Line](path)
	if err != nil || len(lines) == 0 {
		return nil, fmt.Errorf("%s is empty or unreadable: %v", path, err)
	}
	return newRun(lines, captures), nil
}

func newRun(lines []diary.Line, captures map[string]map[encoding]diary.Line) *run {
	r := &run{party: lines[0].Who, joined: lines[0].T, ended: lines[0].T, lines: lines, captured: map[string]int{}}
	if captures[r.party] == nil {
		captures[r.party] = map[encoding]diary.Line{}
	}
	for i, l := range lines {
		switch l.Ev {
		case "capture", "tick":
			l.Began = r.joined // names the run
			captures[r.party][encoding{l.Kind, l.Frame, l.Layer, l.Sum}] = l
			r.captured[l.Kind], r.ended = l.Frame+1, max(r.ended, l.T)
		case "report":
			r.report = &lines[i]
		}
	}
	return r
}

func (v *Verdict) checkCall(call string, paths []string, s *store) error {
	var runs []*run
	captures := map[string]map[encoding]diary.Line{}
	for _, path := range paths {
		r, err := readRun(path, captures)
		if err != nil {
			return err
		}
		runs = append(runs, r)
		v.Counts["frames captured"] += r.captured["video"] + r.captured["audio"]
	}
	slices.SortFunc(runs, func(a, b *run) int { return cmp.Compare(a.joined, b.joined) })
	latest := map[string]*run{}
	for _, r := range runs {
		r.before, latest[r.party] = latest[r.party], r
	}
	v.Counts["calls"]++
	for _, to := range runs {
		v.checkFrames(call, to, captures)
		v.checkOneVerdict(call, to)
		v.checkWritten(call, to, runs)
		v.checkConfirmed(call, to, runs)
		for _, from := range runs {
			if from.party != to.party && from.overlaps(to) {
				v.checkFlow(call, from, to, captures[from.party])
				v.checkLedgers(call, from, to)
				v.checkMessages(call, from, to)
			}
		}
		s.checkPartysReport(v, call, to)
	}
	s.checkAccounts(v, call, runs)
	s.checkStays(v, call, runs)
	return nil
}

// checkFrames holds all that one receiver was handed to the promises of order, once, deadline and real.
func (v *Verdict) checkFrames(call string, to *run, captures map[string]map[encoding]diary.Line) {
	type stream struct{ from, kind string }
	last, decoded := map[stream]int{}, map[string]map[[2]int]bool{}
	type stay struct {
		number int
		run    time.Duration
	}
	stays := map[string]stay{}
	for _, l := range to.lines {
		if l.Ev != "play" && l.Ev != "decode" {
			continue
		}
		name := fmt.Sprintf("%s %s>%s %s %d", call, l.Who, to.party, l.Kind, l.Frame)
		c, real := captures[l.Who][encoding{l.Kind, l.Frame, l.Layer, l.Sum}]
		if v.hold("real", real && c.Key == l.Key && c.Ref == l.Ref, "%s is not what was captured", name); !real {
			continue
		}
		if was, is := stays[l.Who], (stay{l.Stay, c.Began}); was != is {
			// Numbers may start again only in a later stay, and a stay may end only if the sender did come back.
			v.hold("order, once", was.run == 0 || is.number > was.number && is.run > was.run, "%s is of stay %v, after %v", name, is, was)
			stays[l.Who], decoded[l.Who] = is, map[[2]int]bool{}
			delete(last, stream{l.Who, "video"})
			delete(last, stream{l.Who, "audio"})
		}
		if l.Kind == "video" {
			v.hold("real", l.Key || decoded[l.Who][[2]int{l.Layer, l.Ref}], "%s came without its reference %d", name, l.Ref)
			decoded[l.Who][[2]int{l.Layer, l.Frame}] = true
		}
		if l.Ev == "decode" {
			continue
		}
		v.Counts["frames played"]++
		before, any := last[stream{l.Who, l.Kind}]
		v.hold("order, once", !any || l.Frame > before, "%s played after %d", name, before)
		last[stream{l.Who, l.Kind}] = l.Frame
		v.checkDeadline(name, c.T, l)
	}
}

// checkDeadline takes the hand-over to be at the SDK's stamp, but no earlier than Read was called.
// A process may be stopped between that instant and its next instruction, so the age on return is only counted.
func (v *Verdict) checkDeadline(name string, captured time.Duration, l diary.Line) {
	age := max(l.Stamped, l.Began) - captured
	v.hold("deadline", age <= deadline, "%s was handed over at %v", name, age)
	v.measure("age at hand-over", age)
	if l.T-captured > deadline {
		v.measure("age when Read had returned, where over the deadline", l.T-captured)
	}
}

// checkFlow allows no gap in video, or in the sound of a party that has none, of more than the failover limit, from whatever cause, unless one of the two
// parties was itself harmed. It also times the first fresh frame after each fault of the relay in use. Time in which every relay is dead does not count.
func (v *Verdict) checkFlow(call string, from, to *run, captures map[encoding]diary.Line) {
	begin, end := max(from.joined, to.joined), min(from.ended, to.ended)
	name := fmt.Sprintf("%s %s>%s", call, from.party, to.party)
	kind := "video"
	if from.captured[kind] == 0 {
		if kind = "audio"; !slices.ContainsFunc(from.lines, func(l diary.Line) bool { return l.Ev == "capture" }) {
			return
		}
	}
	plays := slices.DeleteFunc(slices.Clone(to.lines), func(l diary.Line) bool {
		return l.Ev != "play" || l.Kind != kind || l.Who != from.party || l.T < begin || l.T > end
	})
	excused := func(a, b time.Duration) bool { return v.harmed(from.party, a, b) || v.harmed(to.party, a, b) }
	// A failover that was refused a seat is broken all the same, and counted apart.
	promise := func(name string, a, b time.Duration) string {
		refused := func(l diary.Line) bool { return l.T >= a && l.T <= b && strings.HasPrefix(l.What, "event.Refused") }
		if slices.ContainsFunc(from.lines, refused) || slices.ContainsFunc(to.lines, refused) {
			return name + ", while refused a seat"
		}
		return name
	}
	if len(plays) == 0 {
		v.hold("resumes", end-begin < resume || excused(end-resume, end), "%s never played in %v", name, end-begin)
		return
	}
	v.measure("set-up to first picture", plays[0].T-begin)
	v.hold("resumes", plays[0].T-begin < resume || excused(plays[0].T-resume, plays[0].T), "%s first played after %v", name, plays[0].T-begin)
	for i, l := range plays {
		next := end
		if i+1 < len(plays) {
			next = plays[i+1].T
		}
		if next-l.T > freeze && !excused(l.T, next) {
			v.measure("freeze, with neither party harmed", next-l.T)
		}
		switch gap := next - l.T; {
		case gap <= failover+v.pathless(l.T, next):
		case excused(l.T, next):
			v.hold("resumes", gap < resume || excused(next-resume, next), "%s stood still from %v for %v", name, l.T, gap)
		default:
			v.hold(promise("failover", l.T, next), false, "%s on %s stood still from %v for %v (longest stall of the machine: %v)", name, l.What, l.T, gap, v.stalled(l.T, next))
		}
	}
	for _, f := range v.stage {
		if f.Ev != "fault" || f.What == "step clock" {
			continue
		}
		failover := failover + v.pathless(f.T, f.T+failover)
		i := slices.IndexFunc(plays, func(l diary.Line) bool { return l.T > f.Began })
		if i < 1 || plays[i-1].What != "relay:"+f.Who || f.T+failover > end || excused(f.Began, f.T+failover) {
			continue
		}
		resumed, gap := end, time.Duration(0)
		for ; i < len(plays) && plays[i-1].T < f.T+failover; i++ {
			l := plays[i]
			if gap = max(gap, l.T-plays[i-1].T); captures[encoding{l.Kind, l.Frame, l.Layer, l.Sum}].T > f.T {
				resumed = min(resumed, l.T)
			}
		}
		v.measure("longest gap of a stream whose relay was hit", gap)
		if f.T+failover+time.Second < end {
			v.Counts["failovers"]++
			v.hold(promise("failover, strictly", f.T, f.T+failover), steadyBy(plays, f.T, f.T+failover), "%s did not play steadily within 1.5 s of the %s of %s at %v (longest stall of the machine: %v)",
				name, f.What, f.Who, f.T, v.stalled(f.T, f.T+failover+time.Second))
		}
		v.hold(promise("failover", f.T, f.T+failover), resumed-f.T <= failover, "%s had no fresh frame for 1.5 s after the %s of %s at %v (longest stall of the machine: %v)",
			name, f.What, f.Who, f.T, v.stalled(f.T, f.T+failover))
	}
}

// steadyBy reports whether a second of play with no freeze begins in a span.
func steadyBy(plays []diary.Line, from, by time.Duration) bool {
	var since, last time.Duration
	for _, l := range plays {
		if l.T <= from {
			continue
		}
		if l.T-last > freeze {
			since = l.T
		}
		if last = l.T; last-since >= time.Second {
			return since <= by
		}
	}
	return false
}

// checkWritten wants every message that a run was given to be one that somebody wrote.
func (v *Verdict) checkWritten(call string, to *run, runs []*run) {
	written := map[string]bool{}
	for _, r := range runs {
		for _, l := range r.lines {
			if l.Ev == "write" {
				written[l.Sum] = true
			}
		}
	}
	for _, l := range to.lines {
		if l.Ev == "message" {
			v.hold("messages", written[l.Sum], "%s/%s was given a message from %s that nobody wrote", call, to.party, l.Who)
		}
	}
}

// checkMessages wants what one run wrote to reach another once, in order and with none left out in between.
func (v *Verdict) checkMessages(call string, from, to *run) {
	written, last := map[string]int{}, -1
	for _, l := range from.lines {
		if l.Ev == "write" {
			written[l.Sum] = l.Frame
		}
	}
	for _, l := range to.lines {
		if n, ours := written[l.Sum]; l.Ev == "message" && ours {
			v.Counts["messages"]++
			v.hold("messages", l.Who == from.party && (last < 0 || n == last+1), "%s %s>%s: message %d came from %s after %d", call, from.party, to.party, n, l.Who, last)
			last = n
		}
	}
	for _, l := range from.lines {
		owed := l.Ev == "write" && l.T > max(from.joined, to.joined)+resume && l.T < min(from.ended, to.ended)-resume
		if owed && l.Frame > last && !v.harmed(from.party, l.T, l.T+resume) && !v.harmed(to.party, l.T, l.T+resume) {
			v.hold("messages", false, "%s %s>%s: message %d and those after it never came", call, from.party, to.party, l.Frame)
			break
		}
	}
}

// resume is the audit's own limit for a call to start, or to pick up after a party was away. The documents give no figure.
const resume = 5 * time.Second
