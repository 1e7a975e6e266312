package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// watchPicture has one device make pictures as large as it is told to, and returns what measures the kbit/s that another plays of them.
func watchPicture(from, to *device) (kbpsWhile func(func()) int) {
	bytes := 0
	from.size = func(o frame.Order) int { return int(o.Kbps * 125 * tick.Seconds()) }
	to.read = func(f frame.Played) {
		if f.Kind == event.Video && f.From == from.who.Party && !f.DecodeOnly {
			bytes += len(f.Data)
		}
	}
	return func(run func()) int {
		bytes = 0
		began := to.w.Now()
		run()
		return int(float64(bytes) / 125 / (to.w.Now() - began).Seconds())
	}
}

func TestPacketsThatDoNotOpenAreNotTakenForLoss(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b", "returner")
	kbpsWhile := watchPicture(in[0], in[1])
	watchPicture(in[2], in[0])
	w.run(3 * time.Second)
	before := kbpsWhile(func() { w.run(2 * time.Second) })
	w.spoil = func(to *device, packet []byte) {
		if h, _ := wire.ParseHeader(packet); to == in[1] && h.Type == wire.Media && h.From.Slot() == in[2].slot() {
			slices.Reverse(packet[wire.HeaderSize:])
		}
	}
	if during := kbpsWhile(func() { w.run(4 * time.Second) }); during < before*9/10 {
		t.Errorf("the picture between the other two fell from %d to %d kbit/s", before, during)
	}
}

func TestMarksAndMessagesLeaveRoomForMediaUnderACap(t *testing.T) {
	line := slices.Repeat([]event.Point{{0.2, 0.7}}, 200)
	for use, busy := range map[string]func(*device){
		"marks":    func(d *device) { d.point(event.Mark{Party: "b", Lines: [][]event.Point{line}}) },
		"messages": func(d *device) { d.Send(d.now(), make([]byte, endpoint.MaxMessage)) },
	} {
		for capped, limits := range []endpoint.Limits{{SendKbps: 300}, {ReceiveKbps: 300}} {
			w := newWorld(t, 1)
			w.lag = -hop * 2 / 3
			in := w.gather("a", "b")
			kbpsWhile := watchPicture(in[0], in[1])
			in[capped].SetLimits(limits)
			w.run(2 * time.Second)
			began := w.Now()
			kbps := kbpsWhile(func() {
				for range 500 {
					busy(in[0])
					w.run(tick)
				}
			})
			came := len(eventsOf[event.MarkChange](in[1])) + len(eventsOf[event.Message](in[1]))
			if w.talk(began, in...); kbps < 135 || came < 8 {
				t.Errorf("%+v: in 10 s came %d %s, and %d kbit/s of picture", limits, came, use, kbps)
			}
		}
	}
}

func TestAChangeOfStateDoesNotWaitBehindRationedMessages(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b")
	in[0].SetLimits(endpoint.Limits{SendKbps: 200})
	in[0].Send(in[0].now(), make([]byte, endpoint.MaxMessage))
	w.run(tick)
	in[0].SetState(in[0].now(), event.State{Muted: true})
	if w.run(600 * time.Millisecond); len(eventsOf[event.StateChange](in[1])) == 0 {
		t.Error("the other party has yet to learn of it")
	}
}
