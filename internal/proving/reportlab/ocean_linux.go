package reportlab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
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
	ferry    *exec.Cmd
	moor     io.Closer // ends the ferry
	relax    func()
}

// favour puts this process, and those that it starts, before a busy machine's other work.
func favour() (relax func()) { return plumb.Favour() }

func newOcean(binary string, d Distance) (place, error) {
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
	o.relax = favour()
	if err := o.launch(binary, d); err != nil {
		o.Close()
		return nil, err
	}
	return o, nil
}

// launch starts the process that carries the packets. Among this one's clients, they were up to a second late, and then overran the queue all at once.
func (o *ocean) launch(binary string, d Distance) error {
	fd, err := unix.FcntlInt(uintptr(o.tap.Fd()), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	tap := os.NewFile(uintptr(fd), "tap")
	defer tap.Close()
	distance, _ := json.Marshal(d)
	o.ferry = exec.Command(binary, "bench", "ferry", string(distance))
	o.ferry.ExtraFiles, o.ferry.Stderr = []*os.File{tap}, os.Stderr
	if o.moor, err = o.ferry.StdinPipe(); err != nil {
		return err
	}
	return o.ferry.Start()
}

type flight struct {
	packet []byte
	due    time.Time
}

// longestQueue is the buffer of an ocean whose rate is limited.
const longestQueue = 100 * time.Millisecond

// Ferry carries the packets of the ocean that started this process, until its input ends.
func Ferry(distance string) error {
	const input, passed = 0, 3
	var d Distance
	if err := errors.Join(json.Unmarshal([]byte(distance), &d), unix.SetNonblock(passed, true)); err != nil {
		return err
	}
	plumb.Hurry()
	tap, watched := plumb.TapAt(passed), []unix.PollFd{{Fd: input, Events: unix.POLLIN}, {Fd: passed, Events: unix.POLLIN}}
	var flights []flight
	for free := time.Now(); watched[0].Revents == 0; {
		for ; len(flights) > 0 && time.Until(flights[0].due) <= 0; flights = flights[1:] {
			tap.Write(flights[0].packet) // one more loss
		}
		packet, now := bytes.Clone(tap.Read()), time.Now()
		if len(packet) < 20 {
			var until *unix.Timespec
			if len(flights) > 0 {
				until = new(unix.NsecToTimespec(int64(max(flights[0].due.Sub(now), 0))))
			}
			unix.Ppoll(watched, until, nil)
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
		flights = append(flights, flight{packet, free.Add(d.RoundTrip / 2)})
	}
	return nil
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
		if o.moor != nil {
			o.moor.Close()
			o.ferry.Wait()
		}
		o.tap.Close()
		o.Space.Close()
		o.relax()
	}
}
