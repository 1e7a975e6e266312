package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/bulk"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/proving/need"
)

// listed replays the Peer events, checks them against the Roster, and returns the names in order.
func (d *device) listed() (names []string) {
	d.w.t.Helper()
	for _, e := range eventsOf[event.Peer](d) {
		if slices.Contains(names, e.Party) != e.Left {
			d.w.t.Errorf("%s was told %+v, with %v listed", d.label, e, names)
		}
		if names = slices.DeleteFunc(names, func(name string) bool { return name == e.Party }); !e.Left {
			names = append(names, e.Party)
		}
		if extra := slices.ContainsFunc(d.w.devices, (*device).extra); len(names) > 7 || len(names) > 3 && !extra {
			d.w.t.Errorf("%s had %v listed", d.label, names)
		}
	}
	if all := d.Roster(); len(all) != len(names) || slices.ContainsFunc(all, func(m endpoint.Member) bool { return !slices.Contains(names, m.Party) }) {
		d.w.t.Errorf("%s was told of %v, and its roster is %v", d.label, names, all)
	}
	slices.Sort(names)
	return names
}

// loseHerPlace has a device sleep while a visitor takes its place in a full call, and leaves.
func (w *world) loseHerPlace(d *device) {
	d.off = true
	visitor := w.dial("visitor", "visitor's")
	w.run(15 * time.Second)
	visitor.Hangup(w.now())
	w.run(5 * time.Second)
	d.off = false
}

// A wayOfAStay is something that happens to b. It returns the stay that then has b's name, if any.
type wayOfAStay struct {
	happen func(w *world, b *device) *device
	// departs says that the others see b leave.
	departs bool
}

var waysOfAStay = map[string]wayOfAStay{
	"hanging up": {func(w *world, b *device) *device { b.Hangup(w.now()); return nil }, true},
	"a lost goodbye": {func(w *world, b *device) *device {
		b.mute = true
		b.GiveUp(w.now())
		w.run(25 * time.Second)
		return nil
	}, true},
	"a crash": {func(w *world, b *device) *device {
		need.TimeOrCI(w.t)
		b.off = true
		for _, d := range w.devices {
			d.slow = true
			defer func() { d.slow = false }()
		}
		w.run(13 * time.Minute)
		return nil
	}, true},
	"a redial":   {func(w *world, b *device) *device { b.off = true; return w.dial("b", "b's") }, true},
	"a takeover": {func(w *world, b *device) *device { return w.takeOver("tablet", w.now()) }, true},
	"a sleep": {func(w *world, b *device) *device {
		b.off = true
		w.run(20 * time.Second)
		b.off = false
		return b
	}, false},
	"a lost place":     {func(w *world, b *device) *device { w.loseHerPlace(b); return b }, true},
	"a removal":        {func(w *world, b *device) *device { w.remove("b"); return nil }, true},
	"a killed relay":   {func(w *world, b *device) *device { w.dead = relayAddr; return b }, false},
	"an expired token": {func(w *world, b *device) *device { w.run(b.who.Expires - w.now()); return b }, false},
}

// A cast is whether b has an extra place, and who else has each kind. With b, the places of its kind are full.
type cast struct {
	extra        bool
	main, others []string
}

var casts = map[string]cast{
	"among four":            {false, []string{"a", "c", "d"}, nil},
	"beside an extra place": {false, []string{"a", "c", "d"}, fourExtra[:1]},
	"in an extra place":     {true, []string{"a", "c"}, fourExtra[1:]},
}

func TestEveryFeatureFollowsEveryWayThatAStayBeginsPausesOrEnds(t *testing.T) {
	for name, way := range waysOfAStay {
		for among, cast := range casts {
			t.Run(name+" "+among, func(t *testing.T) {
				if t.Parallel(); cast.others != nil {
					need.Time(t)
				}
				followAStay(t, way, cast)
			})
		}
	}
}

