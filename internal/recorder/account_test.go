package recorder

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/receive"
)

// A room is a call of microphones, as a recorder sees it, in virtual time.
type room struct {
	*account
	now     time.Time
	talkers []*talker
	stays   map[string]int
	// kept counts frames by title, until the recording has ended for some reason.
	kept  map[string]int
	ended string
	files *reels
	// casts has, for each file, the stays of which it has any frame.
	casts [][]string
	// claim is the "since" of those who join, or 0.
	claim int64
}

type talker struct {
	endpoint.Attendee
	dialled, heard, changed, toldChanged time.Time
	// cut loses all that it sends, and skips has it send no frames though it is not muted.
	muted, toldMuted, cut, skips bool
	kind                         harborline.Kind
	// closed is when it closed a screen, if it has told of one.
	closed time.Time
	// opened is when it opened that, if it has said.
	opened time.Duration
}

func (r *room) join(party string) *talker {
	r.leave(party)
	t := &talker{Attendee: endpoint.Attendee{Party: party, Stay: r.stays[party], Visit: r.claim}, dialled: r.now, heard: r.now, changed: r.now}
	r.talkers, r.stays[party] = append(r.talkers, t), t.Stay+1
	return t
}

func (r *room) leave(parties ...string) {
	r.talkers = slices.DeleteFunc(r.talkers, func(t *talker) bool { return slices.Contains(parties, t.Party) })
}

func (r *room) hangUp(t *talker, ago time.Duration) {
	t.HungUp, t.cut, t.heard = true, true, r.now.Add(-ago)
}

func (r *room) film(party string) *talker {
	t := r.join(party)
	t.kind = harborline.Video
	r.run(1)
	return t
}

func (r *room) mute(t *talker, muted bool) { t.muted, t.changed = muted, r.now }

func (r *room) attend() {
	var all []endpoint.Attendee
	for _, t := range r.talkers {
		t.Stayed, t.Silent, t.Sources = r.now.Sub(t.dialled), r.now.Sub(t.heard), []receive.Source{{Kind: t.kind, On: !t.toldMuted, For: r.now.Sub(t.toldChanged)}}
		if !t.closed.IsZero() {
			t.Sources = append(t.Sources, receive.Source{Kind: harborline.Video, Track: "screen", For: r.now.Sub(t.closed), OnAt: t.opened})
		}
		all = append(all, t.Attendee)
	}
	r.files.look(r.now, all)
}

func (r *room) run(seconds float64) {
	for i := 0; i < int(50*seconds) && r.ended == ""; i++ {
		r.now = r.now.Add(soundTick)
		for _, t := range r.talkers {
			if !t.cut && !t.Unmet {
				t.heard, t.toldMuted, t.toldChanged = r.now, t.muted, t.changed
				r.hear(t)
			}
		}
		if r.now.Sub(began)%(10*soundTick) == 0 {
			r.attend()
			r.ended = r.over(r.now, 10*time.Minute)
		}
	}
}

func (r *room) hear(t *talker) {
	f := harborline.Frame{From: t.Party, Kind: t.kind, Stay: t.Stay, Number: uint32(r.now.Sub(t.dialled) / soundTick), At: r.now}
	if !r.expects(f) {
		r.attend()
	}
	if t.muted || t.skips {
		r.note(harborline.Lost{From: f.From, Kind: t.kind, Stay: f.Stay, Frame: f.Number, Why: "skipped"})
	} else if who := r.title(f); who != "" {
		r.kept[who]++
		r.keep(f)
		r.cast(fmt.Sprint(f.From, strings.Repeat("'", f.Stay)))
	}
}

func (r *room) cast(stay string) {
	for len(r.casts) < len(r.files.all) {
		r.casts = append(r.casts, nil)
	}
	if last := &r.casts[len(r.casts)-1]; !slices.Contains(*last, stay) {
		*last = append(*last, stay)
		slices.Sort(*last)
	}
}

func emptyRoom() *room {
	r := &room{account: newAccount(began), now: began, stays: map[string]int{}, kept: map[string]int{}}
	r.files = &reels{books: r.account}
	r.files.add()
	return r
}

// newRoom has had so many of one visit talk for ten seconds, and returns the first of them too.
func newRoom(parties ...string) (*room, *talker) {
	r := emptyRoom()
	r.claim, r.visit.since = began.Unix(), began.Unix()
	for _, party := range parties {
		r.join(party)
	}
	r.run(10)
	return r, r.talkers[0]
}

