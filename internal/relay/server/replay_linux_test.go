package server

import (
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// withOptions gives the caller's packets an IP option that does nothing. The kernel's program leaves those to the process.
func (c *caller) withOptions() {
	raw, err := c.conn.(*net.UDPConn).SyscallConn()
	c.must(err)
	level, name, option := unix.IPPROTO_IP, unix.IP_OPTIONS, "\x01\x01\x01\x01"
	if c.addr.Addr().Is6() {
		level, name, option = unix.IPPROTO_IPV6, unix.IPV6_DSTOPTS, "\x00\x00\x01\x04\x00\x00\x00\x00"
	}
	var refused error
	c.must(raw.Control(func(fd uintptr) { refused = unix.SetsockoptString(int(fd), level, name, option) }))
	if errors.Is(refused, unix.EPERM) {
		c.Skip("IPv6 options need root")
	}
	c.must(refused)
}

func TestARecordingIsNotForwardedAgainHoweverItIsWrapped(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b := r.seated(1, 0), r.seated(1, 1)
		a.reachInKernel(b)
		var recording [][]byte
		for range 100 {
			recording = append(recording, a.reach(wire.Media, 1000, b))
		}
		a.counters[0] += 3000 // ten seconds of a call
		a.reach(wire.Media, 100, b)

		a.withOptions()
		for _, packet := range recording {
			a.send(packet)
			time.Sleep(time.Millisecond)
		}
		again := 0
		b.gotNothing(a, func(got []byte) bool {
			if slices.ContainsFunc(recording, func(sent []byte) bool { return sameButForStamp(got, sent) }) {
				again++
			}
			return false
		})
		if again > 0 {
			r.Errorf("%d of %d old packets were forwarded a second time", again, len(recording))
		}
	})
}
