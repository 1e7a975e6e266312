package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/admission"
	"github.com/harborline/harborline/internal/coordinator/forward"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
)

// Any coordinator answers for any call, by forwarding the request to the call's own cell. That one decides everything.
// The request takes its turn and is charged to its token at both, and is never forwarded twice.

// copyBuffer holds most Welcomes whole.
const copyBuffer = 4 << 10

// A leg reads what is needed to forward a request to a cell, once it has had its turn. done, if set, is called when the answer has been sent.
type leg func(w http.ResponseWriter, r *http.Request, cell string) (body []byte, done func(), _ *refusal)

// atHome runs a handler for the calls of this cell, and forwards the rest.
func (s *server) atHome(read leg, h handler) handler { return s.routed(s.homeOfCall, read, h) }

// inCell forwards a request whose ?cell= names another.
func (s *server) inCell(read leg, h handler) handler { return s.routed(s.namedCell, read, h) }

func (s *server) routed(find func(*http.Request) (string, *refusal), read leg, h handler) handler {
	return func(w http.ResponseWriter, r *http.Request) (any, *refusal) {
		home, lost := find(r)
		if lost == nil && home == s.cells.Cell() {
			return h(w, r)
		}
		body, done, refused := read(w, r, home)
		if done != nil {
			defer done()
		}
		if refused = cmp.Or(refused, lost); refused != nil {
			return nil, refused
		} else if forwarded(r) {
			return nil, elsewhere(fmt.Errorf("the coordinators' maps of cells differ: this is for cell %q here", home))
		}
		return nil, s.forward(w, r, home, body)
	}
}

func (s *server) homeOfCall(r *http.Request) (string, *refusal) {
	m := s.cells.Map()
	if m == nil && s.staleMap() == nil {
		return s.cells.Cell(), nil
	}
	call, _, _ := strings.Cut(r.PathValue("call"), "/") // as a report's id is read
	if call == "" {
		claims, _ := auth.Peek(bearer(r)) // its own cell checks it
		call = claims.Call
	}
	if m == nil && backend.LabelOf(call) != "" {
		return "", elsewhere(errNoMap)
	} else if m == nil || call == "" { // any cell can refuse a token with no call
		return s.cells.Cell(), nil
	}
	home, err := m.Home(call)
	if err != nil {
		return "", elsewhere(err)
	}
	return home, nil
}

func (s *server) namedCell(r *http.Request) (string, *refusal) {
	query := r.URL.Query()
	if !query.Has(cellParam) {
		return s.cells.Cell(), nil
	} else if err := backend.CheckCellName(query.Get(cellParam)); err != nil {
		return "", malformed(err)
	}
	return query.Get(cellParam), nil
}

// elsewhere is for a call whose cell cannot be asked. It is never a 404, since the call may well be there.
func elsewhere(err error) *refusal {
	refused := busy()
	refused.Reason, refused.Message = "cell_away", err.Error()
	return refused
}

// charge admits a request if its token is good. One that is not may still be proved by a place or a signature, which only its cell can tell.
func (s *server) charge(r *http.Request) *refusal {
	_, err := s.claimsBy(r, func(bearer string, now time.Time) (auth.Claims, error) {
		token, _, _ := strings.Cut(bearer, report.SignatureMark)
		return s.keys.VerifyStub(token, now)
	})
	refused, _ := err.(*refusal)
	return refused
}

// bare is the leg of a request with no body.
func (s *server) bare(rank admission.Rank) leg {
	return func(_ http.ResponseWriter, r *http.Request, _ string) ([]byte, func(), *refusal) {
		if refused := s.awaitTurn(r, rank, 0); refused != nil {
			return nil, nil, refused
		}
		return nil, nil, s.charge(r)
	}
}

func (s *server) helloLeg(w http.ResponseWriter, r *http.Request, _ string) ([]byte, func(), *refusal) {
	body, refused := readBody(w, r, maxHello)
	if refused != nil {
		return nil, nil, refused
	}
	var h meet.Hello
	json.Unmarshal(body, &h) // its cell says what is wrong with it
	if refused := s.awaitHello(w, r, h); refused != nil {
		return nil, nil, refused
	}
	return body, nil, s.charge(r)
}

func (s *server) reportLeg(w http.ResponseWriter, r *http.Request, cell string) ([]byte, func(), *refusal) {
	if _, _, refused := s.bare(admission.Report)(w, r, cell); refused != nil {
		return nil, nil, refused
	}
	return s.readReport(w, r)
}

// forward copies the answer of a call's cell as it comes.
func (s *server) forward(w http.ResponseWriter, r *http.Request, home string, body []byte) *refusal {
	ctx, cancel := s.untilStopping(r.Context())
	defer cancel()
	resp, err := s.cells.forwarder.Do(ctx, home, forward.Request{Method: r.Method, URI: r.URL.RequestURI(), Header: s.onBehalfOf(r), Body: body})
	if err != nil {
		return elsewhere(err)
	}
	defer resp.Body.Close()
	s.metrics.forwarded.WithLabelValues(home).Inc()
	for _, name := range []string{"Content-Type", "Retry-After", "Cache-Control", storedHeader} {
		if value := resp.Header.Get(name); value != "" {
			w.Header().Set(name, value)
		}
	}
	closing := resp.Header.Get(closeHeader) != ""
	if closing {
		w.Header().Set("Connection", "close")
	}
	if w.WriteHeader(resp.StatusCode); closing { // the rest of a page's watch may be long in coming
		http.NewResponseController(w).Flush()
	}
	if _, err := io.CopyBuffer(w, resp.Body, make([]byte, copyBuffer)); err != nil {
		panic(http.ErrAbortHandler) // the only way left to say that it is incomplete
	}
	return nil
}

// untilStopping returns a context that also ends when the coordinator stops.
func (s *server) untilStopping(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	unhook := context.AfterFunc(s.running, cancel)
	return ctx, func() { unhook(); cancel() }
}
