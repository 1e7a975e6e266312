package endpoint_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// A writer numbers the messages that Send takes.
type writer struct {
	*device
	sent int
}

func (w *writer) write(size int) error {
	b := make([]byte, size)
	binary.BigEndian.PutUint32(b, uint32(w.sent))
	err := w.Send(w.w.now(), b)
	if err == nil {
		w.sent++
	}
	return err
}

// stream tries to write a message every so often, for a while.
func (w *writer) stream(size int, every, lasting time.Duration) {
	for range lasting / every {
		w.write(size)
		w.w.run(every)
	}
}

// accountedFor checks that a device got each message in order, or a Missed in its very place, and returns how many it missed.
func (w *writer) accountedFor(d *device) (missed int) {
	w.w.t.Helper()
	next := 0
	for _, e := range d.events {
		switch e := e.(type) {
		case event.Missed:
			next, missed = next+e.Messages, missed+e.Messages
		case event.Message:
			if n := int(binary.BigEndian.Uint32(e.Data)); n != next {
				w.w.t.Fatalf("%s got message %d where %d was due", d.label, n, next)
			}
			next++
		}
	}
	if next != w.sent {
		w.w.t.Errorf("%s knows of %d messages, and %d were sent", d.label, next, w.sent)
	}
	return missed
}

func (w *writer) undelivered(to string) (n int) {
	for _, u := range eventsOf[event.Undelivered](w.device) {
		if u.To == to {
			n += u.Messages
		}
	}
	return n
}

// A sleeper looks like a crash, and memory is finite, so a sender must drop its messages in the end or hold up everyone else's.
func TestAPartyThatSleptGetsEachMessageOrIsToldThatItMissedIt(t *testing.T) {
	need.Time(t)
	for name, c := range map[string]struct {
		size   int
		misses bool
	}{"a few": {1000, false}, "more than is kept": {4000, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1)
			in := w.gather(three...)
			a := &writer{device: in[0]}
			in[2].off = true
			a.stream(c.size, 250*time.Millisecond, 150*time.Second)
			if a.sent < 350 {
				t.Errorf("Send took only %d of 600", a.sent)
			}
			in[2].off = false
			a.stream(c.size, time.Second, 90*time.Second)
			w.run(30 * time.Second)
			if missed := a.accountedFor(in[2]); missed > 0 != c.misses || missed != a.undelivered("c") || a.accountedFor(in[1]) > 0 {
				t.Errorf("the sleeper missed %d, and the sender was told of %d", missed, a.undelivered("c"))
			}
		})
	}
}

func TestASlowListenerHoldsTheSenderBackAndMissesNothing(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a := &writer{device: in[0]}
	in[1].unheard = new(int)
	a.stream(4000, 100*time.Millisecond, 150*time.Second)
	if err := a.write(4000); !errors.Is(err, endpoint.ErrBacklog) || *in[1].unheard > 2<<20 {
		t.Errorf("Send gives %v, with %d kB unheard", err, *in[1].unheard>>10)
	}
	// Keys still get through, as a newcomer in a used slot needs.
	w.gather("c")[0].Hangup(w.now())
	w.run(3 * time.Second)
	since := w.Now()
	w.gather("d")
	w.talk(since, in...)

	in[1].unheard = nil
	if w.run(10 * time.Second); a.accountedFor(in[1]) > 0 {
		t.Error("it missed some")
	}
}

func TestALivePartyThatTakesNoMessagesDoesNotStopTheOthersForGood(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(three...)
	a := &writer{device: in[0]}
	in[2].unheard = new(1 << 30) // so it acknowledges nothing
	a.stream(4000, 250*time.Millisecond, 65*time.Second)
	before := a.sent
	if a.stream(4000, 500*time.Millisecond, 10*time.Second); a.sent != before+20 {
		t.Errorf("Send took %d of 20", a.sent-before)
	}
	w.run(5 * time.Second)
	a.accountedFor(in[1])
	w.talk(w.Now()-time.Minute, in...)
}

// The only other party that lives is never heard for a whole minute on end.
func TestACrashedPartyIsPassedOverThoughTheOthersHaveOutages(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(three...)
	a := &writer{device: in[0]}
	in[2].off = true
	for range 2 {
		a.stream(4000, time.Second, 35*time.Second)
		in[1].off = true
		w.run(6 * time.Second)
		in[1].off = false
	}
	if w.run(2 * time.Second); a.write(4000) != nil {
		t.Error("Send still refuses")
	}
	w.run(time.Second)
	a.accountedFor(in[1])
}

// A party of the call that means harm takes just enough to pass for a slow listener.
func TestAPartyThatTakesAMessageNowAndThenDoesNotPaceTheOthers(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(three...)
	a := &writer{device: in[0]}
	for range 3 {
		in[2].unheard = new(1 << 30) // so it acknowledges nothing
		a.stream(4000, time.Second, 45*time.Second)
		in[2].unheard = nil
		w.run(1200 * time.Millisecond)
	}
	if a.sent < 68 {
		t.Errorf("Send took %d of 135", a.sent)
	}
}

