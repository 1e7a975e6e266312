package security

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// places is the listener's size in these tests.
const places = 400

func smallListener(t *testing.T) localtest.Cluster {
	t.Setenv("HARBORLINE_MAX_CONNECTIONS", fmt.Sprint(places))
	return localtest.Start(t)
}

// hold opens more connections than there are places, and on each sends a request that promises a body and never sends it.
func hold(t *testing.T, c localtest.Cluster, from *net.Dialer, request func(n int) string) {
	for n := range places + 32 {
		conn, err := tls.DialWithDialer(from, "tcp", c.Coordinators[0].Addr, c.Keys.Pin.ClientTLS(auth.Coordinator))
		if err != nil {
			t.Fatalf("connection %d: %v", n, err)
		}
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "%s\r\nHost: x\r\nContent-Length: 1\r\n\r\n", request(n))
	}
}

// sayHello tries once, and waits much less than the 30 s after which held requests time out.
func sayHello(t *testing.T, c localtest.Cluster) {
	fresh := client.ForHellos(c.Keys.Pin, nil)
	defer fresh.End()
	if _, err := fresh.Hello(within(t, 5*time.Second), c.Coordinators[0].Addr, c.Token("c", "p"), meet.Hello{}); err != nil {
		t.Error("an honest Hello:", err)
	}
}

func TestRequestsWithNoTokenCannotShutTheListener(t *testing.T) {
	need.TimeOrCI(t)
	c := smallListener(t)
	hold(t, c, &net.Dialer{Timeout: 5 * time.Second}, func(int) string { return "GET /healthz HTTP/1.1" })
	sayHello(t, c)
}

func TestOneTokenCannotShutTheListener(t *testing.T) {
	need.TimeOrCI(t)
	c := smallListener(t)
	token := c.Token("mine", "p")
	hold(t, c, &net.Dialer{Timeout: 5 * time.Second}, func(int) string { return "POST /v1/hello HTTP/1.1\r\nAuthorization: Bearer " + token })
	sayHello(t, c)
}

func TestOneAddressWithManyTokensCannotShutTheListener(t *testing.T) {
	need.TimeOrCI(t)
	c := smallListener(t)
	hold(t, c, elsewhere(t), func(n int) string {
		return "POST /v1/hello HTTP/1.1\r\nAuthorization: Bearer " + c.Token(fmt.Sprint("mine-", n), "p")
	})
	sayHello(t, c)
}

// bloat is under the size limit as sent, and far over it once it is decoded and encoded again.
func bloat(moves int) string { return `,"moves":[{}` + strings.Repeat(",{}", moves-1) + "]" }

const mostMoves = (report.MaxSize - 100) / 3

func TestAStoredReportIsNoLargerThanTheLimit(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t)
	for moves, want := range map[int]int{100: 204, 5000: 413, mostMoves: 400} {
		call := fmt.Sprint("big-", moves)
		if got := anyone(t, c).ask(t.Context(), "PUT", "/v1/reports/"+call+"/p", c.Token(call, "p"), reportOf(call, bloat(moves))); got != want {
			t.Errorf("%d empty moves got %d, want %d", moves, got, want)
		}
	}
}

// ceilingMB is how much more memory an attack may cost. One token once took 6,000.
const ceilingMB = 500

