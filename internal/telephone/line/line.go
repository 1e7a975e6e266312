// Package line is the media of one telephone call: its SDP, its RTP or SRTP, and its keys.
package line

import (
	"bytes"
	"cmp"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"

	"github.com/harborline/harborline/internal/telephone/voice"
)

const (
	// largest is the most that a packet may have.
	largest = 1500
	// replayWindow is in packets.
	replayWindow = 128
)

// Config says where lines have their sockets.
type Config struct {
	// Listen is the address, and Advertise what the far end is told of it.
	Listen, Advertise netip.Addr
	// FirstPort and LastPort bound the ports, of which the even ones are used.
	FirstPort, LastPort uint16
	// Secure has SRTP offered, and plain RTP refused.
	Secure bool
}

// A Line is safe for concurrent use.
type Line struct {
	config Config
	conn   *net.UDPConn
	keys   chan byte
	id     uint64

	mu sync.Mutex
	// far are the terms in force. signals is the address that the far end's SIP comes from, and to where its sound goes.
	far     terms
	signals netip.Addr
	to      netip.AddrPort
	// heard is when a packet last came, and from where, if one has.
	heard time.Time
	from  netip.AddrPort
	// said is our last SDP, and version its number.
	said    []byte
	version uint64

	own        crypto
	seal, open *srtp.Context
	incoming
	outgoing
}

// incoming follows the far end's one source at a time.
type incoming struct {
	buffer *voice.Buffer
	source uint32
	// stamp is its latest timestamp, and samples the same with no wrapping.
	stamp   uint32
	samples int64
	// pressed is the timestamp of the last key, if there has been one.
	pressed    uint32
	anyPressed bool
}

type outgoing struct {
	encoder *voice.Encoder
	header  rtp.Header
	packet  []byte
	dialler dialler
}

// Open takes a port, and reads from it until Close.
func Open(c Config) (*Line, error) {
	l := &Line{config: c, keys: make(chan byte, mostKeys), id: uint64(rand.Uint32())}
	l.header = rtp.Header{Version: 2, SSRC: rand.Uint32(), SequenceNumber: uint16(rand.N(1 << 15)), Timestamp: rand.Uint32()}
	first := (int(c.FirstPort) + 1) / 2
	count := int(c.LastPort)/2 - first + 1
	err := errors.New("none is even")
	for i, from := 0, rand.N(max(count, 1)); i < count && err != nil; i++ {
		l.conn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(c.Listen, uint16(2*(first+(from+i)%count)))))
	}
	if err != nil {
		return nil, fmt.Errorf("no port for media is free from %d to %d: %w", c.FirstPort, c.LastPort, err)
	}
	go l.read()
	return l, nil
}

// Close frees its port.
func (l *Line) Close() { l.conn.Close() }

func newKey() string {
	key := make([]byte, keySize+saltSize)
	crand.Read(key)
	return string(key)
}

// Offer returns SDP, whose answer goes to Agree.
func (l *Line) Offer() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	formats := offered
	if l.far.codec != "" {
		formats = []format{l.far.format}
	} else if l.config.Secure && l.own.key == "" {
		l.own = crypto{"1", suite, newKey()}
	}
	return l.say(formats, terms{sends: true, takes: true, before: l.far.before, after: l.far.after})
}

// Answer agrees to an offer that came by SIP from an address, and returns the SDP that says so.
func (l *Line) Answer(offer []byte, from netip.Addr) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.agree(offer, from); err != nil {
		return nil, err
	}
	return l.say([]format{l.far.format}, l.far), nil
}

// Agree takes the answer to an Offer.
func (l *Line) Agree(answer []byte, from netip.Addr) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.agree(answer, from)
}

func (l *Line) say(formats []format, far terms) []byte {
	at := netip.AddrPortFrom(l.config.Advertise, l.conn.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	if !bytes.Equal(l.said, describe(l.id, l.version, at, formats, l.own, far)) {
		l.version++
		l.said = describe(l.id, l.version, at, formats, l.own, far)
	}
	return l.said
}

// agree changes nothing if it fails.
func (l *Line) agree(body []byte, from netip.Addr) error {
	t, err := readTerms(body)
	if err != nil {
		return err
	}
	if t.key == "" && (l.config.Secure || l.own.key != "") {
		return errors.New("its sound would not be encrypted: it must be RTP/SAVP")
	}
	// A context that is kept goes on counting its packets, as the far end's does.
	own, seal, open := l.own, l.seal, l.open
	if t.key != "" {
		own = crypto{t.tag, t.suite, cmp.Or(own.key, newKey())}
	}
	if seal == nil || own.suite != l.own.suite {
		seal, err = own.context()
	}
	if err == nil && (t.key != l.far.key || t.suite != l.far.suite) {
		open, err = t.context(srtp.SRTPReplayProtection(replayWindow))
	}
	if err != nil {
		return err
	}
	if t.codec != l.far.codec {
		l.buffer, l.encoder = voice.NewBuffer(t.codec, t.codec.Rate()), voice.NewEncoder(t.codec, t.codec.Rate())
	}
	if t.addr != l.far.addr {
		l.to, l.from = t.addr, netip.AddrPort{}
	}
	l.far, l.signals, l.heard, l.own, l.seal, l.open = t, from, time.Now(), own, seal, open
	return nil
}

// Silent is for how long nothing has come that should have.
func (l *Line) Silent() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.far.sends || !l.far.takes { // one who holds us may send no music
		return 0
	}
	return time.Since(l.heard)
}

