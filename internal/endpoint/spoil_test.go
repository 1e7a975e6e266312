package endpoint_test

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/secure"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// It was removed, and knows the address of one who waits. From each higher slot it makes offers, as ever new runs.
func TestARemovedPartyCannotKeepTwoOthersFromMeeting(t *testing.T) {
	need.Time(t)
	need.Fix(t, "P11")
	w := newWorld(t, 1)
	former := w.intruder(w.token("x", time.Hour), 3)
	w.run(time.Second)
	w.remove("x")
	w.run(15 * time.Second)
	a := w.gather("a")[0]
	var b *device
	for n := range uint64(1400) {
		if n == 100 {
			b = w.dial("b", "b's")
		}
		keys := secure.NewIdentity(rand.New(rand.NewPCG(n, 1)))
		keys.Enter(former.grant.Key, nil)
		for slot := a.slot() + 1; slot < wire.MaxParties; slot++ {
			const offer = 1
			h := wire.Header{Type: wire.Presence, From: wire.NewLane(slot, 0), To: a.slot().Lanes(), Counter: 1}
			prefix := append(binary.BigEndian.AppendUint64(h.Append(nil), 7+n), offer, 0, 0, 0, 0)
			packet := keys.Greeting(slot, 7+n).Seal(append(prefix, keys.Offer(slot, a.slot()).Message...), nil)
			a.Receive(w.now(), wire.Datagram{Network: "net", Addr: netip.MustParseAddrPort("203.0.113.9:1"), Data: packet})
		}
		w.run(5 * time.Millisecond)
	}
	w.talk(w.Now()-time.Second, a, b)
}

// Its token has not expired. It keeps away from the coordinators, and reaches the newcomer by a relay that has not been told.
func TestARemovedPartyDoesNotLearnWhoComesNext(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	w.cutOff = w.relay
	former := w.dial("x", "x's")
	former.cut = [3]bool{true, true, true}
	former.Welcome(w.now(), w.blindGrant(former.who, former.Hello(), 3))
	w.run(time.Second)
	w.remove("x")
	w.dial("patient-miller", "phone")
	if w.run(5 * time.Second); len(eventsOf[event.Peer](former)) > 0 {
		t.Errorf("it saw %+v", eventsOf[event.Peer](former))
	}
}
