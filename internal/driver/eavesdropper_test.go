package driver

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/mirror"
	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestAWatchIsNotReliedOnIfAnEavesdroppersCopyAlwaysComesFirst(t *testing.T) {
	secret, random := wire.Key{1, 2}, rand.New(rand.NewPCG(1, 2))
	own, theirs := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:1")
	all, key := mirror.NewWatches(secret), meet.Watch{Seat: 7}.Key(secret)
	var w signalling.Watch
	for now := w.Due; now < time.Second; now = w.Due {
		sent := w.Next(now, random, key)
		answer := func(_ netip.AddrPort, packet []byte) { w.Receive(now, random, packet) }
		if all.Receive(now, theirs, sent, answer); all.Receive(now, own, sent, answer) || w.Silent() {
			return
		}
	}
	t.Error("no watch of its own was taken, and it takes one to have been")
}

// A sayer is a network that takes Hellos, and tells of one that says NoUDP.
type sayer chan struct{}

func (s sayer) Conn(int) signalling.Conn { return s }
func (s sayer) Dial()                    {}
func (s sayer) Close()                   {}

func (s sayer) Send(r *signalling.Request) {
	if r.Hello.NoUDP && len(s) == 0 {
		s <- struct{}{}
	}
}

func TestAPartyWhoseWatchIsCopiedAsksForOneByHTTPS(t *testing.T) {
	t.Parallel()
	d := Start(Config{Networks: noNetworks(), Coordinators: []string{"127.0.0.1:1"}})
	defer d.Stop()
	secret := wire.Key{1, 2}
	d.step(func(time.Duration) { d.meeting.watchKey = meet.Watch{Seat: 7}.Key(secret) })
	theirs, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer theirs.Close()
	ours, err := net.Dial("udp", theirs.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	go d.watchFrom(t.Context(), ours, 0)
	go func() { // each watch comes first from the eavesdropper, and both answers reach the party
		all, b := mirror.NewWatches(secret), make([]byte, wire.MaxDatagram)
		for n, party, err := theirs.ReadFrom(b); err == nil; n, party, err = theirs.ReadFrom(b) {
			for _, from := range []string{"192.0.2.2:1", "192.0.2.1:1"} {
				all.Receive(0, netip.MustParseAddrPort(from), b[:n], func(_ netip.AddrPort, packet []byte) { theirs.WriteTo(packet, party) })
			}
		}
	}()
	said := make(sayer, 1)
	for began := time.Now(); len(said) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("it relies on the watch that the eavesdropper has")
		}
		d.step(func(now time.Duration) {
			d.greeter.SetNetworks()
			d.greeter.SetNetworks(said)
			d.greeter.Poll(now, meet.Hello{Note: meet.Note{Version: 1}})
		})
	}
}
