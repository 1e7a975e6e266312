package coordinator

import (
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/admission"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// serveWeb opens a second port, for browsers. It has a certificate that they trust,
// and only the requests that a party makes.
func (s *server) serveWeb(c Config, failed chan<- error) (*http.Server, error) {
	secure := s.public.TLS()
	tcp, err := net.Listen("tcp", c.Web)
	if err != nil {
		return nil, explainListen(err, "--web")
	}
	listener, web := s.listener.guard(tcp), s.newAPI(s.webRoutes(), secure, admission.Unsorted)
	listener.Listener = strainer{tcp, s.shedsPage}
	go func() {
		if secure == nil {
			failed <- web.Serve(listener)
		} else {
			failed <- web.ServeTLS(listener, "", "")
		}
	}()
	return web, nil
}

// storedHeader names the report that an answer acknowledges. A page cannot otherwise tell ours from a proxy's or a service worker's.
const storedHeader = "Harborline-Stored"

// webRoutes answers pages of any origin, since it is a token that lets a party in, and never a cookie.
func (s *server) webRoutes() http.Handler {
	mux := http.NewServeMux()
	for pattern, h := range s.api() {
		if pattern == "POST /v1/hello" || strings.HasPrefix(pattern, "PUT /v1/reports/") {
			mux.Handle(pattern, s.serve(pattern, h))
		}
	}
	mux.Handle("GET /v1/hello", s.serve("GET /v1/hello", s.checkToken))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if r.Method != http.MethodOptions {
			w.Header().Set("Access-Control-Expose-Headers", storedHeader)
			mux.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Access-Control-Allow-Methods", "GET, POST, PUT")
		w.Header().Set("Access-Control-Allow-Headers", "Authorization")
		w.Header().Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
	})
}

// checkToken says whether a token could join now, and changes nothing. A page asks while its person looks at the preview,
// since its own clock may be wrong. It cannot ask for a former certificate, so the answer tells it which of its waiting reports are ours.
func (s *server) checkToken(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	if refused := s.awaitSpareTurn(r); refused != nil {
		return nil, refused
	}
	claims, err := s.claims(r)
	if doubt := s.cell.DoubtExpiry(claims.Expires); doubt != nil {
		return nil, unavailable(doubt)
	} else if err != nil {
		return nil, refuseToken(err)
	} else if claims.Scope != backend.Join {
		return nil, refuse(http.StatusForbidden, "forbidden", "this needs a join token")
	} else if s.cell.Date().Sub(claims.Issued) >= s.cell.TokenLife() {
		return nil, refuseToken(auth.ErrExpired)
	}
	w.Header().Set("Cache-Control", "no-store")
	return map[string][]string{"former": s.keys.Former()}, nil
}

// fitFor spares a party that is in no browser the relays' ports for them, which would lengthen its Welcome by a packet.
func fitFor(r *http.Request, w meet.Welcome) meet.Welcome {
	if !fromPage(r) && !fromCoordinator(r) {
		w.Relays = slices.Clone(w.Relays)
		for i := range w.Relays {
			w.Relays[i].Web = nil
		}
	}
	return w
}
