//go:build unix

package recorder

import (
	"bytes"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestARecorderOutlivesItsLogAndFinishesWhenItsTerminalGoes(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // so that the recorder inherits no nohup
	defer signal.Reset(syscall.SIGHUP)
	cluster, out := localtest.Start(t, "a"), filepath.Join(t.TempDir(), "c1.mkv")
	token, _ := cluster.Keys.Sign(backend.Claims{Call: "c1", Recorder: true}, "recorder", time.Now(), time.Hour)
	cmd := exec.CommandContext(t.Context(), localtest.Binary(t), "record", "--url", cluster.URL(), "--outbox", t.TempDir(), "--out", out, token)
	nurse, err := harborline.Join(t.Context(), cluster.URL(), cluster.Token("c1", "nurse"), harborline.Options{Outbox: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer nurse.Close()
	nurse.SetState(harborline.State{CameraOff: true})
	log, _ := cmd.StdoutPipe()
	log.Close()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	ended, word := make(chan error, 1), []byte("\xf8a word")
	go func() { ended <- cmd.Wait() }()
	has := func(b []byte) bool {
		file, _ := os.ReadFile(out)
		return bytes.Contains(file, b)
	}
	for until := time.Now().Add(2 * time.Minute); !has(word); time.Sleep(soundTick) {
		if nurse.Recording() {
			nurse.WriteAudio(time.Now(), word)
		}
		if len(ended) > 0 || time.Now().After(until) {
			t.Fatal("nothing was recorded")
		}
	}
	cmd.Process.Signal(syscall.SIGHUP)
	if err := <-ended; err != nil || has([]byte(Unfinished)) {
		t.Errorf("it did not finish its file: %v", err)
	}
}
