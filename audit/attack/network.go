//go:build linux

package attack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	ipHeader, udpHeader = 20, 8
	// thiefPort is no party's.
	thiefPort = 19999
	// floodRate is what one core can send, beside everything else.
	floodRate = 100_000
)

// meddle sees every UDP packet that comes to the rig's router, and sends each again: at once or seconds later, whole or
// altered, from its own address or another. The honest calls' record shows whether it did harm.
func (a *attacker) meddle() error {
	ipv4 := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, syscall.ETH_P_IP))
	in, err1 := syscall.Socket(syscall.AF_PACKET, syscall.SOCK_DGRAM, int(ipv4))
	out, err2 := syscall.Socket(syscall.AF_INET, syscall.SOCK_RAW, syscall.IPPROTO_RAW)
	if err := errors.Join(err1, err2, syscall.SetsockoptTimeval(in, syscall.SOL_SOCKET, syscall.SO_RCVTIMEO, &syscall.Timeval{Sec: 1})); err != nil {
		return err
	}
	defer syscall.Close(in)
	defer syscall.Close(out)
	var late sync.WaitGroup
	var readable error
	var copied atomic.Int64
	for b, until := make([]byte, 1<<16), now()+15*time.Second; now() < until; {
		n, _ := syscall.Read(in, b)
		if n < ipHeader+udpHeader+headerSize || b[9] != syscall.IPPROTO_UDP || b[ipHeader+6]|b[ipHeader+7] == 0 { // only our own copies have no checksum
			continue
		}
		if bytes.Contains(b[:n], []byte(a.Mark)) {
			readable = errors.New("media can be read on the wire")
		}
		packet := spoil(slices.Clone(b[:n]))
		late.Go(func() {
			time.Sleep([]time.Duration{0, 0, rand.N(time.Second), rand.N(5 * time.Second)}[rand.N(4)])
			if syscall.Sendto(out, packet, 0, &syscall.SockaddrInet4{Addr: [4]byte(packet[16:])}) == nil {
				copied.Add(1)
			}
		})
	}
	late.Wait()
	a.sent = int(copied.Load())
	return errors.Join(readable, unless(a.sent > 0, "copied no packet"))
}

// spoil takes a packet with its IP and UDP headers.
func spoil(packet []byte) []byte {
	ip, b := packet[:ipHeader], packet[ipHeader:]
	turnBack := func() {
		copy(ip[12:], slices.Concat(ip[16:20], ip[12:16]))
		b[0], b[1], b[2], b[3] = b[2], b[3], b[0], b[1] // the ports
	}
	switch payload := b[udpHeader:]; rand.N(8) {
	case 0, 1:
		binary.BigEndian.PutUint16(b, thiefPort)
	case 2:
		payload[rand.N(len(payload))] ^= 1 << rand.N(8)
	case 3: // a counter far ahead, to push the replay window past the real packets
		payload[8] = 0x7f
	case 4: // back to its sender
		turnBack()
	case 5: // a Notice, which has no MAC, that the sender has lost its seat or its address
		turnBack()
		payload[0], payload[2], payload[3] = typeNotice, 0, 0
		b = slices.Concat(b[:udpHeader+headerSize], noise(cookieSize), []byte{5 + byte(rand.N(2))})
	}
	binary.BigEndian.PutUint32(b[4:], uint32(len(b))<<16)
	return slices.Concat(ip, b)
}

func (a *attacker) floodRelays() error {
	p, _ := a.pair()
	busiest := a.Busiest()
	p.conn = dial(busiest.Addr)
	p.seated = seatKey(p.Secret, busiest.Name)
	before := busiest.Metrics()
	garbage := noise(1400)
	for _, packet := range []func() []byte{
		func() []byte { return garbage[rand.N(len(garbage)):] },
		p.media,
		func() []byte { return p.join(failover) }, // with a real ticket, and another relay's cookie
	} {
		pace(floodRate, 3*time.Second, func() { p.send(packet()) })
	}
	const resident = "process_resident_memory_bytes"
	after := busiest.Metrics()
	grew := (after[resident] - before[resident]) / 1e6
	a.remark = fmt.Sprintf("the relay grew by %.0f MB", grew)
	return unless(after != nil && grew < 50, "%s", a.remark)
}
