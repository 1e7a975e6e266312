// Package forward is a coordinator's way to the other cells. It follows each of their members, so that it knows which
// are alive and what they have removed, and sends a request to the best one. See journal/cells.md.
package forward

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// Config describes a Forwarder.
type Config struct {
	// Cell is the coordinator's own, and ID its place there. It prefers the member with the same place in each other cell.
	// So a party that asks all of one cell reaches all of another, and one that asks again finds its own notes.
	Cell string
	ID   int
	// Client returns a new one that proves itself a coordinator.
	Client func() *client.Client
	// Hear is given each of the other cells' removals once.
	Hear func([]meet.Notification)
}

// A Forwarder is safe for concurrent use, but only one goroutine may call SetMap and Close.
type Forwarder struct {
	config  Config
	cells   atomic.Pointer[map[string][]*member]
	running sync.WaitGroup

	mu sync.Mutex
	// heard and older have the notifications of two generations, of which the newer began at turned.
	heard, older map[[2]uint32]bool
	turned       time.Time
}

// New returns a Forwarder that knows no other cell.
func New(c Config) *Forwarder {
	f := &Forwarder{config: c}
	f.cells.Store(new(map[string][]*member))
	return f
}

// SetMap follows the members of every other cell in a map. Those that it already follows are not disturbed.
func (f *Forwarder) SetMap(m *backend.CellMap) {
	old, cells := *f.cells.Load(), map[string][]*member{}
	for name, c := range m.Cells {
		if name == f.config.Cell {
			continue
		}
		for _, addr := range c.Peers {
			if i := slices.IndexFunc(old[name], func(m *member) bool { return m.addr == addr }); i >= 0 {
				cells[name] = append(cells[name], old[name][i])
			} else {
				cells[name] = append(cells[name], f.follow(name, addr))
			}
		}
	}
	f.cells.Store(&cells)
	for name, members := range old {
		for _, m := range members {
			if !slices.Contains(cells[name], m) {
				m.stop()
			}
		}
	}
}

func (f *Forwarder) follow(cell, addr string) *member {
	ctx, stop := context.WithCancel(context.Background())
	m := &member{cell: cell, addr: addr, follower: f.config.Cell, client: f.config.Client(), stop: stop}
	m.state.Store(&state{err: errUnheard})
	f.running.Go(func() { m.follow(ctx, f.hear) })
	return m
}

// Close ends all that is under way.
func (f *Forwarder) Close() {
	f.SetMap(new(backend.CellMap))
	f.running.Wait()
}

// hear drops what another member has said first, or one that is behind would put an older removal in the place of a newer.
func (f *Forwarder) hear(b beat) {
	if len(b.Removals) == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.turned) > backlogFor {
		f.heard, f.older, f.turned = map[[2]uint32]bool{}, f.heard, time.Now()
	}
	f.config.Hear(slices.DeleteFunc(b.Removals, func(n meet.Notification) bool {
		key := [2]uint32{n.Seat, n.ID}
		again := f.heard[key] || f.older[key]
		f.heard[key] = true
		return again
	}))
}

// Unready says why no ready member of another cell is heard, if none is.
func (f *Forwarder) Unready(cell string) error {
	members := (*f.cells.Load())[cell]
	if slices.ContainsFunc(members, func(m *member) bool { return m.state.Load().ready }) {
		return nil
	}
	return away(cell, members, nil)
}

// away gives the first member's reason, unless there is a better.
func away(cell string, members []*member, err error) error {
	if len(members) == 0 {
		return fmt.Errorf("there is no other cell %q", cell)
	} else if err == nil {
		err = fmt.Errorf("coordinator %s: %w", members[0].addr, cmp.Or(members[0].state.Load().err, errors.New("it is not ready")))
	}
	return fmt.Errorf("cell %q is away: %w", cell, err)
}

// A Request is one that does no harm if it is made twice, as all of the API's are.
type Request struct {
	Method, URI string
	Header      http.Header
	Body        []byte
}

// Do returns the answer of one of a cell's members, whatever its status. If one fails or goes silent, the next is asked.
func (f *Forwarder) Do(ctx context.Context, cell string, r Request) (*http.Response, error) {
	members := (*f.cells.Load())[cell]
	var tried []*member
	var failure error
	for ctx.Err() == nil {
		m, s := f.best(members, tried)
		if m == nil {
			return nil, away(cell, members, failure)
		}
		asking, cancel := context.WithCancel(ctx)
		unhook := context.AfterFunc(s.heard, cancel)
		resp, err := m.send(asking, r)
		if err == nil {
			resp.Body = body{resp.Body, func() { unhook(); cancel() }}
			return resp, nil
		}
		unhook()
		cancel()
		tried, failure = append(tried, m), fmt.Errorf("coordinator %s: %w", m.addr, err)
	}
	return nil, ctx.Err()
}

// Best returns the place in its cell of the member to send a client to. If none is heard, the client may yet reach any.
func (f *Forwarder) Best(cell string) int {
	members := (*f.cells.Load())[cell]
	if m, _ := f.best(members, nil); m != nil {
		return slices.Index(members, m)
	}
	return f.config.ID
}

func (f *Forwarder) best(members, tried []*member) (best *member, its *state) {
	most := 0
	for i := range members {
		m := members[(f.config.ID+i)%len(members)]
		s := m.state.Load()
		if standing := s.standing(); standing > most && !slices.Contains(tried, m) {
			best, its, most = m, s, standing
		}
	}
	return best, its
}

func (m *member) send(ctx context.Context, r Request) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, r.Method, "https://"+m.addr+r.URI, bytes.NewReader(r.Body))
	if err != nil {
		return nil, err
	}
	if r.Header != nil {
		req.Header = r.Header
	}
	return m.client.RoundTrip(req)
}

// A body ends its request when it is closed.
type body struct {
	io.ReadCloser
	end func()
}

func (b body) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}
