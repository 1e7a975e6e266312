package throng

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A request to one coordinator has askPatience. The next is then asked, after askAgain.
const askPatience, askAgain = 5 * time.Second, 250 * time.Millisecond

// A Backend asks what an application's server and an operator would. It is safe for concurrent use.
type Backend struct {
	coordinators    []string
	calls, operator string
	client          http.Client
	directory       directory
	anyCell         float64
}

// NewBackend returns one, which must be closed.
func NewBackend(c Config) (b *Backend, err error) {
	b = &Backend{coordinators: c.Coordinators, anyCell: c.AnyCell}
	b.client = http.Client{Timeout: askPatience, Transport: &http.Transport{TLSClientConfig: c.Keys.Pin.ClientTLS(auth.Coordinator), ForceAttemptHTTP2: true, MaxConnsPerHost: 4}}
	if b.calls, err = c.Keys.Sign(backend.Claims{Scope: backend.Calls}, fmt.Sprint("load-", rand.Uint32()), time.Now(), tokenLife); err == nil {
		b.operator, err = c.Keys.OperatorToken("load", time.Now(), tokenLife)
	}
	if err == nil {
		b.directory, err = askDirectory(c, b.operator)
	}
	return b, err
}

// Close closes its connections.
func (b *Backend) Close() { b.client.CloseIdleConnections() }

func (b *Backend) ask(ctx context.Context, coordinator int, method, path, token string) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, "https://"+b.coordinators[coordinator]+path, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := b.client.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusNoContent {
		refusal := &client.Error{Status: resp.StatusCode}
		json.Unmarshal(body, refusal) // without a body, the status must do
		return nil, refusal
	}
	return body, err
}

// insist asks one of a call's coordinators after another.
func (b *Backend) insist(ctx context.Context, call, method, path string) ([]byte, error) {
	given := b.given(call)
	for turn := rand.N(len(given)); ; turn++ {
		body, err := b.ask(ctx, given[turn%len(given)], method, path, b.calls)
		if err == nil || client.Final(err) || !wait.For(ctx, max(askAgain, client.Hint(err))) {
			return body, err
		}
	}
}

// End ends a call, and returns once that is acknowledged.
func (b *Backend) End(ctx context.Context, call string) error {
	_, err := b.insist(ctx, call, http.MethodDelete, fmt.Sprintf("/v1/live/%s?as_of=%d", call, time.Now().Unix()))
	return err
}

// Live returns the stays that are listed as being in a call.
func (b *Backend) Live(ctx context.Context) (map[uint64]bool, error) {
	stays := map[uint64]bool{}
	for after, more := "", true; more; {
		var page backend.LivePage
		body, err := b.insist(ctx, "", http.MethodGet, "/v1/live?after="+after)
		if err == nil {
			err = json.Unmarshal(body, &page)
		}
		if err != nil {
			return nil, err
		}
		for _, c := range page.Calls {
			for _, p := range c.Parties {
				stays[stayOf(p.Stay)] = true
			}
		}
		after, more = page.Next, page.Next != ""
	}
	return stays, nil
}

func stayOf(name string) uint64 {
	stay, _ := strconv.ParseUint(name, 16, 64) // 0 is nobody's
	return stay
}

// Metrics returns one coordinator's, by their names and labels.
func (b *Backend) Metrics(ctx context.Context, coordinator int) (map[string]float64, error) {
	text, err := b.ask(ctx, coordinator, http.MethodGet, "/metrics", b.operator)
	all := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if at := strings.LastIndexByte(line, ' '); at > 0 && line[0] != '#' {
			all[line[:at]], _ = strconv.ParseFloat(strings.TrimSpace(line[at:]), 64)
		}
	}
	return all, err
}