func TestARecordingStatesWhatItLacks(t *testing.T) {
	const twelve = "ann's microphone lacks up to 12.0s (0:00:10 to 0:00:2"
	cut := func(r *room, ann *talker, seconds float64) { ann.cut = true; r.run(seconds); ann.cut = false }
	for name, c := range map[string]struct {
		play          func(r *room, ann *talker)
		lost, omitted string
	}{
		"a mute": {play: func(r *room, ann *talker) { r.mute(ann, true); r.run(30); r.mute(ann, false); r.run(5) }},
		"two mutes": {play: func(r *room, ann *talker) {
			for range 2 {
				r.mute(ann, true)
				r.run(1.2)
				r.mute(ann, false)
				r.run(0.6)
			}
		}},
		"a pause between words":    {play: func(r *room, ann *talker) { ann.skips = true; r.run(0.4); ann.skips = false; r.run(5) }},
		"a hang-up and a return":   {play: func(r *room, _ *talker) { r.leave("ann"); r.run(30); r.join("ann"); r.run(5) }},
		"a few frames":             {func(r *room, ann *talker) { cut(r, ann, 0.2); r.run(1) }, "ann's microphone lacks about 200ms in short gaps", ""},
		"a second that is skipped": {func(r *room, ann *talker) { ann.skips = true; r.run(1.2); ann.skips = false; r.run(1) }, "ann's microphone lacks up to 1.2s", ""},
		"a few pictures":           {func(r *room, ann *talker) { r.mute(ann, true); cut(r, r.film("cat"), 0.3); r.run(1) }, "cat's camera lacks about 15 of the pictures in short gaps", ""},
		"a camera that is off": {play: func(r *room, _ *talker) {
			cat := r.film("cat")
			r.mute(cat, true)
			r.run(9)
			r.mute(cat, false)
			r.run(1)
		}},
		"a screen during a cut": {func(r *room, ann *talker) {
			cut(r, ann, 12)
			r.run(1)
			ann.closed = r.now.Add(-2 * time.Second)
			r.run(1)
		}, twelve, "ann: screen"},
		"a screen that is told of late, with no outage": {func(r *room, ann *talker) {
			ann.opened, ann.closed = 6*time.Second, r.now.Add(-time.Second)
			r.run(1)
		}, "ann's screen lacks up to 3.0s (0:00:06 to 0:00:09)", "ann: screen"},
		"over a second, and then a mute": {func(r *room, ann *talker) {
			ann.skips = true
			r.run(1.3)
			ann.skips = false
			r.run(0.4)
			r.mute(ann, true)
			r.run(5)
		}, "ann's microphone lacks up to 1.3s", ""},
		"just over a second": {func(r *room, ann *talker) { cut(r, ann, 1.04); r.run(1) }, "ann's microphone lacks up to 1.1s", ""},
		"a pause, and old word of a mute": {func(r *room, ann *talker) {
			r.mute(ann, true)
			r.now = r.now.Add(12 * time.Second)
			r.run(1)
		}, twelve, ""},
		"a pause and a hang-up":  {func(r *room, _ *talker) { r.now = r.now.Add(12 * time.Second); r.leave("ann"); r.run(1) }, twelve, ""},
		"a cut that ends":        {func(r *room, ann *talker) { cut(r, ann, 12); r.run(5) }, twelve, ""},
		"a cut until the end":    {func(r *room, ann *talker) { cut(r, ann, 12) }, twelve, ""},
		"a cut and a mute":       {func(r *room, ann *talker) { cut(r, ann, 12); r.mute(ann, true); cut(r, ann, 5); r.run(5) }, twelve, ""},
		"a cut within a mute":    {func(r *room, ann *talker) { r.mute(ann, true); r.run(0.2); cut(r, ann, 12); r.run(5) }, twelve, ""},
		"a cut and a redial":     {func(r *room, ann *talker) { cut(r, ann, 12); r.join("ann"); r.run(5) }, twelve, ""},
		"a cut and a hang-up":    {func(r *room, ann *talker) { cut(r, ann, 11.8); r.leave("ann"); r.run(5) }, twelve, ""},
		"a track with no frames": {func(r *room, _ *talker) { r.join("cat").skips = true; r.run(5) }, "cat's microphone lacks up to 5.0s", "cat: microphone"},
		"a party that is unmet":  {func(r *room, _ *talker) { r.join("cat").Unmet = true; r.run(9) }, "cat was in the call, but was not recorded (0:00:10 to 0:00:19)", "cat"},
		"a party that is met late": {func(r *room, _ *talker) {
			cat := r.join("cat")
			cat.Unmet = true
			r.run(9)
			cat.Unmet = false
			r.run(5)
		}, "cat's microphone lacks up to 9.0s", ""},
		"a party whose clock is known only after it is met": {func(r *room, _ *talker) {
			cat := r.join("cat")
			cat.Undated, cat.cut = true, true
			r.run(0.4)
			cat.Undated, cat.cut, cat.dialled = false, false, r.now.Add(-9*time.Second)
			r.run(5)
		}, "cat's microphone lacks up to 9.0s", ""},
		"an expired token": {func(r *room, _ *talker) { r.note(harborline.Apart{}) }, "", "those whom an expired token kept from the recorder"},
	} {
		r, ann := newRoom("ann", "bob")
		c.play(r, ann)
		got := r.close(began)
		if (len(got.Lost) == 0) != (c.lost == "") || !strings.HasPrefix(strings.Join(got.Lost, ""), c.lost) || strings.Join(got.Omitted, ",") != c.omitted {
			t.Errorf("%s: it lacks %q and omits %q, want %q and %q", name, got.Lost, got.Omitted, c.lost, c.omitted)
		}
	}
}

