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
	log := fullPipe(t)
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

func TestUpStopsThoughItsOutputIsNotRead(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	dir := t.TempDir()
	up := exec.CommandContext(ctx, localtest.Binary(t), "up", "--dir", dir, "--port", "0", "--relays", "0")
	up.Stdout, up.Env = fullPipe(t), append(os.Environ(), "PATH=") // with no Go, it complains of the page once the cluster is up
	complaints, _ := up.StderrPipe()
	if err := up.Start(); err != nil {
		t.Fatal(err)
	}
	complaints.Read(make([]byte, 1000))
	up.Process.Signal(os.Interrupt)
	if err := up.Wait(); err != nil {
		t.Errorf("it ended with %v", err)
	}
}

func fullPipe(t *testing.T) *os.File {
	unread, pipe, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		unread.Close()
		pipe.Close()
	})
	pipe.SetWriteDeadline(time.Now().Add(time.Second))
	pipe.Write(make([]byte, 4<<20))
	return pipe
}
