package security

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestANodeWhoseLogIsNotReadCarriesOn(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t)
	unread, log, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer unread.Close()
	defer log.Close()
	log.SetWriteDeadline(time.Now().Add(time.Second))
	log.Write(make([]byte, 4<<20)) // until it is full
	relay := exec.Command(localtest.Binary(t), "relay", "--id", "a", "--listen", "127.0.0.1:0", "--url", c.URL(), "--keys", c.KeysDir())
	relay.Stderr = log
	if err := relay.Start(); err != nil {
		t.Fatal(err)
	}
	defer relay.Wait()
	defer relay.Process.Kill()
	for end := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if status, _ := c.Client.Status(t.Context(), c.Coordinators[0].Addr); status.Relays > 0 {
			break
		} else if time.Now().After(end) {
			t.Fatal("the relay is never listed")
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	call := exec.CommandContext(ctx, localtest.Binary(t), "call", "--url", c.URL(), "--outbox", t.TempDir(), "--duration", "2s", c.Token("c", "a"))
	call.Stdout = log
	if call.Run(); ctx.Err() != nil {
		t.Error("a call never hangs up")
	}
}