// She may have shown a screen, and the recorder is never told of it.
func TestARecordingStatesWhenItCannotKnowAPartysTracks(t *testing.T) {
	for name, end := range map[string]func(*room, *talker){
		"the end":   func(*room, *talker) {},
		"a redial":  func(r *room, _ *talker) { r.join("ann"); r.run(5) },
		"a hang-up": func(r *room, ann *talker) { r.hangUp(ann, time.Second); r.run(5) },
		"a return":  func(r *room, ann *talker) { ann.cut = false; r.run(5) },
	} {
		r, ann := newRoom("ann", "bob")
		ann.cut = true
		r.run(11.4)
		end(r, ann)
		if lost, want := r.close(began).Lost, "any other track of ann's lacks up to 11"; len(lost) != 2 || !strings.HasPrefix(lost[1], want) || !strings.HasSuffix(lost[1], "(0:00:10 to 0:00:22)") {
			t.Errorf("a cut until %s: it lacks %q", name, lost)
		}
	}
}

func TestATrackThatIsToldOfLateIsDueFromWhenItMayHaveBegun(t *testing.T) {
	at := func(seconds time.Duration) time.Time { return began.Add(seconds * time.Second) }
	for name, c := range map[string]struct {
		outage        span
		changed, want time.Time
	}{
		"after an outage, with no date": {span{at(40), at(58)}, began, at(40)},
		"long after one":                {span{at(10), at(20)}, began, at(60)},
		"with its date":                 {span{}, at(58), at(58)},
	} {
		p := person{heard: at(60), heardBefore: at(60), outage: c.outage}
		if got := p.unseenSince(true, c.changed); !got.Equal(c.want) {
			t.Errorf("%s: it is due from %v", name, got.Sub(began))
		}
	}
}

func TestAPartyThatCrashedBeforeTheRecorderCameIsNotMissing(t *testing.T) {
	for name, c := range map[string]struct {
		// These have what the others say of it, and in Stayed when it dialled.
		first, then endpoint.Attendee
		missing     bool
	}{
		"nobody hears it":           {endpoint.Attendee{Unheard: true}, endpoint.Attendee{Unheard: true}, false},
		"it dials again":            {endpoint.Attendee{Unheard: true}, endpoint.Attendee{Unheard: true, Stayed: 19 * time.Second}, true},
		"the others do not say":     {missing: true},
		"somebody comes to hear it": {endpoint.Attendee{Unheard: true}, endpoint.Attendee{Heard: true}, true},
		"its only hearer goes":      {endpoint.Attendee{Heard: true}, endpoint.Attendee{Unheard: true}, true},
	} {
		r, _ := newRoom("ann")
		cat := r.join("cat")
		for _, word := range []endpoint.Attendee{c.first, c.then} {
			cat.Unmet, cat.dialled, cat.Heard, cat.Unheard = true, began.Add(word.Stayed), word.Heard, word.Unheard
			r.run(9)
		}
		if got := r.close(began); (len(got.Omitted) > 0) != c.missing || len(got.Lost) != 1 {
			t.Errorf("%s: it lacks %q, and omits %q", name, got.Lost, got.Omitted)
		}
	}
}

func TestAPartyThatOnlyTheReportKnowsOfIsMissing(t *testing.T) {
	r, _ := newRoom("ann")
	got := r.close(began)
	got.Complete(harborline.Report{Party: "r", Ledgers: []harborline.Ledger{{From: "ann", To: "r", Captured: 500}, {From: "bob", To: "r", Unheard: 500}, {From: "cat", To: "r"}}})
	if !slices.Equal(got.Omitted, []string{"bob"}) {
		t.Errorf("it omits %q", got.Omitted)
	}
	got.Complete(harborline.Report{Party: "r", Ledgers: []harborline.Ledger{{From: "ann", To: "r", Captured: 500, Played: 500}, {From: "ann", To: "r", Meeting: 1, Captured: 500}}})
	if !slices.Contains(got.Omitted, "ann") {
		t.Errorf("with a second stay of hers, it omits %q", got.Omitted)
	}
}

func TestEachStayIsRecordedUnderItsOwnName(t *testing.T) {
	r, _ := newRoom("nurse")
	r.visit.since = began.Unix()
	for _, name := range []string{"Dr Bob", "Dr Carol"} {
		doctor := r.join("doctor")
		doctor.Name, doctor.Visit = name, began.Unix()
		if r.run(1); r.kept[name+" (doctor)"] != 50 {
			t.Errorf("it has %v", r.kept)
		}
	}
}
