package line

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"
	"github.com/pion/srtp/v3"

	"github.com/harborline/harborline/internal/telephone/voice"
)

// keySize is that of SRTP's master key, and saltSize that of the salt which follows it.
const keySize, saltSize = 16, 14

// suite is the one that is offered.
const suite = "AES_CM_128_HMAC_SHA1_80"

var suites = map[string]srtp.ProtectionProfile{
	suite: srtp.ProtectionProfileAes128CmHmacSha1_80, "AES_CM_128_HMAC_SHA1_32": srtp.ProtectionProfileAes128CmHmacSha1_32,
}

// A format is a codec with its payload types. keys is that of DTMF, or 0 if there is none.
type format struct {
	codec         voice.Codec
	payload, keys uint8
	keysClock     voice.Rate
}

// offered are in order of preference.
var offered = []format{{voice.Opus, 111, 110, voice.Opus.Clock()}, {voice.ULaw, 0, 101, voice.Narrow}, {voice.ALaw, 8, 101, voice.Narrow}}

// A crypto is one SDES attribute. The zero value is for plain RTP.
type crypto struct {
	tag, suite, key string
}

// terms are what the far end's SDP says.
type terms struct {
	format
	crypto
	addr netip.AddrPort
	// sends and takes are from the far end's side.
	sends, takes bool
	// before and after are its other streams, which an answer must decline in their places.
	before, after []sdp.MediaName
}

var (
	errNoSound = errors.New("it has no stream of sound over RTP/AVP or RTP/SAVP")
	errCodec   = errors.New("it has neither Opus nor G.711")
	errKey     = errors.New("it has no SDES key for " + suite)
)

func readTerms(body []byte) (t terms, err error) {
	var s sdp.SessionDescription
	if err := s.Unmarshal(body); err != nil {
		return t, fmt.Errorf("it is no SDP: %w", err)
	}
	var sound *sdp.MediaDescription
	for _, m := range s.MediaDescriptions {
		profile := strings.Join(m.MediaName.Protos, "/")
		usable := m.MediaName.Media == "audio" && (profile == "RTP/AVP" || profile == "RTP/SAVP")
		switch {
		case sound != nil:
			t.after = append(t.after, m.MediaName)
		case usable && m.MediaName.Port.Value != 0:
			sound = m
		default:
			t.before = append(t.before, m.MediaName)
		}
	}
	if sound == nil {
		return t, errNoSound
	}
	if t.addr, err = addrOf(&s, sound); err != nil {
		return t, err
	}
	t.sends, t.takes = true, true
	for _, a := range slices.Concat(s.Attributes, sound.Attributes) {
		if slices.Contains([]string{"sendrecv", "sendonly", "recvonly", "inactive"}, a.Key) {
			t.sends, t.takes = strings.HasPrefix(a.Key, "send"), strings.Contains(a.Key, "recv")
		}
	}
	t.takes = t.takes && !t.addr.Addr().IsUnspecified() // the old way to say hold
	if t.format, err = formatOf(sound); err == nil && slices.Contains(sound.MediaName.Protos, "SAVP") {
		t.crypto, err = cryptoOf(sound)
	}
	return t, err
}

func addrOf(s *sdp.SessionDescription, m *sdp.MediaDescription) (netip.AddrPort, error) {
	c := m.ConnectionInformation
	if c == nil {
		c = s.ConnectionInformation
	}
	if c == nil || c.Address == nil {
		return netip.AddrPort{}, errors.New("it has no address for its sound")
	}
	addr, err := netip.ParseAddr(c.Address.Address)
	if err != nil || addr.IsMulticast() {
		return netip.AddrPort{}, fmt.Errorf("its sound's address, %.60q, is not one machine's IP address", c.Address.Address)
	}
	return netip.AddrPortFrom(addr.Unmap(), uint16(m.MediaName.Port.Value)), nil
}

