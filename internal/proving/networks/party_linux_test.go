package networks

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local/localtest"
)

// A party is this program again, on a host of its own, with its plan in this variable.
const planVariable = "HARBORLINE_TEST_PARTY"

func TestMain(m *testing.M) {
	if text := os.Getenv(planVariable); text != "" {
		var p plan
		json.Unmarshal([]byte(text), &p)
		if err := p.play(); err != nil {
			log.Fatal(err)
		}
		return
	}
	localtest.Main(m)
}

// A plan is how a party joins.
type plan struct {
	URL, Token string
	Options    harborline.Options
	// Supplied, if set, has the name server of each interface that the application supplies.
	Supplied map[string]netip.Addr
	Env      []string
	// Abandon closes the call in place of hanging up, and watches for late sockets.
	Abandon bool
}

// news is a line of a party's output.
type news struct {
	// Captured and Played are set for a picture.
	Captured, Played  time.Time
	Filed, LateSocket bool
	Blocked           *harborline.Blocked
}

func tell(n news) { json.NewEncoder(os.Stdout).Encode(n) }

// play sends blank pictures until its input ends, and then hangs up.
func (p plan) play() error {
	var closed atomic.Bool
	if p.Supplied != nil {
		p.Options.Supplied = new(harborline.Networks)
	}
	for device, server := range p.Supplied {
		p.Options.Supplied.Up(device, func(socket uintptr) error {
			tell(news{LateSocket: closed.Load()})
			return syscall.BindToDevice(int(socket), device)
		})
		p.Options.Supplied.SetNameServers(device, server)
	}
	ctx := context.Background()
	call, err := harborline.Join(ctx, p.URL, p.Token, p.Options)
	if err != nil {
		return err
	}
	go func() {
		for f, err := call.Read(ctx); err == nil; f, err = call.Read(ctx) {
			if f.Kind == harborline.Video && !f.DecodeOnly {
				tell(news{Captured: f.At.Add(-f.Age), Played: f.At})
			}
		}
	}()
	go func() {
		for _, e := range call.Events() {
			if blocked, ok := e.(harborline.Blocked); ok {
				tell(news{Blocked: &blocked})
			}
		}
	}()
	go func() {
		for captured := range time.Tick(time.Second / 30) {
			var encodings []harborline.Encoding
			for _, o := range call.Orders() {
				encodings = append(encodings, harborline.Encoding{Layer: o.Layer, Key: o.Key, Ref: o.Ref, Data: make([]byte, 800)})
			}
			call.WriteVideo(captured, encodings...)
		}
	}()
	io.Copy(io.Discard, os.Stdin)
	if p.Abandon {
		call.Close()
		time.Sleep(time.Second)
		closed.Store(true)
		time.Sleep(3 * time.Second) // a name server is asked again after two
		return nil
	}
	_, err = call.Hangup(ctx)
	tell(news{Filed: err == nil})
	return err
}

// A party is a running one, as its test sees it.
type party struct {
	t      *testing.T
	name   string
	input  io.Closer
	output chan news
	last   time.Time // when a picture last played, or it was started
}

var calls atomic.Int32

func newCall() string { return fmt.Sprint("call", calls.Add(1)) }

func (n *internet) token(t *testing.T, call, name string) string {
	token, err := n.keys.JoinToken(call, name, time.Now(), time.Hour)
	check(t, err)
	return token
}

func (n *internet) dial(h *host, call, name string, p plan) *party {
	t := h.t
	p.URL, p.Token, p.Options.Outbox = cmp.Or(p.URL, byName), n.token(t, call, name), cmp.Or(p.Options.Outbox, t.TempDir())
	text, _ := json.Marshal(p)
	self, err := os.Executable()
	check(t, err)
	cmd := h.command(self)
	cmd.Env, cmd.Stderr = append(append(cmd.Env, p.Env...), planVariable+"="+string(text)), os.Stderr
	input, err := cmd.StdinPipe()
	check(t, err)
	lines, out := io.Pipe()
	cmd.Stdout = out
	started := &party{t: t, name: name, input: input, output: make(chan news, 10_000), last: time.Now()}
	exited := h.start(cmd)
	go func() {
		<-exited
		out.Close()
	}()
	go func() {
		defer close(started.output)
		for in := bufio.NewScanner(lines); in.Scan(); {
			var n news
			json.Unmarshal(in.Bytes(), &n)
			started.output <- n
		}
	}()
	return started
}

func (p *party) await(what string, is func(news) bool) {
	p.t.Helper()
	for limit := time.After(patience); ; {
		select {
		case n, more := <-p.output:
			if !more {
				p.t.Fatalf("%s ended without %s", p.name, what)
			} else if is(n) {
				return
			}
		case <-limit:
			p.t.Fatalf("%s waited in vain for %s", p.name, what)
		}
	}
}

// A pair is the two parties of a call.
type pair [2]*party

// call has a party on h call one on other, and returns once each has seen the other.
func (n *internet) call(h *host, p plan, other *host) pair {
	h.t.Helper()
	call := newCall()
	parties := pair{n.dial(h, call, "tech", p), n.dial(other, call, "clinic", plan{})}
	parties.play()
	return parties
}

func (parties pair) play() {
	since := time.Now()
	for _, p := range parties {
		p.t.Helper()
		p.play(since)
	}
}

// play waits for a second's worth of pictures that were captured since a time.
func (p *party) play(since time.Time) {
	p.t.Helper()
	left, longest := 30, time.Duration(0)
	p.await("pictures", func(n news) bool {
		if !n.Played.IsZero() {
			longest, p.last = max(longest, n.Played.Sub(p.last)), n.Played
		}
		if n.Captured.After(since) {
			left--
		}
		return left == 0
	})
	p.t.Logf("%s waited at most %v for a picture", p.name, longest.Round(time.Millisecond))
}

// hangUp waits until both reports are stored.
func (parties pair) hangUp() {
	for _, p := range parties {
		p.input.Close()
	}
	for _, p := range parties {
		p.t.Helper()
		p.await("filing its report", func(n news) bool { return n.Filed })
	}
}
