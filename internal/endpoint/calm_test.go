package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay"
)

// tradeDigest is part of a relay's report to a registrar.
func (w *world) tradeDigest(r *relay.Relay, n *node) {
	if !r.Entry().Features.Has(feature.Calm) {
		return
	}
	var signs []byte
	signs, n.signs[r] = r.Digests().Signs("", n.signs[r])
	n.Signs(w.now(), signs)
	digest := n.Digest(w.now(), false)
	if w.digest != nil {
		digest = w.digest(r, digest)
	}
	r.Digests().Put(w.now(), "", digest)
}

// calmWorld has two relays, and offers feature.Calm everywhere.
func calmWorld(t *testing.T, seed uint64, direct bool) *world {
	w := newWorld(t, seed)
	w.direct, w.proves, w.features = direct, true, feature.Calm
	w.relay, w.standby = w.newRelay("a", relayAddr), w.newRelay("b", spareAddr)
	for i := range w.registrars {
		w.reboot(i)
	}
	w.run(2 * time.Second)
	return w
}

// becalm gathers a call, and counts its Hellos from when it has settled.
func (w *world) becalm(parties ...string) []*device {
	in := w.gather(parties...)
	w.run(5 * time.Second)
	for _, d := range in {
		d.hellos = 0
	}
	return in
}

func (w *world) silent(all ...*device) {
	w.t.Helper()
	for _, d := range all {
		if d.hellos != 0 || !d.Hello().Calm {
			w.t.Errorf("%s has said %d Hellos, and is calm: %v", d.label, d.hellos, d.Hello().Calm)
		}
	}
}

func TestACalmCallSaysNothingToTheCoordinatorsAndStaysListed(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for _, direct := range []bool{true, false} {
		w := calmWorld(t, 1, direct)
		in := w.becalm(two...)
		w.run(22 * time.Minute)
		if w.silent(in...); !w.lists("a") || !w.lists("b") {
			t.Error("the roster has lost one")
		}
	}
}

func TestACalmCallThatCrashesIsUnlistedInAboutTenMinutes(t *testing.T) {
	need.Time(t)
	t.Parallel()
	w := calmWorld(t, 1, true)
	in := w.becalm("a", "b", "c")
	w.run(12 * time.Minute)
	in[0].off = true
	w.run(meet.CheckInEvery)
	crashed := w.registrars[0].Roster().Call("c").Named("a")
	if crashed == nil || !w.registrars[0].Silent("c", crashed.Stay()) {
		t.Errorf("after one check-in, %v is not listed as silent", crashed)
	}
	if w.run(6 * time.Minute); w.lists("a") || !w.lists("b") {
		t.Fatal("the roster has the wrong parties")
	}
	in[1].off, in[2].off = true, true
	if w.run(7 * time.Minute); !w.lists("b") {
		t.Error("the last two were unlisted early")
	}
	if w.run(4 * time.Minute); !w.registrars[0].Roster().Call("c").Empty() {
		t.Error("the last two are still listed")
	}
}

func TestStolenRelaysCannotHideARemovalFromACalmCall(t *testing.T) {
	tricks := map[string]func(*relay.Relay, []byte) []byte{
		"pass digests on": func(_ *relay.Relay, b []byte) []byte { return b },
		"keep an old one": func(*relay.Relay, []byte) []byte { return nil },
		"drop the entry":  func(_ *relay.Relay, b []byte) []byte { return b[:min(len(b), 77)] },
	}
	for name, trick := range tricks {
		for seed := range uint64(4) {
			w := calmWorld(t, seed, seed%2 == 0)
			in := w.becalm("a", "b", "c")
			w.run(time.Duration(seed) * 230 * time.Millisecond)
			w.unnotified, w.lying, w.digest, in[0].deaf = true, true, trick, true
			w.remove("a")
			since := w.Now()
			w.run(3 * time.Second)
			for _, other := range in[1:] {
				heard := in[0].heard[other.label]
				if last := heard[len(heard)-1] - since; last > 2*time.Second {
					t.Errorf("with seed %d they %s, and it hears %s for %v", seed, name, other.label, last)
				}
			}
		}
	}
}

