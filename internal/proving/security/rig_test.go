package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// patience is for what must happen, on a busy machine.
const patience = 20 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

// welcome says a Hello that must be answered. As a party does, it waits out an election, which a stall may bring at any time.
func welcome(t *testing.T, by *client.Client, addr, token string, h meet.Hello) (w meet.Welcome) {
	t.Helper()
	eventually(t, "a Welcome", func() bool {
		var err error
		w, err = by.Hello(t.Context(), addr, token, h)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Reason == "no_majority" {
			return false
		} else if err != nil {
			t.Fatal(err)
		}
		return !w.Pending
	})
	return w
}

// peakMB is the most memory that a process has held.
func peakMB(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		t.Skip("cannot see a process's memory here:", err)
	}
	return must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)[1]))) >> 10
}

// elsewhere dials from another of loopback's addresses.
func elsewhere(t *testing.T) *net.Dialer {
	from := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}
	if l, err := net.ListenTCP("tcp", from); err == nil {
		l.Close()
	} else if os.Getenv("CI") != "true" {
		t.Skip("loopback has only one address here:", err)
	}
	return &net.Dialer{LocalAddr: from, Timeout: patience}
}

// An asker makes requests of one coordinator, on one connection.
type asker struct {
	transport *http.Transport
	addr      string
}

func newAsker(t *testing.T, config *tls.Config, addr string) asker {
	a := asker{&http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true, MaxConnsPerHost: 1}, addr}
	t.Cleanup(a.transport.CloseIdleConnections)
	return a
}

func anyone(t *testing.T, c localtest.Cluster) asker {
	return newAsker(t, c.Keys.Pin.ClientTLS(auth.Coordinator), c.Coordinators[0].Addr)
}

// ask returns the status, or 0 if none came.
func (a asker) ask(ctx context.Context, method, path, token string, body io.Reader) int {
	req := must(http.NewRequestWithContext(ctx, method, "https://"+a.addr+path, body))
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := a.transport.RoundTrip(req)
	if err != nil {
		return 0
	}
	resp.Body.Close()
	return resp.StatusCode
}

func reportOf(call, more string) *bytes.Reader {
	return bytes.NewReader(fmt.Appendf(nil, `{"call":%q,"party":"p","started":%q%s}`, call, time.Now().UTC().Format(time.RFC3339Nano), more))
}

// honest stores a report through the first coordinator, as a new party would.
func honest(t *testing.T, c localtest.Cluster, call string) error {
	fresh := client.New(c.Keys.Pin, nil)
	defer fresh.End()
	return fresh.Deliver(within(t, patience), []string{c.Coordinators[0].Addr}, c.Token(call, "p"), report.Report{Call: call, Party: "p", Started: time.Now()})
}
