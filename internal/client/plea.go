package client

import (
	"context"
	"net/http"

	"github.com/harborline/harborline/internal/auth"
)

// Plead is Renew for an identity that has expired.
func Plead(ctx context.Context, addr string, old *auth.Keys, publicKey []byte) (fresh auth.Credentials, _ error) {
	plea, err := old.Plead(publicKey)
	if err != nil {
		return fresh, err
	}
	c := New(old.Pin, nil)
	defer c.End()
	err = c.call(ctx, http.MethodPost, addr, "/v1/relays/plead", "", plea, &fresh)
	return fresh, err
}
