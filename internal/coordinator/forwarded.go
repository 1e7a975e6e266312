package coordinator

import (
	"context"
	"net/http"
	"net/netip"
	"strconv"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/sys/ration"
)

// A request that another cell has forwarded is its client's in every way: it has that address, those limits, and no coordinator's privilege.

const (
	// forHeader has the client's address, and roomHeader the room at the coordinator that holds its connection. Only a coordinator's are believed.
	forHeader, roomHeader = "Harborline-For", "Harborline-Room"
	// closeHeader stands for "Connection: close", which is meant for the client's connection and not for the forwarder's.
	closeHeader = "Harborline-Close"
)

// onBehalfOf returns the headers with which to forward a request.
func (s *server) onBehalfOf(r *http.Request) http.Header {
	h := http.Header{forHeader: {r.RemoteAddr}, roomHeader: {strconv.Itoa(int(s.roomFor(r)))}, "User-Agent": {""}}
	for _, name := range []string{"Authorization", "Origin"} {
		if value := r.Header.Get(name); value != "" {
			h.Set(name, value)
		}
	}
	return h
}

type forwardedKey struct{}

func forwarded(r *http.Request) bool { return r.Context().Value(forwardedKey{}) != nil }

// asItsClient returns a forwarded request as its client would have made it, on a connection of its own. It returns any other as it is.
func (s *server) asItsClient(w http.ResponseWriter, r *http.Request) (http.ResponseWriter, *http.Request) {
	addr := r.Header.Get(forHeader)
	if addr == "" || auth.PeerRole(r.TLS) != auth.Coordinator {
		return w, r
	}
	s.listener.trust(visitOf(r.Context()))
	from, _ := netip.ParseAddrPort(addr)
	theirs, _ := strconv.Atoi(r.Header.Get(roomHeader))
	ctx := context.WithValue(r.Context(), visitKey{}, &visit{from: ration.Source(from.Addr())})
	r = r.WithContext(context.WithValue(ctx, forwardedKey{}, room(theirs)))
	r.TLS, r.RemoteAddr = nil, addr
	return forwardedWriter{w}, r
}

// A forwardedWriter turns "Connection: close" into closeHeader.
type forwardedWriter struct{ http.ResponseWriter }

func (w forwardedWriter) translate() {
	if h := w.Header(); h.Get("Connection") != "" {
		h.Del("Connection")
		h.Set(closeHeader, "1")
	}
}

func (w forwardedWriter) WriteHeader(status int) {
	w.translate()
	w.ResponseWriter.WriteHeader(status)
}

func (w forwardedWriter) Write(b []byte) (int, error) {
	w.translate()
	return w.ResponseWriter.Write(b)
}

func (w forwardedWriter) FlushError() error {
	w.translate()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w forwardedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// A room is how freely a coordinator can hold a request. Its numbers are sent to other cells.
type room int

const (
	// roomForNone holds no Hello of a party that has a place, and roomForHellos no watch.
	roomForNone room = iota
	roomForHellos
	// roomForOneWatch lets a party with no UDP watch at one coordinator, and roomForWatches any party at all of them.
	roomForOneWatch
	roomForWatches
)

// roomFor is the least of this coordinator's, and of any that has forwarded the request.
func (s *server) roomFor(r *http.Request) room {
	own := roomForWatches
	switch {
	case s.listener.crowded():
		own = roomForNone
	case !s.listener.halfFree():
		own = roomForHellos
	case !s.listener.roomy() || s.swamped():
		own = roomForOneWatch
	}
	if theirs, ok := r.Context().Value(forwardedKey{}).(room); ok {
		return min(own, theirs)
	}
	return own
}
