package transport

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAServerThatIsRestartingIsTriedAgainWhileAnotherWayHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), handshakeLimit)
		defer cancel()
		back := time.Now().Add(600 * time.Millisecond)
		_, err := race(ctx, func(context.Context) (*conn, error) {
			if time.Now().Before(back) {
				return nil, syscall.ECONNREFUSED
			}
			return new(conn), nil
		}, func(ctx context.Context) (*conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		if err != nil || time.Since(back) > HeadStart {
			t.Errorf("%v after it was back: %v", time.Since(back), err)
		}
	})
}
