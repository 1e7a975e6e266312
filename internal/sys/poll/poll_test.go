package poll

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"
)

// pair returns a detached socket that a poller has, and its far end.
func pair(t *testing.T, p *Poller[*Socket]) (*Socket, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	near, _ := listener.Accept()
	s := &Socket{TCPConn: near.(*net.TCPConn)}
	if err := s.Detach(); err != nil || p.Add(s, s) != nil {
		t.Fatal("it was not detached and added:", err)
	}
	t.Cleanup(func() { far.Close(); p.Remove(s); s.Release() })
	return s, far
}

func newPoller(t *testing.T) *Poller[*Socket] {
	p, err := New[*Socket]()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

func next(p *Poller[*Socket]) (events []Event[*Socket]) {
	for len(events) == 0 {
		events = p.Wait(make([]Event[*Socket], 1), time.Minute)
	}
	return events
}

func TestASocketThatAlwaysHasMoreLeavesTheOthersTheirTurns(t *testing.T) {
	p := newPoller(t)
	flooded, flooder := pair(t, p)
	quiet, speaker := pair(t, p)
	flooder.Write(make([]byte, 10_000))
	next(p)
	speaker.Write([]byte("x"))
	for taken := 0; ; {
		s := next(p)[0].Of
		s.BeginTurn()
		var err error
		for n := 0; err == nil; taken += n {
			n, err = s.Read(make([]byte, 1))
		}
		if err != ErrLater || s.Emptied() != (s == quiet) {
			t.Fatalf("after %d bytes a turn ended with %v, and emptied is %v", taken, err, s.Emptied())
		} else if s != flooded {
			return
		}
	}
}

func TestWhatTheKernelHasNoRoomForIsSentLaterAndInOrder(t *testing.T) {
	p := newPoller(t)
	s, far := pair(t, p)
	var sent []byte
	for buffer := make([]byte, 2000); s.Unsent() == 0; clear(buffer) {
		s.Borrow(buffer)
		part := bytes.Repeat([]byte{byte(len(sent) / 999)}, 999)
		if s.Write(part); s.Flush() != nil {
			t.Fatal("a full socket failed")
		}
		sent = append(sent, part...)
	}
	got := make(chan []byte)
	go func() { all, _ := io.ReadAll(far); got <- all }()
	for p.AwaitWritable(s, true); s.Unsent() > 0; s.Flush() {
		if e := next(p)[0]; !e.Writable || e.Readable {
			t.Fatalf("it was told %+v", e)
		}
	}
	if s.Close(); !bytes.Equal(<-got, sent) {
		t.Error("something else arrived")
	}
}

func TestAPeerThatNeverReadsCannotFillMemory(t *testing.T) {
	s, _ := pair(t, newPoller(t))
	for _, err := s.Write(nil); err == nil; _, err = s.Write(make([]byte, 1000)) {
		if s.Flush(); s.Unsent() > 2*mostUnsent {
			t.Fatalf("%d bytes wait", s.Unsent())
		}
	}
}

func TestAnotherGoroutineCanWakeAPollerAndCloseASocket(t *testing.T) {
	p := newPoller(t)
	s, _ := pair(t, p)
	go p.Wake()
	if events := p.Wait(make([]Event[*Socket], 1), time.Hour); len(events) > 0 {
		t.Errorf("it was told %+v", events)
	}
	go s.Close()
	next(p)[0].Of.BeginTurn()
	if _, err := s.Read(make([]byte, 1)); err == nil || err == ErrLater {
		t.Errorf("a closed socket read with %v", err)
	}
}
