package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// These tests need no cluster. Those that do are at the module's root.

// asProgram makes the test binary stand in for harborline, so that none need be built.
const asProgram = "TEST_AS_HARBORLINE"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	m.Run()
}

// A desk is a folder to run commands in, with a cluster's keys and a short scenario.
type desk struct {
	*testing.T
	dir string
}

const shortCall = "duration: 3s\nparties: [{id: a, networks: [{name: n}]}, {id: b, networks: [{name: n}]}]\n"

func newDesk(t *testing.T) desk {
	t.Parallel()
	d := desk{t, t.TempDir()}
	d.write("call.yaml", shortCall)
	d.want("keys new", "exit 0")
	return d
}

func (d desk) write(name, text string) {
	if err := os.WriteFile(filepath.Join(d.dir, name), []byte(text), 0o644); err != nil {
		d.Fatal(err)
	}
}

func (d desk) command(line string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(d.Context(), time.Minute)
	d.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, os.Args[0], strings.Fields(line)...)
	cmd.Dir, cmd.Env = d.dir, append(os.Environ(), asProgram+"=1")
	return cmd
}

// want runs a command, and looks in its output, which ends with "exit N".
func (d desk) want(line string, wanted ...string) {
	d.Helper()
	cmd := d.command(line)
	out, _ := cmd.CombinedOutput()
	got := fmt.Sprintf("%sexit %d", out, cmd.ProcessState.ExitCode())
	for _, want := range wanted {
		if !strings.Contains(got, want) {
			d.Errorf("harborline %s: %q is not in:\n%s", line, want, got)
		}
	}
}

func TestUnusableInputExitsWith2AndSaysWhatIsWrong(t *testing.T) {
	d := newDesk(t)
	d.write("far.yaml", "eu: {us: -90}")
	for line, want := range map[string]string{
		"keys stag":           `unknown command "stag"`,
		"reports backu x":     `unknown command "backu"`,
		"bench relays":        `unknown command "relays"`,
		"trace make":          `unknown command "make"`,
		"check call.yaml":     "harborline check SCENARIO DIR",
		"sim --bogus":         "harborline sim --help",
		"reports get c1#2":    `call "c1#2"`,
		"reports get c1/a<b":  `party "a<b"`,
		"sweep .harborline .": ".harborline holds no",

		"sim call.yaml --out o --controller bold":                        "predictive or reactive",
		"gateway --listen 127.0.0.1:0 --url ftp://x":                     "ftp://x",
		"coordinator --data d --listen 127.0.0.1:0 --distances far.yaml": "far.yaml",
	} {
		d.want(line, want, "exit 2")
	}
}

func TestARunReplacesAnEarlierOneAndNoOtherFile(t *testing.T) {
	d := newDesk(t)
	d.want("sim call.yaml --out .", "exit 0")
	d.want("sim call.yaml --out .", "exit 0")
	d.write("exported.jsonl", `{"call":"c1","party":"tech"}`+"\n")
	d.want("sim call.yaml --out .", "exported.jsonl", "exit 2")
	if _, err := os.Stat(filepath.Join(d.dir, "exported.jsonl")); err != nil {
		t.Error(err)
	}
}

func TestATokenThatOutlastsItsReportsComesWithAWarning(t *testing.T) {
	newDesk(t).want("token c1 tech --ttl 1000h", "--retention", "exit 0")
}

func TestASimulationStopsWhenToldTo(t *testing.T) {
	d := newDesk(t)
	// The scenario is a pipe, so the command has begun by the time that it has been written.
	if err := syscall.Mkfifo(filepath.Join(d.dir, "pipe.yaml"), 0o644); err != nil {
		t.Fatal(err)
	}
	sim := d.command("sim pipe.yaml --out o")
	if err := sim.Start(); err != nil {
		t.Fatal(err)
	}
	d.write("pipe.yaml", strings.Replace(shortCall, "3s", "10m", 1))
	sim.Process.Signal(syscall.SIGTERM)
	if err := sim.Wait(); fmt.Sprint(err) != "signal: terminated" {
		t.Errorf("it ended with %v", err)
	}
}
