package forward

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// A member that has missed two beats is passed over. After goneAfter, what has been sent to it is sent to another.
	lateAfter, goneAfter = 3 * beatEvery, 8 * beatEvery
	// firstBeatWithin allows for a handshake across the world, and a backlog.
	firstBeatWithin = 10 * time.Second
)

// A member is a coordinator of another cell.
type member struct {
	cell, addr string
	// follower is the cell that asks.
	follower string
	client   *client.Client
	stop     context.CancelFunc
	state    atomic.Pointer[state]
}

// A state is what its feed last showed. While it is heard, that lasts as long as a context. Otherwise err says why not.
type state struct {
	heard context.Context
	at    time.Time
	ready bool
	err   error
}

// standing is higher for a member that is likelier to answer well, and 0 for one that is not to be asked.
func (s *state) standing() int {
	switch {
	case s.err != nil:
		return 0
	case time.Since(s.at) > lateAfter:
		return 1
	case !s.ready:
		return 2
	}
	return 3
}

var (
	errUnheard = errors.New("it has yet to be heard")
	errSilent  = errors.New("it has gone silent")
)

// follow keeps reading the member's feed until ctx ends.
func (m *member) follow(ctx context.Context, hear func(beat)) {
	defer m.client.End()
	var seq int64
	for pause := time.Duration(0); wait.For(ctx, pause) && ctx.Err() == nil; pause = beatEvery {
		m.state.Store(&state{err: m.read(ctx, &seq, hear)})
		m.client.Close() // the connection may be dead without knowing it
	}
}

func (m *member) read(ctx context.Context, seq *int64, hear func(beat)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(firstBeatWithin, func() { cancel(errSilent) })
	defer silence.Stop()
	resp, err := m.send(ctx, Request{Method: http.MethodPost, URI: fmt.Sprint(FeedPath, "?from=", m.follower, "&after=", *seq)})
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("it answers %s: it is starting, or of a release with no cells", resp.Status)
	}
	for lines := json.NewDecoder(resp.Body); ; {
		var b beat
		if err := lines.Decode(&b); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return err
		} else if b.Cell != m.cell {
			return fmt.Errorf("it says that it is of cell %q", b.Cell)
		}
		silence.Reset(goneAfter)
		*seq = b.Seq
		m.state.Store(&state{heard: ctx, at: time.Now(), ready: b.Ready})
		hear(b)
	}
}
