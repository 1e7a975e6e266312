// Package nodetest has what the tests need that hold a replicated group in one process.
package nodetest

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/sys/wait"
)

// Serve answers on loopback until the test ends, and returns its address.
func Serve(t testing.TB, config *tls.Config, handle http.HandlerFunc) string {
	server := httptest.NewUnstartedServer(handle)
	server.TLS, server.Config.ErrorLog = config, slog.NewLogLogger(slog.DiscardHandler, 0)
	server.StartTLS()
	t.Cleanup(func() { server.Config.Close() })
	return server.Listener.Addr().String()
}

// Image copies a stopped node's disk. The result puts the copy back, once the disk has been emptied.
func Image(t testing.TB, dir string) (putBack func()) {
	image := t.TempDir()
	transfer := func(to, from string) {
		if err := os.CopyFS(to, os.DirFS(from)); err != nil {
			t.Fatal(err)
		}
	}
	transfer(image, dir)
	return func() { transfer(dir, image) }
}

// Retry tries until there is a success or the limit has passed, and returns the last result.
func Retry(ctx context.Context, limit time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		if err := try(ctx); err == nil || !wait.For(ctx, 20*time.Millisecond) {
			return err
		}
	}
}