// Its listener hears 64 kB in every 25 s, nearly all of which is the cost of keeping so many small messages.
func TestASlowListenerOfSmallMessagesHoldsTheirSenderBack(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(three...)
	a := &writer{device: in[0]}
	for range 4 {
		in[2].unheard = new(1<<20 - 64<<10)
		for range 25 {
			for range 500 {
				a.write(8)
			}
			w.run(time.Second)
		}
	}
	if behind := a.sent - len(eventsOf[event.Message](in[2])); behind > 64<<10/8 {
		t.Errorf("it was passed over, and is %d messages behind", behind)
	}
}

// Nobody is given up for an outage that was the sender's own, though one of them is heard again first.
func TestOurOwnOutageCostsNobodyAMessage(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(three...)
	a := &writer{device: in[0]}
	in[1].off, in[2].off = true, true
	a.stream(4000, 100*time.Millisecond, 70*time.Second)
	in[1].off = false
	if a.stream(4000, 100*time.Millisecond, 20*time.Second); a.sent > 20 {
		t.Errorf("Send took %d", a.sent)
	}
}

func TestMessagesThatAreSentJustBeforeAHangUpArrive(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather(two...)
	a := &writer{device: in[0]}
	for a.write(4000) == nil {
	}
	a.Hangup(w.now())
	w.run(8 * time.Second)
	a.accountedFor(in[1])
	if r, _ := a.Report(); len(r.Ledgers) == 0 || !r.Ledgers[0].Confirmed || a.undelivered("b") > 0 {
		t.Errorf("%d were said to be undelivered, and the ledgers are %+v", a.undelivered("b"), r.Ledgers)
	}
}

// The sender captures nothing while its last messages go. The other may hang up meanwhile.
func TestTheTimeThatTheLastMessagesTakeIsNotScored(t *testing.T) {
	for _, stays := range []time.Duration{3 * time.Second, 6 * time.Second} {
		scores := func(messages bool) (all []report.Stream) {
			w := newWorld(t, 1)
			in := w.gather(two...)
			for a := (&writer{device: in[0]}); messages && a.write(4000) == nil; {
			}
			in[0].Hangup(w.now())
			w.run(stays)
			in[1].Hangup(w.now())
			for _, r := range w.filed(2*time.Second, in...) {
				all = append(all, r.Streams...)
			}
			return all
		}
		got, usual := scores(true), scores(false)
		for i := range 2 {
			if got[i].BadSeconds > usual[i].BadSeconds || got[i].Kbps < usual[i].Kbps {
				t.Errorf("got %+v, and %+v with no messages", got[i], usual[i])
			}
		}
	}
}

func TestAHurriedHangUpSettlesAndSaysWhichMessagesAreLeft(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather(two...)
	a := &writer{device: in[0]}
	for a.write(4000) == nil {
	}
	a.Hangup(w.now())
	a.Hurry(w.now(), 3*time.Second)
	w.run(3 * time.Second)
	if got := len(eventsOf[event.Message](in[1])); got == a.sent || got+a.undelivered("b") < a.sent {
		t.Errorf("of %d, %d came and %d were said to be undelivered", a.sent, got, a.undelivered("b"))
	}
	if r, _ := a.Report(); len(r.Ledgers) == 0 || !r.Ledgers[0].Confirmed {
		t.Errorf("the ledgers are %+v", r.Ledgers)
	}
}

func TestTheSenderIsToldOfMessagesThatACrashedStayNeverTook(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather(two...)
	a := &writer{device: in[0]}
	in[1].off = true
	a.stream(10, 100*time.Millisecond, 500*time.Millisecond)
	again := w.gather("b")[0]
	if n := a.undelivered("b"); n != 5 || len(eventsOf[event.Message](again))+len(eventsOf[event.Missed](again)) > 0 {
		t.Errorf("%d of 5 were said to be undelivered, and the next stay got %v", n, again.events)
	}
}

// While one device sleeps another takes its name, and leaves again.
func TestAPartyWhoseNameWasUsedWhileItSleptIsToldWhatItMissed(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	a := &writer{device: in[0]}
	a.stream(10, time.Second, 2*time.Second)
	in[1].off = true
	a.stream(10, time.Second, 7*time.Second)
	other := w.dial("b", "another")
	a.stream(10, time.Second, 10*time.Second)
	other.Hangup(w.now())
	a.stream(10, time.Second, 7*time.Second)
	in[1].off = false
	a.stream(10, time.Second, 15*time.Second)
	if w.talk(w.Now()-time.Second, in...); len(eventsOf[event.Message](other)) == 0 {
		t.Error("the other device was never in the call")
	}
	a.accountedFor(in[1])
}

