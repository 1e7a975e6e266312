package steady

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/sys/wait"
)

// chronyd tells the kernel its error only at each poll, up to 1,024 s apart, and the kernel then adds 0.5 ms a second.
// Its own figure stays near a millisecond. So it is asked, as `chronyc tracking` does.
const (
	chronyFolder = "/run/chrony"
	chronyAddr   = "127.0.0.1:323"
	askEvery     = time.Second
	// mostDrift is what the kernel allows a clock, and ages an answer.
	mostDrift = 500e-6
)

// A Chrony follows what chronyd says of the wall clock. A nil one says nothing. It is safe for concurrent use.
type Chrony struct {
	addr string
	last atomic.Pointer[tracking]
}

type tracking struct {
	within time.Duration
	asked  time.Time
}

// LocalChrony returns this machine's chronyd, or nil if it has run none since it booted.
func LocalChrony() *Chrony { return findChrony(chronyFolder, netip.MustParseAddrPort(chronyAddr)) }

// findChrony looks for its socket too, since a container on the host's network sees that and not its folder.
func findChrony(folder string, at netip.AddrPort) *Chrony {
	sockets, _ := os.ReadFile("/proc/net/udp") // only Linux has it
	entry := fmt.Appendf(nil, ": %08X:%04X ", binary.NativeEndian.Uint32(at.Addr().AsSlice()), at.Port())
	if _, err := os.Stat(folder); err != nil && !bytes.Contains(sockets, entry) {
		return nil
	}
	return &Chrony{addr: at.String()}
}

// Within returns the most by which the wall clock is off, if chronyd was synchronised when it last answered.
func (c *Chrony) Within() (time.Duration, bool) {
	if c == nil {
		return 0, false
	}
	t := c.last.Load()
	if t == nil {
		return 0, false
	}
	return t.within + time.Duration(mostDrift*float64(time.Since(t.asked))), true
}

// Follow keeps Within fresh until ctx ends.
func (c *Chrony) Follow(ctx context.Context) {
	for c != nil && ctx.Err() == nil {
		c.ask()
		wait.For(ctx, askEvery)
	}
}

// AwaitStep returns once chronyd has set the clock, as it does with a step soon after a boot; or is not running; or ctx ends.
func (c *Chrony) AwaitStep(ctx context.Context) {
	for c != nil && errors.Is(c.ask(), errUnsynchronised) && wait.For(ctx, askEvery/4) {
	}
}

var errUnsynchronised = errors.New("chronyd follows no source")

// The parts of chronyd's command protocol, version 6, that its tracking needs. A request is padded to its reply's size.
const (
	trackingSize                    = 104
	requestHead, replyHead          = "\x06\x01\x00\x00\x00\x21", "\x06\x02\x00\x00\x00\x21\x00\x05\x00\x00"
	requestSequence, replySequence  = 8, 16
	atSource, atLeap                = 28, 54
	atOffset, atDelay, atDispersion = 68, 92, 96
	// ownClock is the source of a chronyd that is told to serve its own time, with no error, when it has no other.
	ownClock = 0x7f7f0101
)

func (c *Chrony) ask() error {
	t, err := c.track()
	if err != nil {
		c.last.Store(nil)
		return err
	}
	c.last.Store(&t)
	return nil
}

func (c *Chrony) track() (t tracking, _ error) {
	conn, err := net.Dial("udp", c.addr)
	if err != nil {
		return t, err
	}
	defer conn.Close()
	t.asked = time.Now()
	conn.SetDeadline(t.asked.Add(askEvery))
	be, packet, sequence := binary.BigEndian, make([]byte, trackingSize), rand.Uint32()
	copy(packet, requestHead)
	be.PutUint32(packet[requestSequence:], sequence)
	conn.Write(packet) // a failure shows in the read
	n, err := conn.Read(packet)
	switch {
	case err != nil:
		return t, err
	case n < trackingSize || string(packet[:len(replyHead)]) != replyHead || be.Uint32(packet[replySequence:]) != sequence:
		return t, errors.New("that is not chronyd's tracking")
	case be.Uint16(packet[atLeap:]) != 0 || be.Uint32(packet[atSource:]) == ownClock: // around a leap second, clocks differ by design
		return t, errUnsynchronised
	}
	t.within = chronySeconds(packet[atOffset:]) + chronySeconds(packet[atDelay:])/2 + chronySeconds(packet[atDispersion:])
	return t, nil
}

// chronySeconds reads the size of a number with a signed exponent of 7 bits and a signed coefficient of 25.
func chronySeconds(b []byte) time.Duration {
	bits := int32(binary.BigEndian.Uint32(b))
	seconds := math.Abs(math.Ldexp(float64(bits<<7>>7), int(bits>>25)-25))
	return time.Duration(math.Ceil(min(seconds, 1e9) * 1e9))
}
