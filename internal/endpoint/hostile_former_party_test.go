package endpoint_test

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/secure"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// greeting is what an intruder can seal with the call key alone.
func (i *intruder) greeting(slot wire.Slot, run uint64) *wire.Sealer {
	keys := secure.NewIdentity(rand.New(rand.NewPCG(1, 1)))
	keys.Enter(i.grant.Key, nil)
	return keys.Greeting(slot, run)
}

// Its token has expired. It knows the two addresses, and hails each from the other's slot while their relay dies.
func TestAFormerPartysGreetingsDoNotHideThatARelayHasDied(t *testing.T) {
	need.Time(t)
	eachSeed(t, 8, func(w *world) {
		posesAsRelay := w.direct
		w.direct, w.standby = false, w.newRelay("b", spareAddr)
		former := w.intruder(w.token("x", time.Second), 0)
		w.run(15 * time.Second)
		in := w.gather(two...)
		since := w.Now()
		w.killBusiest(in[0])
		from := netip.MustParseAddrPort("203.0.113.9:1")
		if posesAsRelay {
			from = w.dead
		}
		// A failover that is over in 300 ms would not show it, so the standby is slow to answer.
		w.unrelayed = true
		w.After(400*time.Millisecond, func() { w.unrelayed = false })
		for n := range uint32(250) {
			for i, d := range in {
				const run, hail = 7, 0
				slot := in[1-i].slot()
				h := wire.Header{Type: wire.Presence, From: wire.NewLane(slot, 0), To: d.slot().Lanes(), Counter: n + 1}
				packet := former.greeting(slot, run).Seal(append(binary.BigEndian.AppendUint64(h.Append(nil), run), hail), nil)
				d.Receive(w.now(), wire.Datagram{Network: "net", Addr: from, Data: packet})
			}
			w.run(20 * time.Millisecond)
		}
		if gap := max(in[0].gap(in[1], since), in[1].gap(in[0], since)); gap > 1500*time.Millisecond {
			w.t.Errorf("failover took %v", gap)
		}
	})
}

// The copy leaves a note in a free slot, at a registrar that has lost its disk, while the owner's link is down for 2 s.
func TestACopyOfATokenCannotSettleInItsOwnersPlace(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	in := w.gather(two...)
	w.run(3 * time.Second)
	thief := w.intruder(in[0].who, 3)
	const run = 7
	header := binary.BigEndian.AppendUint64(wire.Header{Counter: 1}.Append(nil), run)
	thief.hello.Note.Sealed = thief.greeting(3, run).Seal(header, body.Introduction{}.Append(make([]byte, 8)))
	in[0].off = true
	w.restart(0)
	for range 30 {
		w.say(thief.oldPlace)
		w.run(100 * time.Millisecond)
	}
	in[0].off = false
	w.run(3 * time.Second)
	w.talk(w.Now()-time.Second, in...)
	in[1].Hangup(w.now())
	w.run(time.Second)
	in[0].Hangup(w.now())
	w.run(20 * time.Second)
	var reports []report.Report
	for _, d := range in {
		r, _ := d.Report()
		reports = append(reports, r)
	}
	for _, a := range report.Reconcile("c", reports).Accounts {
		if a.State != report.Agreed {
			t.Errorf("%+v", a)
		}
	}
}

// Nobody has ended the call. The former party's clock says that its token is still good, so it accepts whoever shows it a name.
func TestAPartyWhoseTokenHasExpiredDoesNotLearnWhoComesNext(t *testing.T) {
	need.Time(t)
	eachSeed(t, 8, func(w *world) {
		former := w.dial("x", "x's")
		former.who.Expires, former.cut = w.now()+time.Second, [3]bool{true, true, true}
		grant := w.blindGrant(former.who, former.Hello(), wire.Slot(w.rand.IntN(2)*3))
		w.run(15 * time.Second)
		grant.Time -= 3600
		former.Welcome(w.now(), grant)
		w.run(time.Second)
		next := w.dial("patient-miller", "phone")
		next.cut = former.cut
		next.Welcome(w.now(), w.blindGrant(next.who, next.Hello(), 1))
		if w.run(5 * time.Second); next.Drops()["untrusted badge"] == 0 {
			w.t.Error("they never shook hands")
		}
		if seen := eventsOf[event.Peer](former); len(seen) > 0 {
			w.t.Errorf("it saw %+v", seen)
		}
	})
}

