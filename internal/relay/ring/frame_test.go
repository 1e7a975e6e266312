package ring

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

func onesSum(b []byte) (sum uint32) {
	for i, c := range b {
		sum += uint32(c) << (8 - i%2*8)
	}
	return sum % 0xffff
}

func FuzzFramesAreReadAsTheyWereWritten(f *testing.F) {
	f.Add([]byte("fromdest"), []byte("odd"))
	f.Add(bytes.Repeat([]byte{0xfe}, 32), bytes.Repeat([]byte{0xff}, 1168))
	f.Fuzz(func(t *testing.T, addresses, datagram []byte) {
		parse(datagram)
		from, ok := netip.AddrFromSlice(addresses[:len(addresses)/2])
		to, _ := netip.AddrFromSlice(addresses[len(addresses)/2:])
		if !ok || len(addresses)%2 != 0 || len(datagram) > 1500 {
			return
		}
		hop := Hop{From: netip.AddrPortFrom(from, 443), To: netip.AddrPortFrom(to, 50000)}
		h := hop.Headers()
		frame := append(make([]byte, h.size), datagram...)
		h.put(frame)
		ip, udp := frame[ethernetSize:], frame[h.size-udpSize:]
		finish(udp)
		if source, port, got := parse(ip); source != hop.From || port != 50000 || !bytes.Equal(got, datagram) {
			t.Errorf("it came from %v to port %d, as % x", source, port, got)
		}
		if from.Is4() && onesSum(ip[:ipv4Size]) != 0 {
			t.Errorf("% x has a bad checksum", ip[:ipv4Size])
		}
		if be.Uint16(udp[6:]) == 0 || onesSum(slices.Concat(addresses, []byte{0, protocolUDP}, udp[4:6], udp)) != 0 {
			t.Errorf("% x has a bad checksum", udp[:udpSize])
		}
	})
}

func TestEveryLengthHasTheRightSum(t *testing.T) {
	b := make([]byte, 1500)
	rand.NewChaCha8([32]byte{}).Read(b)
	for n := range b {
		plain, rest := sumPlain(b[:n])
		if want := onesSum(b[:n]); uint32(sum(b[:n]))%0xffff != want || (uint32(plain<<8%0xffff)+onesSum(rest))%0xffff != want {
			t.Fatalf("the sum of %d bytes is wrong", n)
		}
	}
}
