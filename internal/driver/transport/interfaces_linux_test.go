package transport

import (
	"bytes"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/lab/plumb"
	"github.com/harborline/harborline/internal/proving/need"
)

// A phone is a network namespace with two interfaces, each with a default route.
type phone struct {
	t       *testing.T
	space   *plumb.Space
	routers map[string]*plumb.Router
}

var faraway = netip.MustParseAddrPort("198.18.0.1:7400")

func newPhone(t *testing.T) phone {
	need.Root(t)
	p := phone{t: t, routers: map[string]*plumb.Router{}}
	var err error
	p.space, err = plumb.NewSpace()
	p.must(err)
	t.Cleanup(p.space.Close)
	for i, name := range []string{"lte", "wifi"} {
		p.routers[name], err = plumb.NewRouter(p.space, name, i, netip.AddrFrom4([4]byte{198, 19, byte(i), 2}))
		p.must(err)
		t.Cleanup(p.routers[name].Close)
	}
	return p
}

func (p phone) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p phone) eventually(what string, holds func() bool) {
	p.t.Helper()
	for limit := time.Now().Add(30 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			p.t.Fatal("never happened:", what)
		}
	}
}

func (p phone) finds(want ...string) (found []Interface) {
	p.t.Helper()
	p.eventually("finding "+want[0], func() bool {
		p.space.Do(func() error {
			found = (&Access{Networks: AnyOf{}, Coordinators: []string{faraway.String()}}).List()
			return nil
		})
		return slices.EqualFunc(found, want, func(i Interface, name string) bool { return i.Name == name })
	})
	return found
}

func TestInterfacesAreFoundAsTheyComeAndGo(t *testing.T) {
	p := newPhone(t)
	p.must(p.routers["lte"].Up())
	p.finds("lte")
	p.must(p.routers["wifi"].Up())
	p.finds("lte", "wifi")
	p.must(p.routers["lte"].Down())
	p.finds("wifi")
}

func TestAPacketLeavesByItsOwnInterface(t *testing.T) {
	p := newPhone(t)
	p.must(p.routers["lte"].Up())
	p.must(p.routers["wifi"].Up())
	for _, in := range p.finds("lte", "wifi") {
		var s *Socket
		p.must(p.space.Do(func() (err error) { s, err = Open(in, nil, func(wire.Datagram) {}); return err }))
		defer s.Close()
		p.eventually("a packet by "+in.Name, func() bool {
			p.space.Do(func() error { // where it asks for the routes
				s.Send(wire.Datagram{Addr: faraway, Data: []byte(in.Name)})
				return nil
			})
			return bytes.HasSuffix(p.routers[in.Name].Read(), []byte(in.Name))
		})
	}
}

func TestAnApplicationsOwnNetworksAreHeldTogether(t *testing.T) {
	p := newPhone(t)
	var supply Supply
	access := &Access{Networks: &supply, Coordinators: []string{faraway.String()}}
	names := map[string]string{"Wi-Fi": "wifi", "4G": "lte"}
	for name, device := range names {
		p.must(p.routers[device].Up())
		supply.Up(name, func(socket uintptr) error { return syscall.BindToDevice(int(socket), device) })
	}
	supply.Up("gone", func(uintptr) error { return syscall.ENONET })
	var found []Interface
	p.eventually("both networks", func() bool {
		p.space.Do(func() error { found = access.List(); return nil })
		return len(found) == 2 && found[0].Addr != found[1].Addr
	})
	for _, in := range found {
		var s *Socket
		p.must(p.space.Do(func() (err error) { s, err = Open(in, nil, func(wire.Datagram) {}); return err }))
		defer s.Close()
		p.eventually("a packet by "+in.Name, func() bool {
			s.Send(wire.Datagram{Addr: faraway, Data: []byte(in.Name)})
			return bytes.HasSuffix(p.routers[names[in.Name]].Read(), []byte(in.Name))
		})
	}
	supply.Down("gone")
	supply.Down(found[0].Name)
	if left := access.List(); !slices.Equal(left, found[1:]) {
		t.Errorf("after one went, the networks are %v, want %v", left, found[1:])
	}
}