// Nobody has had the lowest slot. A party whose token has expired greets from it as a new run each second, and lists relays that it made up.
func TestAFormerPartyCannotLeadThoseWhoTalkAstray(t *testing.T) {
	need.Time(t)
	eachSeed(t, 4, func(w *world) {
		w.standby = w.newRelay("b", spareAddr)
		made := falseRelays(w.relay.Entry())
		var haunts []func()
		for range 15 {
			d := w.dial("x", "x's")
			d.who.Expires, d.cut, d.off = w.now()+time.Second, [3]bool{true, true, true}, true
			grant := w.blindGrant(d.who, d.Hello(), 0)
			haunts = append(haunts, func() {
				grant.Relays = append(made, grant.Relays...)
				d.off = false
				d.Welcome(w.now(), grant)
				w.run(time.Second)
				d.off = true
			})
		}
		w.run(15 * time.Second)
		var in []*device
		for s, n := range []string{"b", "c"} {
			d := w.dial(n, n)
			d.Welcome(w.now(), w.blindGrant(d.who, d.Hello(), wire.Slot(s+1)))
			in = append(in, d)
		}
		w.run(5 * time.Second)
		since, astray := w.Now(), 0
		for i, haunt := range haunts {
			if i == 7 {
				w.killBusiest(in[0])
			}
			w.tap = func(from *device, d wire.Datagram) {
				if from.who.Party != "x" && d.Addr.Addr() == made[0].Addr.Addr() {
					astray++
				}
			}
			haunt()
		}
		if gap := max(in[0].gap(in[1], since), in[1].gap(in[0], since)); gap > 1500*time.Millisecond || astray > 0 {
			w.t.Errorf("a gap of %v, and %d packets went to relays that it made up", gap, astray)
		}
	})
}

// The thief has a copy of a's token, and no accomplice. It has seen the two runs, which are in the clear in every Join. One coordinator restarts.
func TestACopyOfATokenCannotHangUpForItsOwner(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, seed)
		token := w.token("a", time.Hour)
		thief, granted := w.hoard(token, 0)
		for _, i := range []int{0, 1, 2} { // so that a is given the same slot
			w.restart(i)
		}
		runs := map[*device]uint64{}
		w.tap = func(from *device, d wire.Datagram) {
			if _, m, _ := wire.ParseControl(d.Data); m != nil && m.Type() == wire.TypeJoin {
				runs[from] = m.(wire.Join).Run
			}
		}
		a := w.dial("a", "a's")
		a.who = token
		w.run(time.Second)
		b := w.gather("b")[0]
		w.talk(w.Now()-time.Second, a, b)

		keys := secure.NewIdentity(rand.New(rand.NewPCG(1, 1)))
		keys.Enter(granted.Key, nil)
		goodbye := body.Goodbye{
			For: report.Tag(runs[b]), Sent: body.Reading{At: 4 * time.Second}, Leaving: true, Left: body.Reading{At: 4 * time.Second}, Content: true,
			Owed: &body.Owed{End: body.Counts{200, 200}, MayEnd: body.Counts{200, 200}, Total: body.Counts{200, 200}}, Verdicts: &body.Verdicts{Lost: body.Counts{7, 7}},
		}
		header := binary.BigEndian.AppendUint64(wire.Header{Counter: 1}.Append(nil), runs[a])
		thief.hello.Note.Sealed = keys.Greeting(0, runs[a]).Seal(header, goodbye.Append(nil))
		w.restart(0)
		w.insist(thief)
		if w.talk(w.Now()-time.Second, a, b); len(eventsOf[event.Ledger](b)) > 0 {
			t.Errorf("b wrote %+v", eventsOf[event.Ledger](b))
		}
	}
}
