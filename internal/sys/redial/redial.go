// Package redial keeps a connection from outliving what its server's name meant. A busy one is never idle long enough
// to be closed, so it would go on to an old machine for as long as that answers. See journal/stale-connections.md.
package redial

import (
	"net/http"
	"sync"
	"time"
)

// Every is about the shortest time for which a name's addresses are commonly cached.
const Every = 30 * time.Second

// A Transport starts no request on a connection that is older than Every. It is for servers that prove nothing of
// themselves but their name, and works behind a proxy too. It is safe for concurrent use.
type Transport struct {
	// Model is only copied. It needs an IdleConnTimeout, which closes the connections that were in use as they grew old.
	Model *http.Transport

	mu      sync.Mutex
	current *http.Transport
	since   time.Time
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(r *http.Request) (*http.Response, error) {
	t.mu.Lock()
	if time.Since(t.since) > Every {
		if t.current != nil {
			go t.current.CloseIdleConnections()
		}
		t.current, t.since = t.Model.Clone(), time.Now()
	}
	current := t.current
	t.mu.Unlock()
	return current.RoundTrip(r)
}

// CloseIdleConnections is as http.Transport's.
func (t *Transport) CloseIdleConnections() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.current != nil {
		t.current.CloseIdleConnections()
	}
}
