package relay

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

func (c *caller) media(size int, marked bool) []byte {
	packet := c.sealed(wire.Media, size, 0xffff)
	if marked {
		wire.MarkSound(packet)
		c.bearer.Sign(packet)
	}
	return packet
}

// spared is what a driver that is behind does with a packet.
func (r *rig) spared(from Peer, packet []byte) bool {
	h, _ := wire.ParseHeader(packet)
	return ClaimsSound(h, len(packet)) && !r.OverSoundShare(r.now, from, h, packet) && r.Receive(r.now, from, packet, r.send) == Kept
}

func TestAPartyThatPassesAllOffAsSoundGetsOnlySoundsShare(t *testing.T) {
	for _, claim := range []struct {
		size   int
		marked bool
	}{{1100, true}, {MostSmall, false}, {30, true}} {
		r := newRig(t, Config{Capacity: 1})
		a, _ := r.seated(1, 0), r.seated(1, 1)
		const seconds = 10.0
		packets := 0.0
		for end := r.now + seconds*time.Second; r.now < end; r.now += time.Millisecond {
			if r.spared(a.peer, a.media(claim.size, claim.marked)) {
				packets++
			}
		}
		if pps, kbps := packets/seconds, packets*float64(claim.size)*8/1000/seconds; pps > 215 || kbps > 275 || pps < 195 && kbps < 250 {
			t.Errorf("%+v: %.0f packets and %.0f kbit a second were spared", claim, pps, kbps)
		}
	}
}

func TestMarkedSoundIsSparedThoughItsPartysSmallPicturesAreOverTheShare(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	a, _ := r.seated(1, 0), r.seated(1, 1)
	for ms := range 5000 {
		r.now += time.Millisecond
		if r.spared(a.peer, a.media(MostSmall, false)); ms%20 == 0 && !r.spared(a.peer, a.media(520, true)) {
			t.Fatalf("music was shed after %d ms", ms)
		}
	}
}

func TestOthersCannotUseUpAPartysShareOfSound(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	a, _ := r.seated(1, 0), r.seated(1, 1)
	replayed := a.media(1000, true)
	r.deliver(a.peer, append([]byte{}, replayed...))
	for range 100 {
		forged := a.media(1000, false)
		wire.MarkSound(forged)
		if r.spared(a.peer, forged) || r.spared(a.peer, replayed) || r.spared(r.newPeer(), a.media(1000, true)) {
			t.Fatal("a packet that was forged, replayed or from elsewhere was forwarded")
		}
	}
	if !r.spared(a.peer, a.media(120, false)) {
		t.Error("the party's own sound was shed")
	}
}