func followAStay(t *testing.T, way wayOfAStay, cast cast) {
	w := newWorld(t, 1)
	if cast.others != nil {
		w.upgrade()
	}
	w.standby = w.newRelay("b", spareAddr)
	w.run(time.Second)
	in := w.gather(cast.main...)
	in = append(in, w.gatherExtra(cast.others...)...)
	a, c := &writer{device: in[0]}, in[1]
	onC := event.Mark{Party: "c", Frame: 5}
	a.point(onC)

	w.tokenLife, w.noPicture = time.Minute, cast.extra
	b := w.gather("b")[0] // which joins late
	b.wantMark(onC)
	onB, pointer := event.Mark{Party: "b", Frame: 7}, c
	if cast.extra { // it has no picture, and so points at another's
		onB.Party, pointer = "c", b
	}
	pointer.point(onB)
	a.Want(w.now(), "b", event.CameraName, endpoint.Want{})
	files := []*transfer{a.sendFile(b, 3_000_000), b.sendFile(a.device, 3_000_000)}
	w.run(500 * time.Millisecond)
	a.wantMark(onB)
	for range 10 {
		a.write(4000)
	}

	back := way.happen(w, b)
	w.run(25 * time.Second)
	pictures := 0
	a.read = func(f frame.Played) {
		if f.From == "b" && f.Kind == event.Video {
			pictures++
		}
	}
	w.run(time.Second)

	if has := slices.Contains(a.listed(), "b"); has != (back != nil) {
		t.Errorf("a lists %v", a.listed())
	}
	if left := slices.Contains(eventsOf[event.Peer](a.device), event.Peer{Party: "b", Left: true}); left != way.departs {
		t.Errorf("a was told %v", eventsOf[event.Peer](a.device))
	}
	if afresh := way.departs && back != nil && !cast.extra; (pictures > 0) != afresh {
		t.Errorf("%d pictures came of a camera that was not wanted before", pictures)
	}
	if got := len(eventsOf[event.Message](b)); got+a.undelivered("b") < a.sent || max(got, a.undelivered("b")) > a.sent {
		t.Errorf("of %d messages, %d arrived and %d were undelivered", a.sent, got, a.undelivered("b"))
	}
	ends, want := []bulk.Outcome{files[0].out.Outcome, files[1].in.Outcome}, bulk.Done
	if !b.off {
		ends = append(ends, files[0].in.Outcome, files[1].out.Outcome)
	}
	if way.departs {
		want, onB = bulk.Left, event.Mark{}
	}
	if slices.ContainsFunc(ends, func(o bulk.Outcome) bool { return o != want }) {
		t.Errorf("the files ended as %q, want %q", ends, want)
	}
	if !cast.extra || !way.departs { // a mark goes with its sender, with no event
		a.wantMark(onB)
	}
	if w.talk(w.Now()-time.Second, in...); back != nil {
		w.talk(w.Now()-time.Second, append(in, back)...)
	}
	a.Hangup(w.now())
	if w.run(4 * time.Second); !a.Done() {
		t.Error("the hang-up still waits")
	}
}

func TestASleeperThatWakesInAnotherSlotNeverListsFourOthers(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b", "c", "d")
	in[0].off = true
	w.dial("e", "e's")
	w.run(15 * time.Second)
	in[1].Hangup(w.now())
	w.run(5 * time.Second)
	in[0].off = false
	if w.run(10 * time.Second); fmt.Sprint(in[0].listed()) != "[c d e]" {
		t.Error(in[0].listed())
	}
}

func TestAMessageThatIsSentOnBeingLetInArrivesOrIsUndelivered(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("here", "crashed")
	in[1].off = true
	late := &writer{device: w.dial("late", "late's")}
	for !late.Admitted() {
		w.run(time.Millisecond)
	}
	late.stream(4, 20*time.Millisecond, 2*time.Second)
	late.Hangup(w.now())
	w.run(30 * time.Second)
	if missed := late.accountedFor(in[0]); missed+late.undelivered("here") > 0 || late.undelivered("crashed") != late.sent {
		t.Errorf("%d were missed, and of %d these were undelivered: %v", missed, late.sent, eventsOf[event.Undelivered](late.device))
	}
}

func TestAPartyThatIsAboutToBeMetHoldsTheSenderBack(t *testing.T) {
	w := newWorld(t, 1)
	w.gather("here")
	late := &writer{device: w.dial("late", "late's")}
	for !late.Admitted() {
		w.run(time.Millisecond)
	}
	for late.write(4000) == nil {
		if late.sent > 20 {
			t.Fatal("Send takes more than its backlog")
		}
	}
}

