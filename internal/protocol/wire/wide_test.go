package wire

import (
	"bytes"
	"testing"
)

func TestARelayReadsAllOfAWidePacketsLanesAndTheReceiverItsBody(t *testing.T) {
	sealer, key := NewSealer(make([]byte, KeySize)), Key{1, 2}
	for _, to := range []Mask{0x0000_0110, 0x8001_0110, 0x0010_0000} {
		sent := Header{Type: Media, From: NewLane(6, 1), To: to, Counter: 9}
		sealed := sealer.Seal(sent.Append(nil), []byte("sound"))
		packet := Widen(bytes.Clone(sealed), to)
		if to&ExtraLanes == 0 && !bytes.Equal(packet, sealed) {
			t.Errorf("a packet for main places grew to %x", packet)
		}
		key.Sign(packet)
		if h, err := ParseHeader(packet); err != nil || h != sent {
			t.Errorf("the relay reads %+v (%v), want %+v", h, err, sent)
		}
		forged := bytes.Clone(packet)
		if forged[len(forged)-1] ^= 2; key.Signed(forged) {
			t.Error("anybody on the way could name another lane")
		}
		if body, err := sealer.Open(nil, Narrow(packet), HeaderSize); string(body) != "sound" {
			t.Errorf("the receiver opens %q (%v)", body, err)
		}
	}
}

func TestOnlyASealedPacketWithRoomForItsTrailerIsWide(t *testing.T) {
	for _, packet := range [][]byte{
		Widen(append(Header{Type: Media}.Append(nil), make([]byte, TagSize-1)...), ExtraLanes),
		Widen(AppendControl(nil, Header{}, Ping{}), ExtraLanes),
	} {
		if h, err := ParseHeader(packet); err == nil {
			t.Errorf("%x is read as %+v", packet, h)
		}
	}
}

func TestControlPacketsNameExtraLanes(t *testing.T) {
	sent := Header{Type: TypeLeave, From: NewLane(7, 0), To: Slot(7).Lanes()}
	if h, _, err := ParseControl(AppendControl(nil, sent, Leave{})); err != nil || h != sent {
		t.Errorf("a Leave is read as %+v (%v), want %+v", h, err, sent)
	}
	for _, sent := range []Message{Admit{Lanes: 0x1001_0011}, Pong{Lanes: 0x8000_0001}} {
		if _, got, err := ParseControl(AppendControl(nil, Header{}, sent)); got != sent {
			t.Errorf("sent %+v, got %+v (%v)", sent, got, err)
		}
	}
}