// It does not run beside the others, which its 8,000 requests would keep from the cores.
func TestOneExpiredTokenCannotExhaustACoordinator(t *testing.T) {
	need.TimeOrCI(t)
	const streams = 4000
	c := localtest.Start(t)
	pid := c.Coordinators[0].Pid()
	before := peakMB(t, pid)
	for _, days := range []int{365, 1} { // only the first is too old to report with
		token := must(c.Keys.JoinToken("old", "p", time.Now().AddDate(0, 0, -days), time.Minute))
		head := headOf("PUT", "/v1/reports/old/p", [2]string{"authorization", "Bearer " + token})
		body := must(io.ReadAll(reportOf("old", bloat(mostMoves))))
		one, other := startFlood(t, c, streams, head, body), startFlood(t, c, streams, head, body)
		open := func() int { return one.unanswered() + other.unanswered() }
		if err := honest(t, c, fmt.Sprint("during-", days)); err != nil {
			t.Error("an honest report:", err)
		}
		for began := time.Now(); open() > 16 && time.Since(began) < patience && peakMB(t, pid) <= before+ceilingMB; {
			time.Sleep(20 * time.Millisecond)
		}
		held, peak := open(), peakMB(t, pid)
		ended := errors.Join(one.stop(), other.stop())
		if held > 16 || peak > before+ceilingMB {
			t.Fatalf("a token %d days old held %d requests open, and took the coordinator from %d to %d MB; its connections ended with: %v", days, held, before, peak, ended)
		}
		t.Logf("%d days old: %d held, from %d to %d MB", days, held, before, peak)
	}
}

// neverRead opens a connection full of requests, and leaves no room for their answers.
func neverRead(t *testing.T, c localtest.Cluster) {
	conn := dialFrames(t, c, http2.Setting{ID: http2.SettingInitialWindowSize})
	conn.SetDeadline(time.Now().Add(patience))
	head, frames := headOf("GET", "/healthz"), http2.NewFramer(conn, nil)
	const streams = 4000
	go func() {
		for n := range uint32(streams) {
			frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*n + 1, BlockFragment: head, EndStream: true, EndHeaders: true})
		}
	}()
	for begun, in := 0, http2.NewFramer(nil, conn); begun < streams; {
		frame, err := in.ReadFrame()
		if err != nil {
			break
		} else if h := frame.Header(); h.Type == http2.FrameHeaders || h.Type == http2.FrameRSTStream {
			begun++
		}
	}
}

func TestAnswersThatAreNeverReadCannotExhaustACoordinator(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t)
	pid := c.Coordinators[0].Pid()
	before := peakMB(t, pid)
	for range 25 {
		neverRead(t, c)
		if peak := peakMB(t, pid); peak > before+ceilingMB {
			t.Fatalf("a stranger took the coordinator from %d to %d MB", before, peak)
		}
	}
	if err := honest(t, c, "during"); err != nil {
		t.Error("an honest report:", err)
	}
	t.Logf("from %d to %d MB", before, peakMB(t, pid))
}

// A limit that closed connections once turned a burst of reports into a storm of handshakes that did not end.
func TestAnHonestBurstKeepsItsConnection(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t)
	for range 6 {
		neverRead(t, c)
	}
	var dials atomic.Int64
	gateway := client.New(c.Keys.Pin, func(ctx context.Context, network, addr string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, addr)
	})
	defer gateway.End()
	must(gateway.Status(t.Context(), c.Coordinators[0].Addr))
	var all sync.WaitGroup
	for n := range 200 {
		all.Go(func() {
			_, err := gateway.Hello(t.Context(), c.Coordinators[0].Addr, c.Token(fmt.Sprint("c", n), "p"), meet.Hello{})
			if err != nil && client.Hint(err) == 0 {
				t.Error("neither an answer nor a time to ask again:", err)
			}
		})
	}
	if all.Wait(); dials.Load() != 1 {
		t.Errorf("it took %d connections", dials.Load())
	}
}

func TestOneTokenIsSlowedAndOthersAreNot(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t)
	a, token := anyone(t, c), c.Token("mine", "p")
	var refused atomic.Bool
	eventually(t, "a refusal", func() bool {
		var asking sync.WaitGroup
		for range 12 { // fewer than it may have open. One at a time, each waiting for the log, is hardly over its rate.
			asking.Go(func() {
				if a.ask(t.Context(), "POST", "/v1/hello", token, strings.NewReader(`{"protocol":2}`)) == http.StatusTooManyRequests {
					refused.Store(true)
				}
			})
		}
		asking.Wait()
		return refused.Load()
	})
	sayHello(t, c)
}
