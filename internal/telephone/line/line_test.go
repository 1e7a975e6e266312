package line

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"

	"github.com/harborline/harborline/internal/sys/ports"
	"github.com/harborline/harborline/internal/telephone/voice"
)

var loopback = netip.MustParseAddr("127.0.0.1")

func open(t testing.TB, secure bool) *Line {
	addrs, err := ports.Free(2)
	if err != nil {
		t.Fatal(err)
	}
	first := netip.MustParseAddrPort(addrs[0]).Port()
	l, err := Open(Config{Listen: loopback, Advertise: loopback, FirstPort: first, LastPort: first + 1, Secure: secure})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l
}

const key = "inline:AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwd"

func offerOf(lines ...string) []byte {
	return []byte("v=0\r\no=- 1 1 IN IP4 127.0.0.2\r\ns=-\r\nc=IN IP4 127.0.0.2\r\nt=0 0\r\n" + strings.Join(lines, "\r\n") + "\r\n")
}

func TestAnAnswerTakesWhatItCanAndSaysWhyNot(t *testing.T) {
	for _, c := range []struct {
		secure bool
		offer  []byte
		want   []string
	}{
		{false, offerOf("m=audio 4000 RTP/AVP 18 8 0 96", "a=rtpmap:96 telephone-event/8000"), []string{"RTP/AVP 8 96\r", "a=sendrecv"}},
		{false, offerOf("m=audio 4000 RTP/AVP 98 96", "a=rtpmap:98 OPUS/48000/2", "a=rtpmap:96 telephone-event/8000"), []string{"RTP/AVP 98 96\r", "96 telephone-event/8000"}},
		{false, offerOf("m=video 4002 RTP/AVP 31", "m=audio 4000 RTP/AVP 0", "a=sendonly"), []string{"m=video 0 RTP/AVP 31\r\nm=audio", "a=recvonly"}},
		{false, offerOf("m=audio 4000 RTP/AVP 18"), []string{"neither Opus nor G.711"}},
		{false, offerOf("m=audio 4000 RTP/AVP 0", "c=IN IP4 media.invalid"), []string{"IP address"}},
		{false, []byte("hello"), []string{"no SDP"}},
		{true, offerOf("m=audio 4000 RTP/AVP 0"), []string{"must be RTP/SAVP"}},
		{true, offerOf("m=audio 4000 RTP/SAVP 0", "a=crypto:1 "+suite+" "+key+" UNENCRYPTED_SRTP"), []string{"no SDES key"}},
		{true, offerOf("m=audio 4000 RTP/SAVP 0", "a=crypto:1 F8_128_HMAC_SHA1_80 "+key, "a=crypto:2 "+suite+" "+key+"|2^31"), []string{"RTP/SAVP 0", "a=crypto:2 " + suite}},
	} {
		answer, err := open(t, c.secure).Answer(c.offer, loopback)
		if err != nil {
			answer = []byte(err.Error())
		}
		for _, want := range c.want {
			if !strings.Contains(string(answer), want) || strings.Contains(string(answer), key) {
				t.Errorf("want %q for\n%s\nin\n%s", want, c.offer, answer)
			}
		}
	}
}

func packetOf(payload uint8, stamp uint32, data ...byte) []byte {
	b, _ := rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: payload, Timestamp: stamp}, Payload: data}.Marshal()
	return b
}

func TestSoundFollowsOnlyTheFarEnd(t *testing.T) {
	stated, natted, beside := netip.MustParseAddrPort("127.0.0.2:4000"), netip.MustParseAddrPort("127.0.0.3:5000"), netip.MustParseAddrPort("127.0.0.3:5002")
	sound := packetOf(0, 0, make([]byte, 160)...)
	l := open(t, false)
	l.Answer(offerOf("m=audio 4000 RTP/AVP 0"), natted.Addr())
	for _, step := range []struct{ from, want netip.AddrPort }{{netip.MustParseAddrPort("127.0.0.9:4000"), stated}, {natted, natted}, {beside, natted}} {
		if l.receive(step.from, sound); l.to != step.want {
			t.Errorf("after a packet from %v, sound goes to %v", step.from, l.to)
		}
	}
	l = open(t, true)
	l.Answer(offerOf("m=audio 4000 RTP/SAVP 0", "a=crypto:1 "+suite+" "+key), natted.Addr())
	if l.receive(natted, sound); l.to != stated {
		t.Error("a packet without the key was taken")
	}
	if _, err := l.Answer(offerOf("m=audio 4000 RTP/AVP 0"), natted.Addr()); err == nil {
		t.Error("a later offer took the encryption off")
	}
}

