package overview

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/harborline/harborline/internal/client"
)

// Forget tells every coordinator that some relays are gone for good. It needs an operator's token.
func Forget(ctx context.Context, c *client.Client, addrs []string, token string, relays []string) error {
	errs := make([]error, len(addrs))
	var telling sync.WaitGroup
	for i, addr := range addrs {
		telling.Go(func() {
			for _, id := range relays {
				ctx, cancel := context.WithTimeout(ctx, patience)
				err := c.ForgetRelay(ctx, addr, token, id)
				if cancel(); err != nil {
					errs[i] = fmt.Errorf("coordinator %s may still list relay %q: %w", addr, id, err)
					return
				}
			}
		})
	}
	telling.Wait()
	return errors.Join(errs...)
}