// Codec is the one agreed, or "".
func (l *Line) Codec() voice.Codec {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.far.codec
}

func (l *Line) read() {
	for b := make([]byte, largest); ; {
		n, from, err := l.conn.ReadFromUDPAddrPort(b)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			l.receive(netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), b[:n])
		}
	}
}

// mayBeFar reports whether plain RTP is taken from a source. A trunk's other calls have the same address, and one that
// was never hung up may still send to this port. So the source that the SDP states beats any other, for good.
func (l *Line) mayBeFar(from netip.AddrPort) bool {
	if from == l.far.addr || from == l.from {
		return true
	}
	known := from.Addr() == l.far.addr.Addr() || from.Addr() == l.signals
	lapsed := l.from != l.far.addr && time.Since(l.heard) >= time.Second
	return known && (!l.from.IsValid() || lapsed)
}

// receive sends our sound to where the far end's comes from, if that has its key or is behind a NAT.
func (l *Line) receive(from netip.AddrPort, datagram []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var p rtp.Packet
	var err error
	if l.open != nil {
		datagram, err = l.open.DecryptRTP(datagram, datagram, nil)
	} else if !l.mayBeFar(from) {
		return
	}
	if err != nil || l.buffer == nil || p.Unmarshal(datagram) != nil {
		return
	}
	switch keys := l.far.keys; {
	case p.PayloadType == l.far.payload:
		l.hear(p)
	case keys != 0 && p.PayloadType == keys:
		l.hearKey(p)
	case p.PayloadType != comfortNoise:
		return
	}
	l.to, l.from, l.heard = l.far.addr, from, time.Now()
	if l.open != nil || from.Addr() != l.far.addr.Addr() {
		l.to = from
	}
}

// comfortNoise is the payload type by which some say that they are silent.
const comfortNoise = 13

func (l *Line) hear(p rtp.Packet) {
	clock := l.far.codec.Clock()
	if p.SSRC == l.source {
		l.samples += int64(int32(p.Timestamp - l.stamp))
	} else {
		l.samples += int64(clock.Samples(voice.Tick))
	}
	l.source, l.stamp = p.SSRC, p.Timestamp
	if len(p.Payload) > 0 {
		l.buffer.Put(time.Duration(l.samples*1e6/int64(clock))*time.Microsecond, bytes.Clone(p.Payload))
	}
}

// Exchange is for each voice.Tick. It calls f with the far end's sound, which is nil if it has none, and sends what f adds to the mix.
// Both are at the rate of the codec, which may change from one time to the next. Until one is agreed, it does nothing.
func (l *Line) Exchange(f func(r voice.Rate, heard []int16, mix []int32)) {
	var sums [320]int32
	var samples [len(sums)]int16
	l.mu.Lock()
	codec := l.far.codec
	n := codec.Rate().Samples(voice.Tick)
	mix, pcm := sums[:n], samples[:n]
	var heard []int16
	if codec != "" && l.buffer.AddTo(mix) {
		heard = pcm
		voice.Clip(heard, mix)
		clear(mix)
	}
	l.mu.Unlock()
	if codec == "" {
		return
	}
	f(codec.Rate(), heard, mix)
	voice.Clip(pcm, mix)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.far.codec == codec && l.far.takes && !l.sendKey() {
		h := l.header
		h.PayloadType = l.far.payload
		l.send(h, l.encoder.Encode(pcm, 0))
	}
	l.header.Timestamp += uint32(codec.Clock().Samples(voice.Tick))
}

// send loses a packet that cannot be sent, as the network might.
func (l *Line) send(h rtp.Header, payload []byte) {
	l.header.SequenceNumber++
	h.SequenceNumber = l.header.SequenceNumber
	packet, err := rtp.Packet{Header: h, Payload: payload}.Marshal()
	if err == nil && l.seal != nil {
		l.packet, err = l.seal.EncryptRTP(l.packet[:0], packet, nil)
		packet = l.packet
	}
	if err == nil {
		_, _ = l.conn.WriteToUDPAddrPort(packet, l.to)
	}
}
