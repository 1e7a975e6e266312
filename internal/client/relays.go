package client

import (
	"context"
	"net/http"
	"net/url"
)

// ForgetRelay tells one coordinator that a relay is gone for good. It needs an operator's token.
func (c *Client) ForgetRelay(ctx context.Context, addr, token, id string) error {
	return c.call(ctx, http.MethodDelete, addr, "/v1/relays/"+url.PathEscape(id), token, nil, nil)
}

// Fleet reads one coordinator's view of the whole cluster, as JSON. It needs an operator's token.
func (c *Client) Fleet(ctx context.Context, addr, token string, into any) error {
	return c.call(ctx, http.MethodGet, addr, "/v1/fleet", token, nil, into)
}
