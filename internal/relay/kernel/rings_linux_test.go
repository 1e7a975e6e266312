package kernel

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/cilium/ebpf"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay/ring"
)

// envelopeOf is the nth of a browser's datagrams, whose sizes run through all that a frame holds.
func envelopeOf(n int) []byte {
	b := bytes.Repeat(binary.BigEndian.AppendUint32([]byte{2 << 6}, uint32(n)), 300)
	return b[:16+n*37%1457]
}

// ringed returns a program that is not attached, with one worker's ring.
func ringed(t *testing.T) (*Forwarder, *ring.Ring) {
	need.Root(t)
	f := &Forwarder{placeOf: map[uint32]uint32{}, lastPlace: map[uint32]uint32{}, lastID: map[uint32]uint32{}}
	own := netip.MustParseAddr("198.18.0.1")
	if err := f.load(Config{Listen: netip.AddrPortFrom(own, 7500), WebPort: 7501, Workers: 1, Now: monotonic}, []netip.Addr{own}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	r, err := ring.Open()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	if err := f.Divert([]*ring.Ring{r}); err != nil {
		t.Fatal(err)
	}
	f.Renew()
	return f, r
}

// arrive runs the program on a datagram from 198.18.0.2:9 that came at a time by the wall clock, or with no stamp at 0.
func (f *Forwarder) arrive(t *testing.T, port uint16, datagram []byte, came int64) {
	frame := append([]byte{12: 8, 14: 0x45, 23: 17, 26: 198, 18, 0, 2, 198, 18, 0, 1, 0, 9, 41: 0}, datagram...)
	binary.BigEndian.PutUint16(frame[16:], uint16(len(frame)-14))
	binary.BigEndian.PutUint16(frame[36:], port)
	binary.BigEndian.PutUint16(frame[38:], uint16(len(frame)-34))
	const stampOffset = 152 // in struct __sk_buff
	context := binary.NativeEndian.AppendUint64(make([]byte, stampOffset), uint64(came))
	if _, err := f.objects.Forward.Run(&ebpf.RunOptions{Data: frame, Context: context}); err != nil {
		t.Fatal(err)
	}
}

func TestARingKeepsPacketsWholeAndInOrderThroughBothItsBuffersAndCountsWhatOverflows(t *testing.T) {
	f, r := ringed(t)
	sent, taken := 0, 0
	send := func(n int) {
		for range n {
			f.arrive(t, 7501, envelopeOf(sent), 0)
			sent++
		}
	}
	take := func(batches int) {
		for range batches {
			for i := range r.Fill(ring.MostInHand) {
				if from, port, got := r.Packet(i); from.String() != "198.18.0.2:9" || port != 7501 || !bytes.Equal(got, envelopeOf(taken)) {
					t.Fatalf("packet %d came from %v to %d as %x", taken, from, port, got)
				}
				if taken++; r.Waited(time.Now()) > time.Hour {
					t.Fatalf("packet %d has no time", taken)
				}
			}
			r.Done()
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 80 { // the first buffer holds about 220, and the second 7,000
		send(random.IntN(700))
		take(random.IntN(14))
	}
	if take(200); taken != sent {
		t.Fatalf("%d of %d came", taken, sent)
	}
	before := sent
	send(10_000)
	kept := 0
	for n := 1; n > 0; kept += n {
		n = r.Fill(ring.MostInHand)
		r.Done()
	}
	if lost := int(f.Counts().Lost); kept < 6000 || kept+lost != sent-before || lost == 0 {
		t.Errorf("of 10,000 at once, %d were kept and %d counted as lost", kept, lost)
	}
}
