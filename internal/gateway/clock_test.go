package gateway

import (
	"testing"
	"time"

	"github.com/pion/rtcp"

	"github.com/harborline/harborline"
)

func senderReport(sent time.Time, stamp uint32) *rtcp.SenderReport {
	return &rtcp.SenderReport{NTPTime: uint64(sent.Unix()+2208988800)<<32 | uint64(sent.Nanosecond())<<32/1e9, RTPTime: stamp}
}

func TestAFrameIsDatedOnlyByItsToolsReports(t *testing.T) {
	const ms = time.Millisecond
	date := time.Date(2040, 1, 1, 0, 0, 0, 0, time.UTC) // after NTP's seconds have wrapped
	// A report says that the timestamps read stamp at sent, by the tool's date. It came at came, when our date had stepped by step.
	type report struct{ stamp, sent, came, step time.Duration }
	for name, c := range map[string]struct {
		reports     []report
		stamp, came time.Duration
		age         time.Duration
		doubt       string
	}{
		"in time":                        {reports: []report{{}}, stamp: 900 * ms, came: 1000 * ms, age: 100 * ms},
		"no report":                      {doubt: unreported},
		"a tool that is always behind":   {reports: []report{{}}, stamp: 5000 * ms, came: 6000 * ms, doubt: tooOld},
		"held up from the first packet":  {reports: []report{{came: 2000 * ms}}, came: 2000 * ms, doubt: tooOld},
		"held up later":                  {reports: []report{{}, {1000 * ms, 1000 * ms, 3000 * ms, 0}}, stamp: 1000 * ms, came: 3000 * ms, doubt: tooOld},
		"a report that was sent late":    {reports: []report{{}, {1000 * ms, 1090 * ms, 1090 * ms, 0}}, stamp: 1000 * ms, came: 1300 * ms, age: 299 * ms},
		"timestamps that paused":         {reports: []report{{}, {1000 * ms, 9000 * ms, 9000 * ms, 0}}, stamp: 1000 * ms, came: 9050 * ms, age: 50 * ms},
		"timestamps that jumped":         {reports: []report{{}}, stamp: time.Minute, came: 1000 * ms, doubt: unreported},
		"another machine's date":         {reports: []report{{sent: time.Minute}}, doubt: unreported},
		"a step that the tool ignores":   {reports: []report{{}, {time.Hour, time.Hour, time.Hour, time.Minute}}, stamp: time.Hour, came: time.Hour + 50*ms, age: 50 * ms},
		"a step back that the tool sees": {reports: []report{{}, {time.Hour, time.Hour - time.Minute, time.Hour, -time.Minute}}, stamp: time.Hour, came: time.Hour + 50*ms, age: 50 * ms},
	} {
		clock, ticks := captureClock{rate: 90000}, func(d time.Duration) uint32 { return uint32(d*90/ms) - 1000 }
		for _, r := range c.reports {
			clock.report(r.came, date.Add(r.came+r.step), senderReport(date.Add(r.sent), ticks(r.stamp)))
		}
		if age, doubt := clock.age(c.came, ticks(c.stamp)); doubt != c.doubt || age < c.age || age > c.age+2*ms {
			t.Errorf("%s: got %v and %q, want %v and %q", name, age, doubt, c.age, c.doubt)
		}
	}
}

// A habit is how a tool sends 20 s of sound. Each function is of the moment of capture.
type habit struct {
	browser bool
	// sent is when a frame goes, stamp its timestamp, and reported the timestamp that a report then calls "now".
	sent, stamp, reported func(time.Duration) time.Duration
}

// play has a report follow every tenth frame. It counts the frames that pass as younger than they are, and those of the last 10 s that do not pass.
func (h habit) play() (flattered, refused int) {
	const frame = 20 * time.Millisecond
	clock, date := captureClock{rate: 48000, lead: frame, slips: h.browser}, time.Now()
	ticks := func(d time.Duration) uint32 { return uint32(d * 48 / time.Millisecond) }
	for captured := time.Duration(0); captured < 20*time.Second; captured += frame {
		now := h.sent(captured)
		age, doubt := clock.admit(now, ticks(h.stamp(captured)))
		if doubt == "" && (age < now-captured || age > harborline.Deadline) {
			flattered++
		}
		if doubt != "" && captured >= 10*time.Second {
			refused++
		}
		if captured%(10*frame) == 0 {
			clock.report(now, date.Add(now), senderReport(date.Add(now), ticks(h.reported(captured))))
		}
	}
	return flattered, refused
}

func same(d time.Duration) time.Duration { return d }

