package kernel

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
)

// Survey finds the Ethernet interfaces that have addresses, and the addresses that the relay receives on.
func Survey(listen netip.Addr) (devices []net.Interface, own []netip.Addr, err error) {
	if listen.IsLoopback() {
		return nil, nil, errors.New("the relay listens on loopback")
	}
	all, err := net.Interfaces()
	if err != nil {
		return nil, nil, err
	}
	for _, device := range all {
		addrs, _ := device.Addrs()
		before := len(own)
		for _, a := range addrs {
			if prefix, err := netip.ParsePrefix(a.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
				own = append(own, prefix.Addr())
			}
		}
		if len(own) > before && len(device.HardwareAddr) == 6 {
			devices = append(devices, device)
		}
	}
	if len(devices) == 0 {
		return nil, nil, errors.New("no Ethernet interface has an address")
	}
	if !listen.IsUnspecified() {
		own = []netip.Addr{listen}
	}
	return devices, own, nil
}

// Follow brings the program up to date with the host's interfaces and addresses, and names the interfaces that are new to it.
// Only one goroutine may call it. In another network namespace than Attach's it does nothing.
func (f *Forwarder) Follow() (added []string, _ error) {
	if namespace() != f.namespace {
		return nil, nil
	}
	for device, links := range f.links {
		if info, err := links[0].Info(); err == nil && info.TCX().Ifindex == 0 {
			f.detach(device)
		}
	}
	devices, own, err := Survey(f.listen)
	if err != nil {
		return nil, err
	}
	added, err = f.attach(devices)
	return added, errors.Join(err, f.setAddresses(own))
}

// Overtake puts the program, on the way in or out, ahead of any others on its interfaces, and names those where it was not.
// One that ends the chain, as Cilium's do, leaves it no packet. It passes on all that is not the relay's. It is called as Follow is.
func (f *Forwarder) Overtake(in, out bool) (moved []string, failed error) {
	if namespace() != f.namespace {
		return nil, nil
	}
	for device, links := range f.links {
		for i, h := range f.hooks() {
			if wanted := [...]bool{out, in}[i]; !wanted || h.isFirst(device) {
				continue
			}
			links[i].Close() // a program may be attached only once
			ahead, err := h.attach(device, link.Head())
			if err != nil {
				failed = err
				f.detach(device) // for Follow to try afresh
				break
			}
			links[i] = ahead
			if named, err := net.InterfaceByIndex(device); err == nil && !slices.Contains(moved, named.Name) {
				moved = append(moved, named.Name)
			}
		}
	}
	return moved, failed
}

func namespace() string {
	name, _ := os.Readlink("/proc/thread-self/ns/net")
	return name
}

func (f *Forwarder) attach(devices []net.Interface) (added []string, failed error) {
	for _, device := range devices {
		if f.links[device.Index] != nil {
			continue
		}
		if err := f.hook(device.Index); err != nil {
			f.detach(device.Index)
			failed = fmt.Errorf("attaching to %s, which needs Linux 6.6: %w", device.Name, err)
		} else {
			added = append(added, device.Name)
		}
	}
	return added, failed
}

// A hook is a program, and where on an interface it runs.
type hook struct {
	program *ebpf.Program
	at      ebpf.AttachType
}

// hooks are in the order of an interface's links: out, and then in.
func (f *Forwarder) hooks() [2]hook {
	return [2]hook{{f.objects.Learn, ebpf.AttachTCXEgress}, {f.objects.Forward, ebpf.AttachTCXIngress}}
}

// hook attaches behind the programs that are there, which may be the operator's filters.
func (f *Forwarder) hook(device int) error {
	for _, h := range f.hooks() {
		l, err := h.attach(device, link.Tail())
		if err != nil {
			return err
		}
		f.links[device] = append(f.links[device], l)
	}
	return nil
}

func (h hook) attach(device int, place link.Anchor) (link.Link, error) {
	return link.AttachTCX(link.TCXOptions{Interface: device, Program: h.program, Attach: h.at, Anchor: place})
}

// isFirst is true if it cannot tell.
func (h hook) isFirst(device int) bool {
	all, err := link.QueryPrograms(link.QueryOptions{Target: device, Attach: h.at})
	info, infoErr := h.program.Info()
	if err != nil || infoErr != nil || len(all.Programs) == 0 {
		return true
	}
	id, _ := info.ID()
	return all.Programs[0].ID == id
}

func (f *Forwarder) detach(device int) {
	for _, l := range f.links[device] {
		l.Close()
	}
	delete(f.links, device)
}

func (f *Forwarder) setAddresses(own []netip.Addr) (err error) {
	for _, addr := range f.own {
		if !slices.Contains(own, addr) {
			_ = f.objects.Addresses.Delete(addr.As16()) // two interfaces may have had it
		}
	}
	f.own = own
	for _, addr := range own {
		err = errors.Join(err, f.objects.Addresses.Put(addr.As16(), uint8(1)))
	}
	return err
}
