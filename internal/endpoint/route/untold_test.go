package route_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// candidate returns the first of a party's paths to another that passes a test.
func (p *party) candidate(to *party, test func(route.Candidate) bool) (route.Path, bool) {
	all := p.Candidates(to.slot)
	if i := slices.IndexFunc(all, test); i >= 0 {
		return all[i].Path, true
	}
	return route.Path{}, false
}

// loseWhereabouts drops the Presences of a party that are long enough to hold them.
func (w *world) loseWhereabouts(of *party) {
	w.noRegistrar, w.loses = true, func(from *party, d wire.Datagram) bool {
		return from == of && wire.Type(d.Data[0]) == wire.Presence && len(d.Data) > 70
	}
}

func TestAPartyStaysAtTheRelayThatBringsItsPeersMediaThoughItWasNeverAskedTo(t *testing.T) {
	settled(t, nil, func(w *world, phone, clinic *party) {
		other := w.otherNear()
		there := func(c route.Candidate) bool { return c.Relay == other.id }
		w.loseWhereabouts(phone)
		for turn := range 250 {
			if back, _ := clinic.candidate(phone, there); turn < 75 {
				clinic.Want(w.now, back)
			}
			path, _ := phone.candidate(clinic, there)
			if phone.Want(w.now, path); turn >= 70 {
				phone.silent = true
				phone.seal(wire.Media, path, nil)
			}
			w.run(20 * ms)
		}
		if w.expectGaps(100 * ms); !clinic.Uses(other.addr) {
			w.t.Error("it has given up its seat there")
		}
	})
}

func TestALaneThatIsHeardIsOfferedThoughItsPartyLastSaidThatItWasDead(t *testing.T) {
	calls(t, nil, func(w *world, phone, clinic *party) {
		phone.networks[0].blockUDP = true
		w.run(6 * time.Second)
		byUDP := func(c route.Candidate) bool { return c.Home && !c.TLS && c.State != route.Standby }
		if _, offered := clinic.candidate(phone, byUDP); offered {
			w.t.Fatal("a dead lane is offered")
		}
		phone.networks[0].blockUDP = false
		w.noRegistrar, w.loses = true, func(from *party, d wire.Datagram) bool { return from == phone && wire.Type(d.Data[0]) == wire.Presence }
		for range 500 {
			if path, ok := phone.candidate(clinic, byUDP); ok {
				phone.seal(wire.Media, path, nil)
			}
			w.run(20 * ms)
			if _, offered := clinic.candidate(phone, byUDP); offered {
				return
			}
		}
		w.t.Error("the lane that media comes from is not offered")
	})
}

func TestACallThatHasJustFledLeavesItsRefugeTooIfNothingPlaysThere(t *testing.T) {
	settled(t, nil, func(w *world, phone, clinic *party) {
		for _, slow := range [][]*testRelay{w.relays[:2], w.relays[2:]} {
			isSlow := func(id string) bool { return slices.ContainsFunc(slow, func(y *testRelay) bool { return y.id == id }) }
			for _, y := range slow {
				y.away += 200 * ms
			}
			for range 100 {
				w.run(20 * ms)
				for p, by := range map[*party]route.Path{phone: phone.using[clinic.slot], clinic: clinic.using[phone.slot]} {
					p.Timely(w.now, by, !isSlow(by.Relay))
				}
			}
			if on := phone.using[clinic.slot].Relay; isSlow(on) {
				w.t.Fatalf("after 2 s the call is still on %s", on)
			}
			w.run(4 * time.Second)
			for _, y := range slow {
				y.away -= 200 * ms
			}
		}
	})
}

func TestACallInWhichNothingPlaysAsksAgainUntilAStandbyIsPrompt(t *testing.T) {
	settled(t, nil, func(w *world, phone, clinic *party) {
		w.lateBy = time.Minute // so that probes show nothing
		for _, y := range w.relays {
			y.away += 200 * ms
		}
		for turn := range 450 {
			if w.run(20 * ms); turn == 200 {
				w.relays[2].away -= 200 * ms
			}
			for p, by := range map[*party]route.Path{phone: phone.using[clinic.slot], clinic: clinic.using[phone.slot]} {
				p.Timely(w.now, by, turn > 200 && by.Relay == "c")
			}
		}
		if on := phone.using[clinic.slot].Relay; on != "c" {
			w.t.Errorf("5 s after c turned prompt, the call is on %s", on)
		}
	})
}
