package kernel

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
)

func TestACeilingStopsThePicturesOfThoseWhoObeyAndThenTheirSound(t *testing.T) {
	f, _ := ringed(t)
	key := wire.Key{1}
	_, dues := f.Seat(1, 0, key, [wire.LanesPerParty]relay.Peer{{Addr: netip.MustParseAddrPort("198.18.0.2:9")}})
	counter := uint32(0)
	// passes sends a packet once the party owes so much. With nobody else seated, one that passes has no receiver.
	passes := func(h wire.Header, owed time.Duration) bool {
		counter++
		h.Seat, h.Counter = 1, counter
		packet := append(h.Append(nil), make([]byte, 100-wire.HeaderSize)...)
		key.Sign(packet)
		before := f.Counts().Drops["no_receiver"]
		f.truce.leaseEnd.Store(int64(monotonic() + time.Hour))
		dues.Ceiling.Store(int64(monotonic() + owed))
		f.arrive(t, 7500, packet, 0)
		return f.Counts().Drops["no_receiver"] > before
	}
	picture, sound, feedback := wire.Header{Type: wire.Media}, wire.Header{Type: wire.Media, SoundAlone: true}, wire.Header{Type: wire.Feedback}
	if f.Enforce(time.Second); !passes(picture, time.Hour) {
		t.Error("a party that obeys no ceiling was held to one")
	}
	if dues.Obeys.Store(true); passes(picture, time.Hour) || passes(sound, time.Hour) {
		t.Error("a party passed that was far over the ceiling")
	}
	between := relay.SignalBurst - 10*time.Millisecond
	// A busy machine may use up what is owed before the packet comes, so the picture has a few tries.
	stopped := false
	for range 3 {
		stopped = stopped || !passes(picture, between)
	}
	if !stopped || !passes(sound, between) || !passes(feedback, between) {
		t.Error("pictures did not give way before sound and feedback")
	}
	if !passes(picture, 0) || time.Duration(dues.Ceiling.Load())-monotonic() < 100*time.Second {
		t.Error("a picture under the ceiling was stopped, or not charged")
	}
	if f.Enforce(0); !passes(picture, time.Hour) {
		t.Error("the ceiling was not lifted")
	}
}