func TestAPartysTroubleEndsWhenItLeaves(t *testing.T) {
	w := newWorld(t, 1)
	w.lag = 250 * time.Millisecond
	in := w.gather("a", "b")
	w.run(15 * time.Second)
	in[1].Hangup(w.now())
	w.run(15 * time.Second)
	told := slices.DeleteFunc(eventsOf[event.Unproven](in[0]), func(u event.Unproven) bool { return u.From != "b" })
	if len(told) != 2 || !told[1].Over {
		t.Errorf("a was told %+v", told)
	}
}

func TestALatecomerGetsAMarkOnThePictureOfOneThatItMeetsLast(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("tech", "expert")
	m := event.Mark{Party: "tech", Frame: 5}
	in[1].point(m)
	in[0].off = true
	late := w.gather("late")[0]
	in[0].off = false
	w.run(5 * time.Second)
	late.wantMark(m)
}

func TestARecorderGetsNothingFromBeforeTheApplicationWasTold(t *testing.T) {
	for _, lag := range []time.Duration{0, 300 * time.Millisecond, 2 * time.Second} { // of the encoders
		w := newWorld(t, 1)
		a := w.gather("a")[0]
		a.slow, a.untold = true, true
		recorder, read := w.dial("recorder", "recorder's"), 0
		recorder.who.Profile.Recorder = true
		recorder.read = func(f frame.Played) {
			if read++; string(f.Data) != "told" {
				t.Fatalf("with a lag of %v, %v %d was recorded", lag, f.Kind, f.Number)
			}
		}
		say := func(what string, lag, lasting time.Duration) {
			for range lasting / tick {
				var made []frame.Encoding
				for _, o := range a.Orders(w.now()) {
					made = append(made, frame.Encoding{Layer: o.Layer, Key: true, Data: []byte(what)})
				}
				a.WriteVideo(w.now(), w.now()-lag, made)
				a.WriteAudio(w.now(), w.now()-lag, []byte(what))
				a.poll()
				w.run(tick)
			}
		}
		say("untold", lag, 3*time.Second)
		a.Send(w.now(), []byte("untold"))
		if a.untold = false; len(eventsOf[event.Undelivered](a)) != 1 {
			t.Error("a message was withheld without a word")
		}
		say("untold", lag, lag)
		if say("told", 0, 2*time.Second); read < 50 || len(eventsOf[event.Message](recorder)) > 0 {
			t.Errorf("with a lag of %v, it got %d frames and %v", lag, read, eventsOf[event.Message](recorder))
		}
	}
}

// An application that does not follow its events is not waited for.
func TestARecorderGetsNothingFromBeforeItWasInTheRosterAndTheEvents(t *testing.T) {
	w := newWorld(t, 1)
	a := w.gather("a")[0]
	a.slow = true
	recorder, read := w.dial("recorder", "recorder's"), 0
	recorder.who.Profile.Recorder = true
	recorder.read = func(f frame.Played) {
		if read++; string(f.Data) != "true" {
			t.Fatalf("%v %d was recorded", f.Kind, f.Number)
		}
	}
	for range 3 * time.Second / tick {
		told := len(eventsOf[event.Peer](a)) == 1 && len(a.Roster()) == 1 && a.Roster()[0].Recorder
		a.WriteAudio(w.now(), w.now(), fmt.Append(nil, told))
		a.poll()
		w.run(tick)
	}
	if read < 50 {
		t.Errorf("it got %d frames", read)
	}
}

func TestAStayThatCannotBeMetIsToldOfThoughItHasALeaversSlot(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b", "c", "d")
	w.lag = time.Hour
	w.run(3 * time.Second)
	in[1].Hangup(w.now())
	w.run(3 * time.Second)
	w.dial("b", "b's")
	w.run(8 * time.Second)
	unmet := slices.ContainsFunc(in[0].Attendance(w.now()), func(a endpoint.Attendee) bool { return a.Party == "b" && a.Unmet })
	if told := in[0].reach; !unmet || !slices.Contains(told, event.Reach{Party: "b", Unmet: true}) {
		t.Errorf("a was told %+v, and its attendance is %+v", told, in[0].Attendance(w.now()))
	}
}