// While b sleeps, others come and go in its slot until a has forgotten it.
func TestAStayThatWasForgottenIsToldWhatItMissed(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	a := &writer{device: w.gather("a")[0]}
	b := w.gather("b")[0]
	w.gather("c", "d")
	a.stream(100, time.Second, 3*time.Second)
	b.off = true
	w.run(6 * time.Second)
	for i := range 18 {
		a.stream(100, time.Second, 2*time.Second)
		guest := w.dial(fmt.Sprint("e", i), "e's")
		w.run(2 * time.Second)
		guest.off = true
		w.run(4 * time.Second)
	}
	w.run(3 * time.Second)
	b.off = false
	b.poll()
	w.run(10 * time.Second)
	a.stream(100, time.Second, 3*time.Second)
	if missed := a.accountedFor(b); missed == 0 {
		t.Errorf("b missed nothing: %v", b.Err())
	}
}

// First a sleeps until b has forgotten it, and then b until a has. The letters that b was sent in between do not number a's messages.
func TestAStayThatForgotItsSenderAndIsForgottenInTurnIsToldWhatItMissed(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	a := &writer{device: w.gather("a")[0]}
	b := w.gather("b")[0]
	w.gather("c", "d")
	for _, sleeper := range []*device{a.device, b} {
		a.stream(100, time.Second, 6*time.Second)
		sleeper.off = true
		w.run(6 * time.Second)
		for i := range 18 {
			if sleeper == b {
				a.write(100)
			}
			guest := w.dial(fmt.Sprint(sleeper.who.Party, i), "a guest's")
			w.run(2 * time.Second)
			guest.off = true
			w.run(6 * time.Second)
		}
		sleeper.off = false
		sleeper.poll()
		w.run(10 * time.Second)
	}
	a.stream(100, time.Second, 3*time.Second)
	if missed := a.accountedFor(b); missed == 0 {
		t.Errorf("b missed nothing: %v", b.Err())
	}
}

// It does all that an honest slow listener does, so the sender must wait for it or drop its messages. It waits, and drops none.
func TestAPartyThatTakesMessagesAtTheLeastPaceSlowsSendUntilItIsRemoved(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(three...)
	a := &writer{device: in[0]}
	for range 2 {
		in[2].unheard = new(1<<20 - 64<<10)
		a.stream(4000, 200*time.Millisecond, 40*time.Second)
	}
	if w.run(5 * time.Second); a.sent >= 200 || a.undelivered("c") > 0 || a.accountedFor(in[1]) > 0 {
		t.Errorf("Send took %d of 400, and dropped %d for c", a.sent, a.undelivered("c"))
	}
	w.remove("c")
	w.run(2 * time.Second)
	before := a.sent
	a.stream(2000, 200*time.Millisecond, 10*time.Second)
	if w.run(10 * time.Second); a.sent-before < 50 || a.accountedFor(in[1]) > 0 {
		t.Errorf("with c removed, Send took %d of 50", a.sent-before)
	}
}

// A page has only the events to go by, and they say that a party has left only once its ledgers are written.
func TestAMessageForAPartyThatIsLeavingComesOrIsSaidNotTo(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather(two...)
	a := &writer{device: in[0]}
	in[1].Hangup(w.now())
	for !slices.Contains(eventsOf[event.Peer](in[0]), event.Peer{Party: "b", Left: true}) && a.sent < 1000 {
		a.stream(4, 20*time.Millisecond, 20*time.Millisecond)
	}
	told := a.undelivered("b")
	if got := len(eventsOf[event.Message](in[1])); got+told < a.sent || told > a.sent {
		t.Errorf("of %d messages, %d came and %d were said not to", a.sent, got, told)
	}
	if a.write(4); a.undelivered("b") != told {
		t.Error("a party that is known to have left is still spoken of")
	}
}

// b has the message, but a falls asleep before it hears so. Then others come and go until b has no mailbox for a.
func TestAMessageComesOnceThoughItsSenderWasForgotten(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	a := &writer{device: w.gather("a")[0]}
	b := w.gather("b")[0]
	w.gather("c", "d")
	a.write(100)
	a.poll()
	a.off = true
	w.run(6 * time.Second)
	for i := range 18 {
		guest := w.dial(fmt.Sprint("e", i), "e's")
		w.run(2 * time.Second)
		guest.off = true
		w.run(6 * time.Second)
	}
	a.off = false
	a.poll()
	w.run(10 * time.Second)
	a.stream(100, time.Second, 3*time.Second)
	if missed := a.accountedFor(b); missed != 0 {
		t.Errorf("b missed %d messages", missed)
	}
}

func TestAPartyThatHasHungUpMissesNoMessageThatIsSentAfterwards(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b", "c")
	a := &writer{device: in[0]}
	in[1].Hangup(w.now())
	a.stream(10, 50*time.Millisecond, 3*time.Second)
	if missed := eventsOf[event.Missed](in[1]); len(missed) > 0 {
		t.Errorf("b was told %+v", missed)
	}
}

func TestAPartyThatCrashedDoesNotStopTheOthersMessagesForGood(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(three...)
	in[2].off = true
	var err error
	for range 600 { // a reading of 200 bytes each second, for ten minutes
		err = in[0].Send(w.now(), make([]byte, 200))
		w.run(time.Second)
	}
	if err != nil {
		t.Errorf("ten minutes after c crashed, Send gives %q, and b has had %d of 600", err, len(eventsOf[event.Message](in[1])))
	}
}
