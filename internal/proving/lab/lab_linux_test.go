package lab

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// command prepares `harborline lab`, and returns the folder that it will write.
func command(t *testing.T, name string) (*exec.Cmd, string) {
	t.Helper()
	need.Root(t)
	path := localtest.Binary(t)
	out := t.ArtifactDir()
	return exec.CommandContext(t.Context(), path, "lab", "testdata/"+name+".yaml", "--out", out), out
}

// keepsPromises runs a scenario, whose verdict must be good, and returns its records.
func keepsPromises(t *testing.T, name string) record.Run {
	t.Helper()
	cmd, out := command(t, name)
	if text, err := cmd.CombinedOutput(); err != nil {
		timing, _ := os.ReadFile(filepath.Join(out, "timing.json"))
		t.Fatalf("%v; -artifacts keeps the records\n%s%s", err, text, timing)
	}
	run, err := record.Read(out)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

// playedLast returns the path of the last video frame that a party played, which must be one of the last sent.
func playedLast(t *testing.T, run record.Run, party string, length time.Duration) string {
	t.Helper()
	var last record.Play
	for _, play := range record.All[record.Play](run[party]) {
		if play.Kind == "video" {
			last = play
		}
	}
	if sent := 30 * int(length.Seconds()); last.Frame < sent-45 {
		t.Errorf("%s played nothing after frame %d of %d", party, last.Frame, sent)
	}
	return last.Path
}

func TestCallOutlivesItsRelay(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	run := keepsPromises(t, "relay-dies")
	for _, e := range record.All[record.Event](run[record.RunFile]) {
		if path := playedLast(t, run, "clinic", 8*time.Second); len(e.Hit) != 1 || through(path, e.Hit[0]) {
			t.Errorf("killed %v, and the call ended on %s", e.Hit, path)
		}
	}
}

func TestDirectCallFollowsAPartyThroughNATs(t *testing.T) {
	need.Time(t)
	t.Parallel()
	run := keepsPromises(t, "direct")
	playedLast(t, run, "tech", 14*time.Second)
	playedLast(t, run, "clinic", 14*time.Second)
}

func TestCallFailsOverOnTLS(t *testing.T) {
	need.Time(t)
	t.Parallel()
	playedLast(t, keepsPromises(t, "hotel"), "clinic", 14*time.Second)
}

func TestEveryEventIsAppliedAndBreaksNoPromise(t *testing.T) {
	need.Time(t)
	t.Parallel()
	playedLast(t, keepsPromises(t, "every-event"), "clinic", 30*time.Second)
}

func TestFleetOutlivesARegion(t *testing.T) {
	need.Time(t)
	hit := 0
	for _, call := range record.All[record.Call](keepsPromises(t, "fleet")[record.CallsFile]) {
		if call.Hit {
			hit++
		}
	}
	if hit == 0 {
		t.Error("the region carried no call when it died")
	}
}

func TestNothingOutlivesTheLab(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		cmd, out := command(t, "relay-dies")
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		// The lab, three coordinators, two relays and two parties all name the folder.
		eventually(t, "every process runs", func() bool { return processesNaming(out) >= 8 })
		if err := cmd.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		if cmd.Wait() == nil {
			t.Errorf("a lab that got %v reported success", signal)
		}
		// With no process left there is no namespace, since none has a name.
		eventually(t, "every process has ended", func() bool { return processesNaming(out) == 0 })
	}
}

func TestWithoutRootItSaysWhatToDo(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cmd, _ := command(t, "relay-dies")
	text, err := os.ReadFile(cmd.Args[2])
	if err != nil {
		t.Fatal(err)
	}
	cmd.Args[2], cmd.Dir = filepath.Join(filepath.Dir(cmd.Path), "scenario.yaml"), filepath.Dir(cmd.Path)
	if err := os.WriteFile(cmd.Args[2], text, 0o644); err != nil {
		t.Fatal(err)
	}
	const nobody = 65534
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	text, err = cmd.CombinedOutput()
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 2 || !strings.Contains(string(text), "sudo") {
		t.Errorf("got %v: %s", err, text)
	}
}

func processesNaming(text string) (count int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if line, _ := os.ReadFile(path); bytes.Contains(line, []byte(text)) {
			count++
		}
	}
	return count
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(startLimit); !holds(); time.Sleep(poll) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
