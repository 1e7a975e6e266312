package client

import (
	"context"
	"crypto/tls"
	"net/http"
)

// These are for a load that stands in for browsers.

// ForPage returns a client that says nothing in its handshakes, and never pings. A request waits for the connection
// that an earlier one began, even one that has been given up, so the client dials each coordinator only once at a time.
func ForPage(config *tls.Config, dial Dialer) *Client {
	c := newClient(config, dial)
	c.transport.HTTP2, c.transport.MaxConnsPerHost = nil, 1
	return c
}

// Preflight asks for leave to send a token to a path, as a browser does.
func (c *Client) Preflight(ctx context.Context, addr, path string) error {
	return c.call(ctx, http.MethodOptions, addr, path, "", nil, nil)
}

// CheckToken asks a port for browsers whether a token could join, as a page does while its person looks at the preview.
func (c *Client) CheckToken(ctx context.Context, addr, token string) error {
	return c.call(ctx, http.MethodGet, addr, "/v1/hello", token, nil, nil)
}
