package kernel

import (
	"cmp"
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

func namespace() string {
	name, _ := os.Readlink("/proc/thread-self/ns/net")
	return name
}

func (f *Forwarder) attach(devices []net.Interface) (added []string, failed error) {
	for _, device := range devices {
		if f.links[device.Index] != nil {
			continue
		}
		if err := cmp.Or(f.hook(device.Index, f.objects.Learn, ebpf.AttachTCXEgress), f.hook(device.Index, f.objects.Forward, ebpf.AttachTCXIngress)); err != nil {
			f.detach(device.Index)
			failed = fmt.Errorf("attaching to %s, which needs Linux 6.6: %w", device.Name, err)
		} else {
			added = append(added, device.Name)
		}
	}
	return added, failed
}

func (f *Forwarder) hook(device int, program *ebpf.Program, at ebpf.AttachType) error {
	l, err := link.AttachTCX(link.TCXOptions{Interface: device, Program: program, Attach: at})
	if err == nil {
		f.links[device] = append(f.links[device], l)
	}
	return err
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
