package recorder

import (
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
	// files are those before this one.
	files []Result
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
	t := &talker{Attendee: endpoint.Attendee{Party: party, Stay: r.stays[party]}, dialled: r.now, heard: r.now, changed: r.now}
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
	r.look(r.now, all)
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
			if r.ended = r.over(r.now, 10*time.Minute); r.ended == "" && r.doubts() {
				r.files = append(r.files, r.close(began))
			}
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
	}
}

// newRoom has had so many talk for ten seconds, and returns the first of them too.
func newRoom(parties ...string) (*room, *talker) {
	r := &room{account: newAccount(began), now: began, stays: map[string]int{}, kept: map[string]int{}}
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
			r.now = r.now.Add(11800 * time.Millisecond)
			r.run(1)
		}, twelve, ""},
		"a pause and a hang-up":  {func(r *room, _ *talker) { r.now = r.now.Add(11800 * time.Millisecond); r.leave("ann"); r.run(1) }, twelve, ""},
		"a cut that ends":        {func(r *room, ann *talker) { cut(r, ann, 12); r.run(5) }, twelve, ""},
		"a cut until the end":    {func(r *room, ann *talker) { cut(r, ann, 12) }, twelve, ""},
		"a cut and a mute":       {func(r *room, ann *talker) { cut(r, ann, 12); r.mute(ann, true); cut(r, ann, 5); r.run(5) }, twelve, ""},
		"a cut within a mute":    {func(r *room, ann *talker) { r.mute(ann, true); r.run(0.2); cut(r, ann, 11.8); r.run(5) }, twelve, ""},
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
		"a newcomer during a cut": {func(r *room, ann *talker) {
			r.leave("bob")
			r.mute(ann, true)
			cut(r, ann, 2)
			r.leave("ann")
			r.join("cat")
			r.run(3)
		}, "ann's", "cat"},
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

func TestARecordingEndsWithItsVisit(t *testing.T) {
	crash := func(r *room, seconds float64) {
		for _, t := range r.talkers {
			t.cut = true
		}
		r.run(seconds)
	}
	for name, c := range map[string]struct {
		parties string
		play    func(*room)
		// ended begins the reason, if it ends. Nothing after the first ten seconds is then recorded.
		ended string
	}{
		"all hang up, and one comes back":        {"ann bob", func(r *room) { r.leave("ann", "bob"); r.run(0.4); r.join("ann") }, "everybody"},
		"a second recorder stays":                {"ann bob", func(r *room) { r.join("other").Recorder = true; r.leave("ann", "bob") }, "everybody"},
		"one leaves, and another comes":          {"ann", func(r *room) { r.leave("ann"); r.run(2); r.join("bob") }, "everybody"},
		"one leaves, and another takes her name": {"ann", func(r *room) { r.leave("ann"); r.run(2); r.join("ann").Name = "Dr Carol" }, "everybody"},
		"all crash":                              {"ann bob", func(r *room) { crash(r, 1) }, "nobody"},
		"all crash, and others come":             {"ann bob", func(r *room) { crash(r, 2); r.join("cat") }, "those"},
		"all crash, and one comes much later":    {"ann bob", func(r *room) { crash(r, 120); r.join("ann") }, "those"},
		"all crash, and one dials again":         {"ann bob", func(r *room) { crash(r, 20); r.join("ann") }, ""},
		"one waits alone, and reloads":           {"ann", func(r *room) { r.leave("ann"); r.run(10); r.join("ann") }, ""},
		"all hang up during a cut": {"ann bob", func(r *room) {
			crash(r, 3)
			r.hangUp(r.talkers[0], time.Second)
			r.hangUp(r.talkers[1], time.Second)
			r.run(10)
			r.join("ann")
		}, "everybody"},
		"one is relieved during a cut": {"ann", func(r *room) {
			crash(r, 1)
			bob := r.join("bob")
			crash(r, 5)
			r.hangUp(r.talkers[0], time.Second)
			bob.cut = false
		}, ""},
		"each dials again in turn, during a cut": {"ann bob", func(r *room) {
			crash(r, 3)
			r.hangUp(r.talkers[0], 0)
			r.run(1)
			ann := r.join("ann")
			ann.Unmet = true
			r.run(2)
			r.hangUp(r.talkers[0], 0)
			r.run(5)
			ann.Unmet = false
		}, ""},
		"all hang up, beside one that had crashed": {"ann bob", func(r *room) {
			cat := r.join("cat")
			cat.Unmet, cat.dialled = true, began
			r.leave("ann", "bob")
		}, "everybody"},
		"each is relieved":                        {"ann", func(r *room) { r.join("bob"); r.run(1); r.leave("ann") }, ""},
		"after a cut, a latecomer is heard first": {"ann", func(r *room) { crash(r, 120); r.join("bob"); r.run(2); r.talkers[0].cut = false }, ""},
	} {
		r, _ := newRoom(strings.Fields(c.parties)...)
		clear(r.kept)
		c.play(r)
		r.run(700)
		if word, _, _ := strings.Cut(r.ended, " "); word != c.ended || (len(r.kept) > 0) != (c.ended == "") {
			t.Errorf("%s: it went on to record %v, and ended with %q", name, r.kept, r.ended)
		}
	}
}

