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