// formatOf takes the far end's first choice that we have.
func formatOf(m *sdp.MediaDescription) (format, error) {
	names := map[string]string{"0": "pcmu/8000", "8": "pcma/8000"}
	for _, a := range m.Attributes {
		if payload, name, ok := strings.Cut(a.Value, " "); ok && a.Key == "rtpmap" {
			names[payload] = strings.ToLower(name)
		}
	}
	typeOf := func(payload, name string, clock voice.Rate) (uint8, bool) {
		n, err := strconv.ParseUint(payload, 10, 7)
		return uint8(n), err == nil && strings.HasPrefix(names[payload]+"/", fmt.Sprintf("%s/%d/", strings.ToLower(name), clock))
	}
	for _, payload := range m.MediaName.Formats {
		for _, f := range offered {
			n, ok := typeOf(payload, string(f.codec), f.codec.Clock())
			if !ok {
				continue
			}
			f.payload, f.keys = n, 0
			// Many offer keys only at 8,000, whatever the codec's clock.
			for _, clock := range []voice.Rate{voice.Narrow, f.codec.Clock()} {
				for _, payload := range m.MediaName.Formats {
					if n, ok := typeOf(payload, "telephone-event", clock); ok {
						f.keys, f.keysClock = n, clock
					}
				}
			}
			return f, nil
		}
	}
	return format{}, errCodec
}

func cryptoOf(m *sdp.MediaDescription) (crypto, error) {
	for _, a := range m.Attributes {
		words := strings.Fields(a.Value)
		if a.Key != "crypto" || len(words) != 3 { // more would be options, such as to leave it unencrypted
			continue
		}
		text, _, _ := strings.Cut(strings.TrimPrefix(words[2], "inline:"), "|")
		key, err := base64.StdEncoding.DecodeString(text)
		_, known := suites[words[1]]
		indexed := strings.Count(words[2], ":") > 1
		if usable := known && !indexed; usable && err == nil && len(key) == keySize+saltSize {
			return crypto{words[0], words[1], string(key)}, nil
		}
	}
	return crypto{}, errKey
}

// context returns nil for plain RTP.
func (c crypto) context(options ...srtp.ContextOption) (*srtp.Context, error) {
	if c.key == "" {
		return nil, nil
	}
	return srtp.CreateContext([]byte(c.key[:keySize]), []byte(c.key[keySize:]), suites[c.suite], options...)
}

// describe writes our side of the far end's terms, with these formats and our own key.
func describe(id, version uint64, at netip.AddrPort, formats []format, own crypto, far terms) []byte {
	family := "IP4"
	if at.Addr().Is6() {
		family = "IP6"
	}
	m := &sdp.MediaDescription{MediaName: sdp.MediaName{Media: "audio", Port: sdp.RangedPort{Value: int(at.Port())}, Protos: []string{"RTP", "AVP"}}}
	for _, f := range formats {
		if f.codec == voice.Opus {
			m.WithCodec(f.payload, string(f.codec), uint32(f.codec.Clock()), 2, "maxplaybackrate=16000;stereo=0")
		} else {
			m.WithCodec(f.payload, string(f.codec), uint32(f.codec.Clock()), 0, "")
		}
	}
	for _, f := range formats {
		if f.keys != 0 && !slices.Contains(m.MediaName.Formats, strconv.Itoa(int(f.keys))) {
			m.WithCodec(f.keys, "telephone-event", uint32(f.keysClock), 0, "0-15")
		}
	}
	if own.key != "" {
		m.MediaName.Protos[1] = "SAVP"
		m.WithValueAttribute("crypto", fmt.Sprintf("%s %s inline:%s", own.tag, own.suite, base64.StdEncoding.EncodeToString([]byte(own.key))))
	}
	directions := map[[2]bool]string{{true, true}: "sendrecv", {true, false}: "recvonly", {false, true}: "sendonly", {false, false}: "inactive"}
	m.WithValueAttribute("ptime", "20").WithPropertyAttribute(directions[[2]bool{far.sends, far.takes}])
	s := sdp.SessionDescription{
		Origin:                sdp.Origin{Username: "-", SessionID: id, SessionVersion: version, NetworkType: "IN", AddressType: family, UnicastAddress: at.Addr().String()},
		SessionName:           "-",
		ConnectionInformation: &sdp.ConnectionInformation{NetworkType: "IN", AddressType: family, Address: &sdp.Address{Address: at.Addr().String()}},
		TimeDescriptions:      []sdp.TimeDescription{{}},
		MediaDescriptions:     slices.Concat(declined(far.before), []*sdp.MediaDescription{m}, declined(far.after)),
	}
	body, _ := s.Marshal() // it cannot fail
	return body
}

func declined(names []sdp.MediaName) (streams []*sdp.MediaDescription) {
	for _, name := range names {
		name.Port = sdp.RangedPort{}
		streams = append(streams, &sdp.MediaDescription{MediaName: name})
	}
	return streams
}
