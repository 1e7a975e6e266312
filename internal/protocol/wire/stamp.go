package wire

import (
	"encoding/binary"
	"time"
)

// A relay overwrites the parts of a sealed packet's header that the receiver does not need, so that
// each access link can be measured at its own far end at no cost in bytes:
//
//	as sent       type(1) from(1) to(2) seat(4)                counter(4) mac(4)
//	as forwarded  type(1) from(1) newest(2) at(2) arrived(2)   counter(4) clock(20 bits) count(12 bits)
//
// Nothing authenticates these fields, so they may steer a rate but never a deadline.
const (
	newsOffset    = 2
	counterOffset = 8

	// StampTick is the unit of a relay's clock in stamps and news.
	StampTick = 100 * time.Microsecond
	// StampClockBits and StampCountBits are the widths at which a Stamp's fields wrap.
	StampClockBits = 20
	StampCountBits = 12
)

// A Stamp says when a packet passed the relay. It measures the receiver's downlink.
type Stamp struct {
	// Clock is the relay's, in StampTicks.
	Clock uint32
	// Count is how many Media packets the relay has sent to this lane, from anyone, with this one.
	Count uint16
	News  News
}

// News tells a party how its own Media is reaching the relay by the lane that gets it. The zero value is no news.
type News struct {
	// Newest is the low bits of the highest counter, and At those of the relay's clock when it came.
	Newest, At uint16
	// Arrived has bit n set if Newest-n came.
	Arrived uint16
}

// StampClock is a relay's time as stamps give it, before it is cut to their width.
func StampClock(now time.Duration) uint32 { return uint32(now / StampTick) }

// Put writes the stamp over a packet's header.
func (s Stamp) Put(packet []byte) {
	packet[1] &^= soundBit
	binary.BigEndian.PutUint16(packet[newsOffset:], s.News.Newest)
	binary.BigEndian.PutUint16(packet[newsOffset+2:], s.News.At)
	binary.BigEndian.PutUint16(packet[newsOffset+4:], s.News.Arrived)
	binary.BigEndian.PutUint32(packet[macOffset:], s.Clock<<StampCountBits|uint32(s.Count)%(1<<StampCountBits))
}

// ParseStamp reads the header of a sealed packet that came through a relay.
func ParseStamp(packet []byte) Stamp {
	word := binary.BigEndian.Uint32(packet[macOffset:])
	return Stamp{Clock: word >> StampCountBits, Count: uint16(word % (1 << StampCountBits)), News: News{
		Newest:  binary.BigEndian.Uint16(packet[newsOffset:]),
		At:      binary.BigEndian.Uint16(packet[newsOffset+2:]),
		Arrived: binary.BigEndian.Uint16(packet[newsOffset+4:]),
	}}
}

// WithholdNews erases the news from a packet on its way to a party. Runners do so while a scenario holds feedback.
func WithholdNews(packet []byte) {
	if len(packet) >= HeaderSize && Type(packet[0]).Sealed() {
		clear(packet[newsOffset:counterOffset])
	}
}
