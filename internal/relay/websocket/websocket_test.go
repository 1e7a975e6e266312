package websocket

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/coder/websocket"
)

func TestALibrarysClientIsUnderstoodAndAnswered(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ended := make(chan error, 1)
	go func() {
		tcp, _ := listener.Accept()
		defer tcp.Close()
		c, err := Accept(tcp)
		if err == nil {
			_, err = io.Copy(c, c)
		}
		ended <- err
	}()
	ctx := t.Context()
	client, _, err := websocket.Dial(ctx, "ws://"+listener.Addr().String(), &websocket.DialOptions{
		CompressionMode: websocket.CompressionContextTakeover, HTTPHeader: http.Header{"Origin": {"https://elsewhere.example"}}})
	if err != nil {
		t.Fatal(err)
	}
	stream := websocket.NetConn(ctx, client, websocket.MessageBinary)
	for _, size := range []int{1, 125, 126, 1394, 65535, 65536} {
		sent, got := bytes.Repeat([]byte("harborline"), size)[:size], make([]byte, size)
		go stream.Write(sent)
		if _, err := io.ReadFull(stream, got); err != nil || !bytes.Equal(got, sent) {
			t.Fatalf("%d bytes did not come back: %v", size, err)
		}
	}
	go io.Copy(io.Discard, stream) // or it would not hear the pong
	if err := errors.Join(client.Ping(ctx), client.Close(websocket.StatusGoingAway, "bye"), <-ended); err != nil {
		t.Error(err)
	}
}

func TestAnyOtherRequestIsAnsweredAndRefused(t *testing.T) {
	const good = "GET / HTTP/1.1\r\nHost: r\r\nUpgrade: WebSocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n"
	answer := func(request string) (string, error) {
		under := &trickle{left: []byte(request)}
		_, err := Accept(under)
		return under.written.String(), err
	}
	if got, err := answer(good); err != nil || !strings.Contains(got, "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=") { // the RFC's example
		t.Errorf("a good request had %q, %v", got, err)
	}
	for _, change := range [][2]string{{"GET", "HEAD"}, {"Upgrade", "Other"}, {"13", "8"}, {"dGhl", ""}} {
		if got, err := answer(strings.Replace(good, change[0], change[1], 1)); err == nil || !strings.HasPrefix(got, "HTTP/1.1 426") {
			t.Errorf("with %q it had %q, %v", change, got, err)
		}
	}
}

// A trickle gives so many bytes at a time, with a timeout between. With 0 it gives all.
type trickle struct {
	left    []byte
	each    int
	paused  bool
	written bytes.Buffer
}

func (t *trickle) Write(b []byte) (int, error) { return t.written.Write(b) }

func (t *trickle) Read(b []byte) (int, error) {
	if len(t.left) == 0 {
		return 0, io.ErrUnexpectedEOF
	}
	if t.each > 0 {
		if t.paused = !t.paused; t.paused {
			return 0, os.ErrDeadlineExceeded
		}
		b = b[:min(len(b), t.each)]
	}
	n := copy(b, t.left)
	t.left = t.left[n:]
	return n, nil
}

// play returns all that is read of some frames, what is answered, and how that ends.
func play(frames []byte, each int) (read, answered []byte, err error) {
	under := &trickle{left: frames, each: each}
	c, room := &Conn{under: under}, make([]byte, 50)
	for n := 0; err == nil || err == os.ErrDeadlineExceeded; read = append(read, room[:n]...) {
		n, err = c.Read(room)
	}
	return read, under.written.Bytes(), err
}

func frame(first byte, payload string) []byte {
	b, mask := []byte{first, masked | byte(min(len(payload), twoBytes))}, []byte{1, 2, 3, 4}
	if len(payload) >= twoBytes {
		b = binary.BigEndian.AppendUint16(b, uint16(len(payload)))
	}
	b = append(b, mask...)
	for i := range len(payload) {
		b = append(b, payload[i]^mask[i%4])
	}
	return b
}

var long = strings.Repeat("0123456789", 30)

var conversation = slices.Concat(frame(opBinary, "one "), frame(final|opPing, "are you there"), frame(0, ""), frame(final, long),
	frame(final|opPong, "unasked"), frame(final|opClose, "\x03\xe8bye"), frame(final|opBinary, "too late"))

func TestAReadGoesOnWhereverItWasStopped(t *testing.T) {
	for each := range 20 {
		read, answered, err := play(conversation, each)
		if string(read) != "one "+long || string(answered) != "\x8a\x0dare you there\x88\x02\x03\xe8" || err != io.EOF {
			t.Errorf("by %d bytes it read %q and answered %q: %v", each, read, answered, err)
		}
	}
}

func TestFramesThatNoClientMaySendEndTheStream(t *testing.T) {
	for name, bad := range map[string][]byte{
		"unmasked": {final | opBinary, 4, 1, 2, 3, 4}, "compressed": frame(final|0x40|opBinary, "x"), "unknown": frame(final|3, "x"),
		"unknown control": frame(final|0xb, "x"), "a ping in parts": frame(opPing, "x"), "a long ping": frame(final|opPing, long),
	} {
		if read, _, err := play(bad, 0); len(read) > 0 || err != ErrMalformed {
			t.Errorf("%s: it read %q: %v", name, read, err)
		}
	}
}

// However the bytes are cut they mean the same, and draw no more than they are.
func FuzzFrames(f *testing.F) {
	f.Add(conversation, uint8(3))
	f.Add([]byte{final | opBinary, masked | eightBytes, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1, 2, 3, 4, 5}, uint8(1))
	f.Fuzz(func(t *testing.T, frames []byte, each uint8) {
		read, answered, err := play(frames, 0)
		cutRead, cutAnswered, cutErr := play(frames, int(each))
		if !bytes.Equal(read, cutRead) || !bytes.Equal(answered, cutAnswered) || err != cutErr {
			t.Errorf("whole it gave %x, %x, %v, and cut %x, %x, %v", read, answered, err, cutRead, cutAnswered, cutErr)
		}
		if len(read)+len(answered) > len(frames) {
			t.Errorf("%d bytes drew %d and %d", len(frames), len(read), len(answered))
		}
	})
}
