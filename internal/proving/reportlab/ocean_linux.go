package reportlab

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/proving/lab/plumb"
)

// An ocean is a network namespace that meets itself at a distance. A packet sent to farShore comes back from
// there, late or not at all, with its addresses swapped, which leaves its checksums right. So the kernel's own
// TCP meets the delay and loss between coordinators, while their clients use loopback.
type ocean struct {
	*plumb.Space
	tap      *plumb.Tap
	closed   atomic.Bool
	dialling chan struct{}
	workers  sync.WaitGroup
	relax    func()
}

func newOcean(d Distance) (place, error) {
	space, err := plumb.NewSpace()
	if err != nil {
		return nil, err
	}
	o := &ocean{Space: space, dialling: make(chan struct{}, 512)}
	o.tap, err = plumb.NewTap(space, netip.MustParseAddr("10.0.0.1"))
	err = errors.Join(err, space.Do(func() error {
		return os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte(congestionControl()), 0)
	}))
	if err != nil {
		space.Close()
		return nil, err
	}
	// Behind a busy machine's other work, this process carried packets so late that a round trip of 200 ms took 900.
	o.relax = plumb.Favour()
	flights := make(chan flight, 1<<16)
	o.workers.Go(func() { o.takeOff(d, flights) })
	o.workers.Go(func() {
		for f := range flights {
			time.Sleep(time.Until(f.due))
			o.tap.Write(f.packet) // one more loss
		}
	})
	return o, nil
}

type flight struct {
	packet []byte
	due    time.Time
}

// longestQueue is the buffer of an ocean whose rate is limited.
const longestQueue = 100 * time.Millisecond

func (o *ocean) takeOff(d Distance, flights chan<- flight) {
	defer close(flights)
	var free time.Time
	for !o.closed.Load() {
		packet, now := bytes.Clone(o.tap.Read()), time.Now()
		if len(packet) < 20 {
			unix.Poll([]unix.PollFd{{Fd: int32(o.tap.Fd()), Events: unix.POLLIN}}, 100)
			continue
		} else if rand.Float64()*100 < d.LossPercent || free.Sub(now) > longestQueue {
			continue
		}
		if free.Before(now) {
			free = now
		}
		if d.Mbit > 0 {
			free = free.Add(time.Duration(float64(len(packet)) * 8000 / d.Mbit))
		}
		from, to := [4]byte(packet[12:]), [4]byte(packet[16:])
		copy(packet[12:], to[:])
		copy(packet[16:], from[:])
		flights <- flight{packet, free.Add(d.RoundTrip / 2)}
	}
}

// Dial lets few wait at once, since each takes a thread.
func (o *ocean) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	select {
	case o.dialling <- struct{}{}:
		defer func() { <-o.dialling }()
		return o.Space.Dial(ctx, network, addr)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (o *ocean) Close() {
	if !o.closed.Swap(true) {
		o.workers.Wait()
		o.tap.Close()
		o.Space.Close()
		o.relax()
	}
}