// from adds by to every moment from start on.
func from(start, by time.Duration) func(time.Duration) time.Duration {
	return func(d time.Duration) time.Duration {
		if d >= start {
			d += by
		}
		return d
	}
}

// Many tools, such as those built on pion, report the timestamp that they last sent as if it had just been captured.
func TestABacklogIsNotFreshThoughItsToolsReportsSaySo(t *testing.T) {
	const s = time.Second
	burst := func(d time.Duration) time.Duration { // it sleeps from 2 s to 5, and catches up at ten times the pace
		if d < 2*s {
			return d
		}
		return max(d, 5*s+(d-2*s)/10)
	}
	slow := func(d time.Duration) time.Duration { return d - d/2000 }
	for name, c := range map[string]struct {
		habit
		refused int
	}{
		"a burst":                      {habit{false, burst, same, same}, 0},
		"a browser's burst":            {habit{true, burst, same, same}, 0},
		"a queue that stays":           {habit{false, from(2*s, 3*s), same, same}, 500},
		"a browser that lost samples":  {habit{true, same, from(2*s, -s), from(2*s, -s)}, 0},
		"a slow sound card":            {habit{false, same, slow, slow}, 0},
		"timestamps that jump":         {habit{false, same, from(2*s, time.Hour), from(2*s, time.Hour)}, 0},
		"timestamps that start again":  {habit{false, same, from(5*s, -5*s), from(5*s, -5*s)}, 0},
		"timestamps that step back":    {habit{false, same, from(5*s, -s/2), from(5*s, -s/2)}, 0},
		"reports that are behind":      {habit{false, same, same, from(0, -s)}, 0},
		"reports that are wrong first": {habit{false, same, same, func(d time.Duration) time.Duration { return max(d, 3*s) }}, 0},
	} {
		if flattered, refused := c.play(); flattered > 0 || refused != c.refused {
			t.Errorf("%s: %d frames passed as younger than they were, and %d were refused, want %d", name, flattered, refused, c.refused)
		}
	}
}

// FFmpeg begins with half a second of frames at once. Its first report calls the oldest of them fresh, and its next comes 5 s later.
func TestAToolThatOvertakesItsFirstReportIsPlayedBeforeItsNext(t *testing.T) {
	const frame, burst = 20 * time.Millisecond, 500 * time.Millisecond
	clock, date := captureClock{rate: 48000, lead: frame}, time.Now()
	clock.report(0, date, senderReport(date, 0))
	for captured := time.Duration(0); captured < 5*time.Second; captured += frame {
		now := max(captured-burst, captured/10)
		_, doubt := clock.admit(now, uint32(captured*48/time.Millisecond))
		if backlog := captured < burst; backlog && doubt == "" || now > burst && doubt != "" {
			t.Fatalf("at %v, the frame of %v got %q", now, captured, doubt)
		}
	}
}

// It is 3 s behind from its third second on, and reports otherwise.
func TestAStepBackInItsTimestampsDoesNotMakeAToolsBacklogFresh(t *testing.T) {
	const s = time.Second
	once := func(d time.Duration) time.Duration { // as when one packet comes out of order
		if d == 5*s+s/10 {
			return d - s/4
		}
		return d
	}
	often := func(d time.Duration) time.Duration {
		if d > 3*s && d%(s/2) == s/10 {
			return d - s/4
		}
		return d
	}
	for name, stamp := range map[string]func(time.Duration) time.Duration{"for good": from(5*s, -s/2), "to the start": from(5*s, -5*s), "for one packet": once, "for many": often} {
		reported := stamp
		if name == "for many" { // the order of its packets does not change a tool's reports
			reported = same
		}
		if _, refused := (habit{false, same, stamp, reported}).play(); refused > 0 {
			t.Errorf("%s: %d frames of a tool that is in time were refused", name, refused)
		}
		if flattered, _ := (habit{false, from(2*s, 3*s), stamp, stamp}).play(); flattered > 0 {
			t.Errorf("%s: %d frames that were 3 s old passed as fresh", name, flattered)
		}
	}
}

func TestSmallStepsBackInItsTimestampsDoNotGetAToolRefused(t *testing.T) {
	const step = -210 * time.Millisecond
	twice := func(d time.Duration) time.Duration {
		return from(5*time.Second, step)(d) + from(7*time.Second, step)(d) - d
	}
	if _, refused := (habit{false, same, twice, twice}).play(); refused > 0 {
		t.Errorf("%d frames that were in time were refused", refused)
	}
}

