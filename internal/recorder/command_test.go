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

	"github.com/golang-jwt/jwt/v5"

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

// The nurse stays. Two patients come in turn, under one party's name.
func TestTheCommandKeepsVisitsApartUnlessTokensSayThatTheyAreOne(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster := localtest.Start(t, "a")
	for id, since := range map[string]*jwt.NumericDate{"default": nil, "vouched": jwt.NewNumericDate(time.Now())} {
		t.Run(id, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			dir := t.TempDir()
			first, second := filepath.Join(dir, "c1.mkv"), filepath.Join(dir, "c1.2.mkv")
			token, _ := cluster.Keys.Sign(backend.Claims{Call: id, Recorder: true, Since: since}, "recorder", time.Now(), time.Hour)
			cmd := exec.CommandContext(ctx, localtest.Binary(t), "record", "--url", cluster.URL(), "--outbox", t.TempDir(), "--out", first, token)
			var log bytes.Buffer
			cmd.Stdout, cmd.Stderr = &log, &log
			if err := cmd.Start(); err != nil {
				t.Fatal(err)
			}
			has := func(name, word string) bool {
				file, _ := os.ReadFile(name)
				return bytes.Contains(file, []byte("\xf8"+word))
			}
			speak := func(party, word string) *harborline.Call {
				token, _ := cluster.Keys.Sign(backend.Claims{Call: id, Since: since, MaySend: []string{"microphone"}}, party, time.Now(), time.Hour)
				call, err := harborline.Join(ctx, cluster.URL(), token, harborline.Options{Outbox: t.TempDir()})
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { call.Close() })
				for ; ctx.Err() == nil && !has(first, word) && !has(second, word); time.Sleep(soundTick) {
					call.WriteAudio(time.Now(), []byte("\xf8"+word))
				}
				return call
			}
			speak("nurse", "nurse")
			speak("patient", "anna").Hangup(ctx)
			speak("patient", "bob")
			cmd.Process.Signal(syscall.SIGTERM)
			cmd.Wait()
			split, status := since == nil, map[string]int{"default": 3}[id]
			if !has(first, "anna") || has(second, "anna") || has(first, "bob") == split || has(second, "bob") != split {
				t.Errorf("the patients are in the wrong files:\n%s", &log)
			}
			if cmd.ProcessState.ExitCode() != status || strings.Contains(log.String(), "went on in "+second) != split {
				t.Errorf("%v:\n%s", cmd.ProcessState, &log)
			}
		})
	}
}

func TestADashIsNotTakenForAFilesName(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster, dir := localtest.Start(t, "a"), t.TempDir()
	token, _ := cluster.Keys.Sign(backend.Claims{Call: "c1", Recorder: true}, "recorder", time.Now(), time.Hour)
	for _, args := range [][]string{{"record", "--url", cluster.URL(), "--outbox", t.TempDir(), "--idle", "1s", "--out", "-", token}, {"mix", "c1.mkv", "-"}} {
		cmd := exec.CommandContext(t.Context(), localtest.Binary(t), args...)
		cmd.Dir = dir
		if said, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 2 || !bytes.Contains(said, []byte("standard output")) {
			t.Errorf("%s: %v: %s", args[0], cmd.ProcessState, said)
		}
	}
}