// A trunk has one address for all its calls, and goes on sending for one that a gateway which crashed never hung up.
func TestAnEarlierCallThatStillSendsToThePortIsNotSentTheSound(t *testing.T) {
	stated, earlier := netip.MustParseAddrPort("127.0.0.2:4000"), netip.MustParseAddrPort("127.0.0.2:4002")
	sound := packetOf(0, 0, make([]byte, 160)...)
	for _, signals := range []netip.Addr{stated.Addr(), loopback} {
		l := open(t, false)
		l.Answer(offerOf("m=audio 4000 RTP/AVP 0"), signals)
		if l.receive(earlier, sound); l.to != stated {
			t.Errorf("before the far end has spoken, sound goes to %v", l.to)
		}
		l.receive(stated, packetOf(0, 160, 0))
		if l.stamp != 160 {
			t.Error("the far end is not heard")
		}
		for _, other := range []netip.AddrPort{earlier, netip.AddrPortFrom(signals, 4004)} {
			l.heard = l.heard.Add(-time.Minute)
			if l.receive(other, sound); l.to != stated || l.stamp != 160 {
				t.Errorf("in the far end's pause, %v is heard or sound goes to %v", other, l.to)
			}
		}
	}
}

func TestAHeldLineIsSentNothingUntilItResumes(t *testing.T) {
	l := open(t, false)
	for _, c := range []struct {
		direction string
		sent      uint16
	}{{"a=sendrecv", 1}, {"a=sendonly", 0}, {"a=inactive", 0}, {"c=IN IP4 0.0.0.0", 0}, {"a=sendrecv", 1}} {
		if _, err := l.Answer(offerOf("m=audio 9 RTP/AVP 0", c.direction), loopback); err != nil {
			t.Fatal(err)
		}
		before := l.header.SequenceNumber
		if l.Exchange(func(voice.Rate, []int16, []int32) {}); l.header.SequenceNumber-before != c.sent {
			t.Errorf("with %s, %d packets were sent", c.direction, l.header.SequenceNumber-before)
		}
	}
}

func TestAKeyCountsOnceThoughItsPacketsRepeatOrStraggle(t *testing.T) {
	l := open(t, false)
	l.Answer(offerOf("m=audio 4000 RTP/AVP 0 101", "a=rtpmap:101 telephone-event/8000"), loopback)
	for _, press := range []struct {
		stamp uint32
		event byte
	}{{0, 1}, {0, 1}, {1600, 1}, {0, 1}, {1600, 1}, {3200, 11}, {4800, 16}} {
		l.receive(netip.MustParseAddrPort("127.0.0.2:4000"), packetOf(101, press.stamp, press.event, volume, 0, 160))
	}
	var got []byte
	for len(l.Keys()) > 0 {
		got = append(got, <-l.Keys())
	}
	if string(got) != "11#" {
		t.Errorf("it got %q", got)
	}
}

func FuzzLine(f *testing.F) {
	f.Add(offerOf("m=audio 9 RTP/AVP 0 101", "a=rtpmap:101 telephone-event/8000"), packetOf(101, 0, 1, 2, 3, 4))
	f.Add(offerOf("m=audio 9 RTP/SAVP 0", "a=crypto:1 "+suite+" "+key), packetOf(0, 0, make([]byte, 20)...))
	socket := open(f, false).conn
	f.Fuzz(func(t *testing.T, offer, packet []byte) {
		l := &Line{config: Config{Advertise: loopback}, conn: socket}
		if answer, err := l.Answer(offer, loopback); err == nil {
			if _, err := readTerms(answer); err != nil {
				t.Errorf("our own answer cannot be read: %v\n%s", err, answer)
			}
		}
		l.receive(netip.AddrPortFrom(loopback, 9), packet) // with no Exchange, nothing is sent to the address that it made up
	})
}