// The relays pass on only digests that list no call. One of those excuses the Hello that would have told the party.
func TestACalmPartyWhoseWelcomeIsLostStillLearnsOfARemoval(t *testing.T) {
	for seed := range uint64(8) {
		w := calmWorld(t, seed, true)
		in := w.becalm(two...)
		removed, other := in[0], in[1]
		w.unnotified, w.lying, removed.deaf = true, true, true
		empty := len(w.registrars[0].Digest(w.now(), false))
		w.digest = func(_ *relay.Relay, b []byte) []byte {
			if len(b) > empty {
				return nil
			}
			return b
		}
		w.remove("a")
		since := w.Now()
		for other.hellos == 0 && w.Now() < since+time.Minute {
			w.run(time.Millisecond)
		}
		other.deaf = true // for this one answer
		w.run(10 * hop)
		other.deaf = false
		w.run(20 * time.Second)
		heard := removed.heard[other.label]
		if last := heard[len(heard)-1] - since; last > 6*time.Second { // the Hello is repeated within 4 s
			t.Errorf("with seed %d it hears the other for %v", seed, last)
		}
	}
}

func TestOneStolenRelayCostsACalmCallNothing(t *testing.T) {
	w := calmWorld(t, 1, false)
	in := w.becalm(two...)
	for _, stolen := range []*relay.Relay{w.relay, w.standby} {
		w.digest = func(r *relay.Relay, b []byte) []byte {
			if r == stolen {
				return nil
			}
			return b
		}
		w.run(20 * time.Second)
		w.digest = nil
		w.run(time.Second)
	}
	w.silent(in...)
}

func TestAPartyWatchesWhileItGetsNoDigests(t *testing.T) {
	w := calmWorld(t, 1, true)
	in := w.becalm(two...)
	w.digest = func(*relay.Relay, []byte) []byte { return nil }
	if w.run(time.Minute); in[0].Hello().Calm || in[0].hellos > 2 {
		t.Errorf("it has said %d Hellos, and is calm: %v", in[0].hellos, in[0].Hello().Calm)
	}
	w.digest, in[0].hellos = nil, 0
	w.run(2 * time.Second)
	w.silent(in[0])
}

func TestACalmCallAsksNothingOfCoordinatorsThatHaveComeBack(t *testing.T) {
	w := calmWorld(t, 1, true)
	in := w.becalm(two...)
	for _, n := range w.registrars {
		n.down = true
	}
	w.run(15 * time.Second)
	for _, d := range in {
		d.cut = [3]bool{true, true, true} // as if they had too much to do
	}
	for _, n := range w.registrars {
		n.down = false
	}
	w.run(3 * time.Second)
	in[0].hellos, in[1].hellos = 0, 0
	w.run(30 * time.Second)
	w.silent(in...)
}

func TestAnIsolatedRegistrarSignsNoDigests(t *testing.T) {
	w := calmWorld(t, 1, true)
	for i, n := range w.registrars {
		n.isolated = true
		if w.run(2 * time.Second); n.Digest(w.now(), false) != nil {
			t.Errorf("registrar %d still signs", i)
		}
		n.isolated = false
		if w.run(5 * time.Second); n.Digest(w.now(), false) == nil {
			t.Errorf("registrar %d does not sign again", i)
		}
	}
}

// The relays hide the notification, so only the digests' era tells the parties that they have something to learn.
func TestACalmCallChecksInOnceARelayHasBeenRevoked(t *testing.T) {
	need.Time(t)
	t.Parallel()
	w := calmWorld(t, 1, true)
	in := w.becalm(two...)
	for _, n := range w.registrars {
		n.Revoke(w.now(), "another")
	}
	if w.run(2*meet.CheckInEvery + 10*time.Second); in[0].hellos != 1 || in[1].hellos != 1 {
		t.Errorf("they said %d and %d Hellos", in[0].hellos, in[1].hellos)
	}
}