func TestNoNumberOfStepsBackGetsAToolRefused(t *testing.T) {
	const ms = time.Millisecond
	for _, step := range []time.Duration{25 * ms, 60 * ms, 150 * ms, 210 * ms, 500 * ms, 990 * ms, 1100 * ms, time.Hour} {
		stamp := func(d time.Duration) time.Duration { return d - min(d, 9*time.Second)/(300*ms)*step }
		if flattered, refused := (habit{false, same, stamp, stamp}).play(); flattered > 0 || refused > 0 {
			t.Errorf("after 30 steps of %v, %d frames passed as younger than they were, and %d were refused", step, flattered, refused)
		}
	}
}

// Each tool is 3 s behind from its third second on, and reports otherwise.
func TestNoBreakInItsTimestampsMakesAToolsBacklogFresh(t *testing.T) {
	const s = time.Second
	disordered := func(by time.Duration, stamp func(time.Duration) time.Duration) func(time.Duration) time.Duration {
		return func(d time.Duration) time.Duration {
			if d > 5*s && d%(s/5) == s/10 {
				return stamp(d) - by
			}
			return stamp(d)
		}
	}
	for name, stamp := range map[string]func(time.Duration) time.Duration{
		"a jump":                          from(5*s, time.Hour),
		"a restart, and then disorder":    disordered(s/4, from(4*s, -time.Hour)),
		"packets a little out of order":   disordered(s/10, same),
		"packets a long way out of order": disordered(2*s, same),
	} {
		if flattered, _ := (habit{false, from(2*s, 3*s), stamp, stamp}).play(); flattered > 0 {
			t.Errorf("%s: %d frames that were 3 s old passed as fresh", name, flattered)
		}
		if _, refused := (habit{false, same, stamp, stamp}).play(); refused > 50 { // so many are out of order
			t.Errorf("%s: %d frames of a tool that is in time were refused", name, refused)
		}
	}
}

// It captured for 3 s while it connected, and reports what it then sends as fresh.
func TestABacklogThatAToolBeginsWithIsNotPlayed(t *testing.T) {
	for _, pace := range []float64{1.5, 2, 10, 1000} {
		sent := func(d time.Duration) time.Duration { return max(d, 3*time.Second+time.Duration(float64(d)/pace)) }
		if flattered, refused := (habit{false, sent, same, same}).play(); flattered > 0 || refused > 0 {
			t.Errorf("at %v times the pace, %d frames passed as younger than they were, and %d were refused once it had caught up", pace, flattered, refused)
		}
	}
}

// The tool stalls for a second, starts its timestamps again, and catches up at ten times the pace.
func TestABacklogThatBeginsAsTimestampsStartAgainIsNotPlayed(t *testing.T) {
	const s = time.Second
	sent := func(d time.Duration) time.Duration {
		if d < 5*s {
			return d
		}
		return max(d, 6*s+(d-5*s)/10)
	}
	if flattered, refused := (habit{false, sent, from(5*s, -5*s), from(5*s, -5*s)}).play(); flattered > 0 || refused > 0 {
		t.Errorf("%d frames passed as younger than they were, and %d were refused once it had caught up", flattered, refused)
	}
}

func TestABacklogThatAToolWorksOffSlowlyIsNotPlayed(t *testing.T) {
	for _, pace := range []float64{1.15, 1.2, 1.3} {
		sent := func(d time.Duration) time.Duration { return max(d, time.Second+time.Duration(float64(d)/pace)) }
		if flattered, refused := (habit{false, sent, same, same}).play(); flattered > 0 || refused > 0 {
			t.Errorf("at %v times the pace, %d frames passed as younger than they were, and %d were refused once it had caught up", pace, flattered, refused)
		}
	}
}

// An encoder that only just keeps up began a second behind. It cannot be found out before it has gained more than jitter could.
func TestABacklogThatAToolCreepsOutOfIsFoundOut(t *testing.T) {
	for pace, most := range map[float64]int{1.04: 300, 1.06: 150, 1.1: 80} {
		sent := func(d time.Duration) time.Duration {
			return max(d, time.Second+time.Duration(float64(d)/pace)) + d/(20*time.Millisecond)%7*3*time.Millisecond
		}
		if flattered, _ := (habit{false, sent, same, same}).play(); flattered > most {
			t.Errorf("at %v times the pace, %d frames passed as younger than they were, want at most %d", pace, flattered, most)
		}
	}
	fast := func(d time.Duration) time.Duration { return d + d/60 }
	if _, refused := (habit{false, same, fast, fast}).play(); refused > 0 {
		t.Errorf("%d frames were refused of a tool whose timestamps run a little fast", refused)
	}
}
