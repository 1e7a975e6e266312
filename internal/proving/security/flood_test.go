package security

import (
	"bytes"
	"crypto/tls"
	"io"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/ops/local/localtest"
)

// Every HTTP/2 peer takes so much before it says otherwise (RFC 9113, 6.5.2).
const firstWindow, frameBytes = 1<<16 - 1, 1 << 14

// dialFrames opens an HTTP/2 connection to the first coordinator.
func dialFrames(t *testing.T, c localtest.Cluster, settings ...http2.Setting) *tls.Conn {
	config := c.Keys.Pin.ClientTLS(auth.Coordinator)
	config.NextProtos = []string{"h2"}
	conn := must(tls.Dial("tcp", c.Coordinators[0].Addr, config))
	t.Cleanup(func() { conn.Close() })
	io.WriteString(conn, http2.ClientPreface)
	http2.NewFramer(conn, nil).WriteSettings(settings...)
	return conn
}

func headOf(method, path string, more ...[2]string) []byte {
	var head bytes.Buffer
	for _, field := range append([][2]string{{":method", method}, {":scheme", "https"}, {":authority", "x"}, {":path", path}}, more...) {
		hpack.NewEncoder(&head).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	return head.Bytes()
}

// A flood is one connection full of requests whose bodies never end. net/http's client will not do for it:
// each answer wakes every body that waits for room, so its cost grows with the square of the requests.
type flood struct {
	conn    *tls.Conn
	running sync.WaitGroup
	widened chan struct{}

	mu     sync.Mutex
	open   map[uint32]bool
	window int
	err    error
}

func startFlood(t *testing.T, c localtest.Cluster, streams uint32, head, body []byte) *flood {
	f := &flood{conn: dialFrames(t, c), widened: make(chan struct{}, 1), open: map[uint32]bool{}, window: firstWindow}
	for n := range streams {
		f.open[2*n+1] = true
	}
	f.running.Go(func() { f.write(2*streams-1, head, body) })
	f.running.Go(f.read)
	return f
}

// write opens every stream up to the last without waiting, and sends their bodies as fast as they are taken.
func (f *flood) write(last uint32, head, body []byte) {
	out := http2.NewFramer(f.conn, nil)
	out.WriteWindowUpdate(0, 1<<30) // room for every answer
	filling, rest := uint32(1), body
	fill := func(upTo uint32) {
		for filling <= upTo {
			n, open := f.take(filling, min(len(rest), frameBytes))
			switch {
			case !open || len(rest) == 0:
				filling, rest = filling+2, body
			case n == 0:
				return
			default:
				out.WriteData(filling, false, rest[:n])
				rest = rest[n:]
			}
		}
	}
	for id := uint32(1); id <= last; id += 2 {
		out.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: head, EndHeaders: true})
		fill(id)
	}
	for range f.widened {
		fill(last)
	}
}

// take gives a stream some of the connection's window, unless it has been answered.
func (f *flood) take(stream uint32, most int) (n int, open bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if open = f.open[stream]; open {
		n = min(most, f.window)
		f.window -= n
	}
	return n, open
}

func (f *flood) read() {
	defer close(f.widened)
	for in := http2.NewFramer(nil, f.conn); f.note(in.ReadFrame()); {
	}
}

// note reports whether more frames may come.
func (f *flood) note(frame http2.Frame, err error) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch kind := frame.(type) {
	case interface{ StreamEnded() bool }:
		if kind.StreamEnded() {
			delete(f.open, frame.Header().StreamID)
		}
	case *http2.RSTStreamFrame:
		delete(f.open, kind.StreamID)
	case *http2.WindowUpdateFrame:
		if kind.StreamID == 0 {
			f.window += int(kind.Increment)
		}
		select {
		case f.widened <- struct{}{}:
		default:
		}
	}
	f.err = err
	return err == nil
}

// unanswered counts the requests whose answer has not ended. A broken connection answers none.
func (f *flood) unanswered() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.open)
}

// stop returns what ended the connection.
func (f *flood) stop() error {
	f.conn.Close()
	f.running.Wait()
	return f.err
}