func TestTokensSayWhereOneVisitEndsAndTheNextBegins(t *testing.T) {
	for name, c := range map[string]struct {
		parties, leaves, comes string
		// since is in the token of who comes at 20 s. The others' say 0, and one of them leaves at 10 s.
		since time.Duration
		ends  bool
	}{
		"a token of the second of the leave":    {"ann bob", "bob", "cat", 9500 * time.Millisecond, true},
		"the nurse stays for the next doctor":   {"ann bob", "bob", "cat", 15 * time.Second, true},
		"the same two begin another visit":      {"ann bob", "bob", "bob", 15 * time.Second, true},
		"one who was alone begins another":      {"ann", "ann", "ann", 15 * time.Second, true},
		"two stay for the next patient":         {"ann bob dan", "bob", "cat", 15 * time.Second, true},
		"nobody came to the first":              {"", "", "cat", 20 * time.Second, true},
		"the recorder was early":                {"", "", "cat", 5 * time.Second, false},
		"a handover":                            {"ann bob", "bob", "cat", 0, false},
		"a reload":                              {"ann", "ann", "ann", 0, false},
		"a handover, with a time that is rough": {"ann bob", "bob", "cat", 5 * time.Second, false},
		"one waits for her visit":               {"ann", "", "cat", 15 * time.Second, false},
		"a third is called in":                  {"ann bob", "", "cat", 20 * time.Second, false},
	} {
		r := &room{account: newAccount(began), now: began, stays: map[string]int{}, kept: map[string]int{}}
		r.visit.since = began.Unix()
		for party := range strings.FieldsSeq(c.parties) {
			r.join(party).Visit = began.Unix()
		}
		r.run(10)
		r.leave(c.leaves)
		r.run(10)
		clear(r.kept)
		next := r.join(c.comes)
		next.Visit, next.Into = began.Add(c.since).Unix(), r.now.Sub(began)-c.since
		r.run(5)
		if got := r.close(began); (r.ended != "") != c.ends || (r.kept[c.comes] == 0) != c.ends || len(got.Omitted) > 0 {
			t.Errorf("%s: it recorded %v, omits %q, and ended with %q", name, r.kept, got.Omitted, r.ended)
		}
	}
}

func TestARecorderThatIsStartedLateForAVisitLeavesTheNextAlone(t *testing.T) {
	r := &room{account: newAccount(began), now: began, stays: map[string]int{}, kept: map[string]int{}}
	r.visit.since = began.Add(-10 * time.Minute).Unix()
	r.run(8)
	r.join("cat").Visit = r.now.Unix()
	if r.run(5); r.ended == "" || len(r.kept) > 0 {
		t.Errorf("it recorded %v", r.kept)
	}
}

