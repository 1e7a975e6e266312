package endpoint_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/bulk"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// A transfer is a file with an application at each end, which writes and reads what it can at every tick.
type transfer struct {
	out        *bulk.Outgoing
	in         *bulk.Incoming
	sent, read []byte
}

func (d *device) sendFile(to *device, size int) *transfer {
	d.w.t.Helper()
	x, name := &transfer{sent: make([]byte, size)}, fmt.Sprint(d.w.rand.Uint64())
	rand.NewChaCha8([32]byte{byte(size)}).Read(x.sent)
	var err error
	if x.out, err = d.OfferFile(d.now(), to.who.Party, event.File{Name: name, Size: int64(size)}); err != nil {
		d.w.t.Fatal(err)
	}
	b := make([]byte, 50_001)
	var step func()
	step = func() {
		x.out.Write(x.sent[size-int(x.out.Unwritten()):])
		if x.in != nil {
			x.read = append(x.read, b[:x.in.Read(b)]...)
		} else {
			x.accept(to, name)
		}
		if x.out.Outcome == bulk.Open {
			d.w.After(tick, step)
		}
	}
	step()
	return x
}

func (x *transfer) accept(by *device, name string) {
	for _, offer := range eventsOf[event.FileOffer](by) {
		if in, err := by.OfferedFile(offer.ID); err == nil && offer.Name == name {
			x.in = in
			in.Accept()
		}
	}
}

func (x *transfer) mustArrive(t *testing.T) {
	t.Helper()
	if x.out.Outcome != bulk.Done || !bytes.Equal(x.read, x.sent) {
		t.Errorf("it ended as %q, with %d of %d bytes read", x.out.Outcome, len(x.read), len(x.sent))
	}
}

func TestFilesOfAnySizeArriveThroughLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	in := w.gather(three...)
	w.loss = 0.05
	var all []*transfer
	for _, size := range []int{0, 1, 63, 64, 65, 1088, 1<<20 - 1, 1 << 20, 1<<20 + 1} {
		all = append(all, in[size%3].sendFile(in[(size+1)%3], size))
	}
	w.run(15 * time.Second)
	for _, x := range all {
		x.mustArrive(t)
	}
}

func TestAFileOutlastsTheSleepOfEitherEnd(t *testing.T) {
	t.Parallel()
	for sleeper := range 2 {
		w := newWorld(t, 1)
		in := w.gather("a", "b")
		x := in[0].sendFile(in[1], 2_500_000)
		w.run(2 * time.Second)
		if in[sleeper].off = true; len(x.read) == 0 || x.out.Outcome != bulk.Open {
			t.Fatal("it is not on its way")
		}
		w.run(40 * time.Second)
		in[sleeper].off = false
		w.run(20 * time.Second)
		x.mustArrive(t)
	}
}

func TestAFileGoesBetweenTwoWhoOnlyListen(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.listening = true
	in := w.gather("a", "b")
	for range 2 {
		x := in[0].sendFile(in[1], 500_000)
		w.run(10 * time.Second)
		x.mustArrive(t)
	}
}

func TestAFileCrossesAPathThatPassesOnlySmallPackets(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	in := w.gather("a", "b")
	w.drops = func(_ netip.AddrPort, bytes int) bool { return bytes > 600 }
	x := in[0].sendFile(in[1], 500_000)
	w.run(20 * time.Second)
	x.mustArrive(t)
}

func TestBothEndsOfAFileAreToldWhenOneGoes(t *testing.T) {
	t.Parallel()
	for leaver := range 2 {
		for _, crashes := range []bool{false, true} {
			w := newWorld(t, 1)
			in := w.gather("a", "b")
			x := in[0].sendFile(in[1], 5_000_000)
			w.run(time.Second)
			if in[leaver].off = crashes; crashes {
				w.dial(in[leaver].who.Party, in[leaver].who.Party+"'s")
			} else {
				in[leaver].Hangup(w.now())
			}
			w.run(5 * time.Second)
			for end, how := range []bulk.Outcome{x.out.Outcome, x.in.Outcome} {
				if crashed := crashes && end == leaver; how != bulk.Left && !crashed {
					t.Errorf("end %d went (crash %v), and end %d has %q", leaver, crashes, end, how)
				}
			}
		}
	}
}

func TestAFileIsOfferedOnlyToAPartyOfTheCall(t *testing.T) {
	w := newWorld(t, 1)
	a := w.gather("a", "b")[0]
	for _, to := range []string{"a", "c", ""} {
		if _, err := a.OfferFile(w.now(), to, event.File{Name: "x"}); !errors.Is(err, bulk.ErrLeft) {
			t.Errorf("to %q: %v", to, err)
		}
	}
}

func TestNoneOfManySmallFilesIsLeftBehind(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	in := w.gather("a", "b")
	var open []*transfer
	for sent := 0; sent < 600 || len(open) > 0; w.run(tick) {
		open = slices.DeleteFunc(open, func(x *transfer) bool {
			if x.out.Outcome != bulk.Open {
				x.mustArrive(t)
			}
			return x.out.Outcome != bulk.Open
		})
		for ; len(open) < bulk.MaxOpen && sent < 600; sent++ {
			open = append(open, in[0].sendFile(in[1], 100))
		}
	}
}
