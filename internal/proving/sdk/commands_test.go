//go:build unix

package sdk_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
)

// These tests run the commands that are built on the SDK. They are here to share its binary.

// It runs alone, since its parties must start and meet by a timetable, which thirty clusters that start beside them would upset.
func TestASuspendedPartyPlaysNothingLateAndAccountsForEveryFrame(t *testing.T) {
	need.TimeOrCI(t)
	const length, nap = 5 * time.Second, 1500 * time.Millisecond
	cluster, dir := localtest.StartWith(t, localtest.Binary(t), "a"), t.TempDir()
	start := time.Now().Add(3 * time.Second)
	var parties []*local.Process
	for slot, name := range []string{"tech", "clinic"} {
		p, err := cluster.Run(name, "party", "--url", cluster.URL(), "--token", cluster.Token("c1", name),
			"--start-us", fmt.Sprint(start.UnixMicro()), "--duration", length.String(), "--state", t.TempDir(),
			"--record", filepath.Join(dir, name+".jsonl"), "--clock-offset", fmt.Sprint(slot*-40, "s"))
		if err != nil {
			t.Fatal(err)
		}
		parties = append(parties, p)
	}
	time.Sleep(time.Until(start.Add(2 * time.Second)))
	parties[1].Signal(syscall.SIGSTOP)
	time.Sleep(nap)
	parties[1].Signal(syscall.SIGCONT)
	for _, p := range parties {
		if err := p.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	run, err := record.Read(dir)
	if err != nil {
		t.Fatal(err)
	}
	checkStream(t, run["tech"], run["clinic"], length)
	checkStream(t, run["clinic"], run["tech"], length)
}

func checkStream(t *testing.T, sender, receiver []record.Entry, length time.Duration) {
	t.Helper()
	type id struct {
		kind  string
		frame int
	}
	captured, rulings, played := map[id]int64{}, map[id]int{}, 0
	for at, c := range record.All[record.Capture](sender) {
		captured[id{c.Kind, c.Frame}] = at
	}
	for at, p := range record.All[record.Play](receiver) {
		if age := time.Duration(at-captured[id{p.Kind, p.Frame}]) * time.Microsecond; age > harborline.Deadline {
			t.Errorf("%+v was played %v after capture", p, age)
		}
		rulings[id{p.Kind, p.Frame}]++
		played++
	}
	for _, l := range record.All[record.Lost](receiver) {
		rulings[id{l.Kind, l.Frame}]++
	}
	if want := (30 + 50) * int(length.Seconds()); len(captured) != want || played == 0 {
		t.Errorf("%d ticks of %d were recorded, and %d played", len(captured), want, played)
	}
	for f := range captured {
		if rulings[f] != 1 {
			t.Fatalf("%+v was ruled on %d times", f, rulings[f])
		}
	}
}

func TestUpPrintsCommandsThatMakeACallAndThenStopsEveryNode(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	binary, dir := localtest.Binary(t), t.TempDir()
	up := exec.CommandContext(t.Context(), binary, "up", "--port", "0", "--relays", "1")
	up.Dir, up.Stderr = dir, t.Output()
	pids, calls := startUp(t, up)

	results := make(chan string)
	for _, line := range calls {
		go func() {
			call := exec.CommandContext(limited(t), "sh", "-c", "exec "+line+" --duration 3s --outbox outbox")
			call.Dir, call.Env = dir, append(os.Environ(), "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"))
			out, err := call.CombinedOutput()
			results <- fmt.Sprintf("%s\nerror: %v", out, err)
		}()
	}
	for range calls {
		wantAll(t, <-results, "tech → clinic", " confirmed", "is stored", "error: <nil>")
	}

	up.Process.Signal(os.Interrupt)
	if err := up.Wait(); err != nil {
		t.Errorf("up ended with %v", err)
	}
	for _, pid := range pids {
		if syscall.Kill(pid, 0) == nil {
			t.Errorf("process %d was left running", pid)
		}
	}
}

// startUp returns the nodes and the two commands that up printed.
func startUp(t *testing.T, up *exec.Cmd) (pids []int, calls []string) {
	t.Helper()
	out, _ := up.StdoutPipe()
	if err := up.Start(); err != nil {
		t.Fatal(err)
	}
	var fleet string
	for lines := bufio.NewScanner(out); fleet == "" && lines.Scan(); {
		fleet = regexp.MustCompile(`http://\S+/fleet`).FindString(lines.Text())
		if words := strings.Fields(lines.Text()); len(words) > 2 {
			if pid, err := strconv.Atoi(words[2]); err == nil {
				pids = append(pids, pid)
			} else if words[0] == "harborline" {
				calls = append(calls, strings.TrimSpace(lines.Text()))
			}
		}
	}
	if len(pids) != 4 || len(calls) != 2 {
		t.Fatalf("up printed the processes %v and the commands %q", pids, calls)
	}
	page, err := http.Get(fleet)
	if err != nil || page.Body.Close() != nil || page.StatusCode != http.StatusOK {
		t.Errorf("there is no fleet page at %q: %v", fleet, err)
	}
	return pids, calls
}

func TestACallerWhoIsAloneIsToldWhatTheOthersNeed(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster := localtest.Start(t)
	call := exec.CommandContext(limited(t), localtest.Binary(t), "call", "--url", cluster.URL(), "--outbox", t.TempDir(), cluster.Token("c1", "tech"))
	out, _ := call.StdoutPipe()
	if err := call.Start(); err != nil {
		t.Fatal(err)
	}
	defer call.Wait()
	defer call.Process.Kill()
	for lines := bufio.NewScanner(out); !strings.Contains(lines.Text(), "tokens for call"); {
		if !lines.Scan() {
			t.Fatal("it never said what the others need")
		}
	}
}

func TestUpSaysWhatToDoAboutAPortInUse(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	up := exec.CommandContext(limited(t), localtest.Binary(t), "up", "--dir", t.TempDir(), "--port", fmt.Sprint(taken.Addr().(*net.TCPAddr).Port))
	out, err := up.CombinedOutput()
	wantAll(t, fmt.Sprint(string(out), err), "in use", "--port", "exit status 2")
}

func TestTheDemoRunsToItsScore(t *testing.T) {
	need.Time(t)
	out, err := exec.CommandContext(t.Context(), localtest.Binary(t), "demo", "--out", t.ArtifactDir()).CombinedOutput()
	wantAll(t, fmt.Sprint(string(out), "error: ", err),
		"user space", "400 kbit/s", "12%", "is killed", " confirmed", "demo/clinic", " 0 promises broken", "error: <nil>")
}

func wantAll(t *testing.T, output string, wanted ...string) {
	t.Helper()
	for _, want := range wanted {
		if !strings.Contains(output, want) {
			t.Fatalf("%q is not in:\n%s", want, output)
		}
	}
}