func TestAVisitThatRunsOverIsKeptApartFromTheRecordersOwn(t *testing.T) {
	for _, leave := range [][]string{{"ann", "bob"}, {"bob"}, nil} {
		r := &room{account: newAccount(began), now: began, stays: map[string]int{}, kept: map[string]int{}}
		r.visit.since = began.Unix()
		for _, party := range []string{"ann", "bob"} {
			r.join(party).Visit = began.Add(-30 * time.Minute).Unix()
		}
		r.run(8)
		r.leave(leave...)
		r.run(4)
		cat := r.join("cat")
		cat.Visit, cat.Into = began.Unix(), r.now.Sub(began)
		r.run(5)
		if len(r.files) != 1 || !r.files[0].Early || r.close(began).Early || r.kept["cat"] < 240 || r.ended != "" {
			t.Errorf("after %v left, it recorded %v after %+v, and ended with %q", leave, r.kept, r.files, r.ended)
		}
	}
}

func TestSomebodyWhoMayBeOfTheNextVisitIsRecordedInAnotherFile(t *testing.T) {
	const none = time.Hour
	for name, c := range map[string]struct {
		leaves, comes string
		// first is the claim "since" of ann and bob, and then that of who comes at 40 s. One may leave at 30 s.
		first, then time.Duration
		files       int
	}{
		"a newcomer after a leave":              {"bob", "cat", none, none, 2},
		"a newcomer after a crash":              {"crash", "cat", none, none, 2},
		"only the newcomer has no claim":        {"bob", "cat", 0, none, 2},
		"the last visit ran over its time":      {"bob", "cat", 0, 20 * time.Second, 2},
		"the next visit, though nobody left":    {"", "cat", 0, 35 * time.Second, 2},
		"the next visit, soon after this began": {"", "cat", 0, 8 * time.Second, 2},
		"the next visit, under the same name":   {"bob", "bob", 0, 20 * time.Second, 2},
		"a return within a visit":               {"bob", "bob", 0, 0, 1},
		"a handover within a visit":             {"bob", "cat", 0, 0, 1},
		"a handover, with a time that is rough": {"bob", "cat", 0, 2 * time.Second, 1},
		"a latecomer":                           {"", "cat", none, none, 1},
		"a return":                              {"bob", "bob", none, none, 1},
	} {
		r := &room{account: newAccount(began), now: began, stays: map[string]int{}, kept: map[string]int{}}
		join := func(party string, since time.Duration) *talker {
			t := r.join(party)
			if since != none {
				t.Visit, t.Into = began.Add(since).Unix(), r.now.Sub(began)-since
			}
			return t
		}
		join("ann", c.first)
		bob := join("bob", c.first)
		r.run(30)
		r.leave(c.leaves)
		bob.cut = c.leaves == "crash"
		r.run(10)
		clear(r.kept)
		join(c.comes, c.then)
		if r.run(0.18); (r.kept[c.comes] == 0) != (c.files == 2) {
			t.Errorf("%s: the first file has %v", name, r.kept)
		}
		if r.run(5); len(r.files)+1 != c.files || r.kept[c.comes] < 245 || r.kept["ann"] != 259 || r.ended != "" {
			t.Errorf("%s: it recorded %v after %+v, and ended with %q", name, r.kept, r.files, r.ended)
		}
		last := r.close(began)
		last.Complete(harborline.Report{Party: "r", Ledgers: []harborline.Ledger{{From: "ann", To: "r", Captured: 500, Played: 500}, {From: "ann", To: "r", Meeting: 1, Captured: 500}}})
		if !slices.Contains(last.Omitted, "ann") {
			t.Errorf("%s: a second stay of ann's, which only the report knows of, is not among %q", name, last.Omitted)
		}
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
