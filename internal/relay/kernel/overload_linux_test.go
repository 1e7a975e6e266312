package kernel

import (
	"net/netip"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/ring"
)

func TestAFullRingCostsPicturesAndNoSound(t *testing.T) {
	const picture, sound, each = 1100, 150, 7000
	for _, test := range []struct {
		behind      bool
		least, most int
	}{{false, 4000, 5500}, {true, 300, 700}} {
		f, r := ringed(t)
		f.Behind(0, test.behind)
		for range each {
			f.arrive(t, 7501, append([]byte{2 << 6}, make([]byte, picture-1)...), 0)
			f.arrive(t, 7501, append([]byte{2 << 6}, make([]byte, sound-1)...), 0)
		}
		kept := map[int]int{}
		for n := 1; n > 0; {
			n = r.Fill(ring.MostInHand)
			for i := range n {
				_, _, datagram := r.Packet(i)
				kept[len(datagram)]++
			}
		}
		if shed := int(f.Counts().Drops["shed"]); kept[sound] != each || kept[picture] < test.least || kept[picture] > test.most {
			t.Errorf("%+v: by size it kept %v", test, kept)
		} else if kept[picture]+shed != each {
			t.Errorf("%+v: it kept %d pictures, and counts %d as shed", test, kept[picture], shed)
		}
	}
}

// keepToOneCore is for the rest of a test, since each core judges its own load.
func keepToOneCore(t *testing.T) {
	runtime.LockOSThread() // the thread ends with the test
	var allowed, one unix.CPUSet
	err := unix.SchedGetaffinity(0, &allowed)
	for core := 0; err == nil && one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	if err := unix.SchedSetaffinity(0, &one); err != nil {
		t.Fatal(err)
	}
}

func TestAnOverloadedCoreShedsPicturesAndWhatIsOverSoundsShare(t *testing.T) {
	f, _ := ringed(t)
	keepToOneCore(t)
	key := wire.Key{1}
	f.Seat(1, 0, key, [wire.LanesPerParty]relay.Peer{{Addr: netip.MustParseAddrPort("198.18.0.2:9")}})
	counter := uint32(0)
	// passes sends one that has waited. With nobody else seated, one that is not shed has no receiver.
	passes := func(h wire.Header, size int, waited time.Duration) bool {
		counter++
		h.Seat, h.Counter = 1, counter
		packet := append(h.Append(nil), make([]byte, size-wire.HeaderSize)...)
		key.Sign(packet)
		before := f.Counts().Drops["no_receiver"]
		f.Renew()
		f.arrive(t, 7500, packet, time.Now().Add(-waited).UnixNano())
		return f.Counts().Drops["no_receiver"] > before
	}
	const late = 5 * time.Millisecond
	media, marked, feedback := wire.Header{Type: wire.Media}, wire.Header{Type: wire.Media, SoundAlone: true}, wire.Header{Type: wire.Feedback}
	for start := time.Now(); f.Counts().Drops["shed"] == 0; time.Sleep(time.Millisecond) {
		if passes(media, 1000, late); time.Since(start) > 20*time.Second {
			t.Fatal("no picture was shed")
		}
	}
	// Each has a few tries, as a busy machine may make a packet later than it is meant to be.
	ever := func(h wire.Header, size int, waited time.Duration) bool {
		for range 3 {
			if passes(h, size, waited) {
				return true
			}
		}
		return false
	}
	if !ever(media, 120, late) || !ever(marked, 600, late) || !ever(feedback, 600, 20*late) {
		t.Error("sound or feedback was shed")
	}
	if ever(media, 600, late) || ever(marked, 120, 20*late) {
		t.Error("a late picture passed, or sound that was far too late")
	}
	start, passed := time.Now(), time.Duration(0)
	for range 200 {
		if passes(marked, 1000, late) {
			passed += 1000 * relay.SoundByteCost
		}
	}
	if most := time.Since(start) + relay.MarkedBurst + 1000*relay.SoundByteCost; passed > most {
		t.Errorf("marked pictures took %v of sound's share, of %v", passed, most)
	}
}
