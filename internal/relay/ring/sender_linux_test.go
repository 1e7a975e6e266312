package ring

import (
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/harborline/harborline/internal/proving/lab/plumb"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestFramesWaitForACardOnlyWhileTheyAreFresh(t *testing.T) {
	need.Root(t)
	space, err := plumb.NewSpace()
	if err != nil {
		t.Fatal(err)
	}
	defer space.Close()
	do := func(f func() error) {
		t.Helper()
		if err := space.Do(f); err != nil {
			t.Fatal(err)
		}
	}
	var s *Sender
	card := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "a", NumRxQueues: 1, NumTxQueues: 1}, PeerName: "b"}
	do(func() error { return netlink.LinkAdd(card) })
	do(func() error { return netlink.LinkSetUp(card) })
	device := net.Interface{Index: card.Index, Name: card.Name}
	do(func() error { s, err = OpenSender(device); return err })
	defer s.Close()
	if err := space.Do(func() error { _, err := OpenSender(device); return err }); !errors.Is(err, ErrNoQueue) {
		t.Errorf("a second sender on one queue got %v", err)
	}
	addr := netip.MustParseAddrPort("198.18.0.1:7")
	h := Hop{From: addr, To: addr}.Headers()
	fill := func(now time.Duration) (n int) {
		for ; s.Room(&h) != nil; n++ {
			s.Add(now, &h, 100)
		}
		return n
	}
	flush := func(oldest time.Duration, wantDropped int, wantBehind bool) {
		t.Helper()
		if dropped, behind := s.Flush(func() time.Duration { return oldest }); dropped != wantDropped || behind != wantBehind {
			t.Errorf("it dropped %d, and behind is %v", dropped, behind)
		}
	}
	do(func() error { return netlink.LinkSetDown(card) })
	fill(1)
	flush(1, 0, true)
	flush(2, depth-atOnce, true)
	do(func() error { return netlink.LinkSetUp(card) })
	for range 3 {
		if flush(2, 0, false); fill(2) != depth {
			t.Fatal("some frames' memory never came back")
		}
	}
}

func TestASenderKnowsWhenItsQueueCannotSendOrItsCardIsGone(t *testing.T) {
	need.Root(t)
	space, err := plumb.NewSpace()
	if err != nil {
		t.Fatal(err)
	}
	defer space.Close()
	addr := netip.MustParseAddrPort("198.18.0.1:7")
	h := Hop{From: addr, To: addr}.Headers()
	broken := func(s *Sender) bool {
		s.Add(0, &h, 100)
		s.Flush(func() time.Duration { return 0 })
		return s.Broken()
	}
	if err := space.Do(func() error {
		card := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "a", NumRxQueues: 2, NumTxQueues: 1}, PeerName: "b"}
		if err := errors.Join(netlink.LinkAdd(card), netlink.LinkSetUp(card)); err != nil {
			return err
		}
		var senders [2]*Sender
		for queue := range senders {
			if senders[queue], err = OpenSender(net.Interface{Index: card.Index}); err != nil { // with no name, as if its driver told of no queues
				return err
			}
			defer senders[queue].Close()
			if got := broken(senders[queue]); got != (queue == 1) {
				t.Errorf("queue %d: broken is %v", queue, got)
			}
		}
		if netlink.LinkDel(card) != nil || !broken(senders[0]) {
			t.Error("it does not miss its card")
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
}
