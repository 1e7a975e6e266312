//go:build unix

package recorder

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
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

func TestAHandoverThatNoTokenVouchesForIsInTwoFiles(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	cluster, dir := localtest.Start(t, "a"), t.TempDir()
	first, second := filepath.Join(dir, "c1.mkv"), filepath.Join(dir, "c1.2.mkv")
	token, _ := cluster.Keys.Sign(backend.Claims{Call: "c1", Recorder: true}, "recorder", time.Now(), time.Hour)
	cmd := exec.CommandContext(ctx, localtest.Binary(t), "record", "--url", cluster.URL(), "--outbox", t.TempDir(), "--out", first, token)
	var log bytes.Buffer
	cmd.Stdout, cmd.Stderr = &log, &log
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	has := func(name, party string) bool {
		file, _ := os.ReadFile(name)
		return bytes.Contains(file, []byte("\xf8"+party))
	}
	speak := func(party, into string) *harborline.Call {
		call, err := harborline.Join(ctx, cluster.URL(), cluster.Token("c1", party), harborline.Options{Outbox: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { call.Close() })
		for ; !has(into, party) && ctx.Err() == nil; time.Sleep(soundTick) {
			call.WriteAudio(time.Now(), []byte("\xf8"+party))
		}
		return call
	}
	speak("nurse", first)
	speak("anna", first).Hangup(ctx)
	time.Sleep(time.Second) // times of dialling are rough
	speak("bob", second)
	cmd.Process.Signal(syscall.SIGTERM)
	cmd.Wait()
	if has(first, "bob") || !has(second, "bob") || cmd.ProcessState.ExitCode() != 1 || !strings.Contains(log.String(), "went on in "+second) {
		t.Errorf("%v:\n%s", cmd.ProcessState, &log)
	}
}
