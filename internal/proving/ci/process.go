//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// logs has a file for each job.
const logs = "out/ci"

// An outcome is how a job went.
type outcome struct {
	*job
	began     time.Time
	took, cpu time.Duration
	// results has "PASS", "FAIL" or "SKIP" for each test that ended.
	results map[string]string
	// err says why it failed.
	err error
}

var notInNames = regexp.MustCompile(`[^\w]+`)

func (j *job) log() string {
	return filepath.Join(logs, strings.Trim(notInNames.ReplaceAllString(j.name, "-"), "-")+".log")
}

// niceness gives the cores first to the simulations that would otherwise end last.
func (j *job) niceness() int {
	switch {
	case j.suite != nil && inStep.match(j.suite.pkg.dir):
		return 0
	case j.expected >= unknown:
		return 9
	}
	return 18
}

// command confines a job to its lane's cores.
func (j *job) command(ctx context.Context, cores []int) *exec.Cmd {
	list := make([]string, len(cores))
	for i, core := range cores {
		list[i] = strconv.Itoa(core)
	}
	args := []string{"-c", strings.Join(list, ",")}
	if j.lane == simulations {
		args = append(args, "nice", "-n", strconv.Itoa(j.niceness()))
	}
	cmd := exec.CommandContext(ctx, "taskset", append(args, j.args...)...)
	cmd.Dir = j.dir
	cmd.Env = append(cmd.Environ(), j.env...)
	if j.framed {
		// Go would count the lane's cores, and then run fewer tests at once, start fewer clusters, and give each node fewer workers.
		// That would lighten a test, and nothing would show it. So all see the whole machine, as they do under go test.
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", runtime.GOMAXPROCS(0)))
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	cmd.WaitDelay = time.Minute // for a process that the job left with its output open
	return cmd
}

// run runs a job to its end. It calls failed as soon as one of its tests has.
func (j *job) run(ctx context.Context, cores []int, failed func(test, said string)) outcome {
	o := outcome{job: j, began: time.Now()}
	log, err := os.Create(j.log())
	if err != nil {
		o.err = err
		return o
	}
	defer log.Close()
	ctx, cancel := context.WithTimeout(ctx, j.lane.timeout()+time.Minute)
	defer cancel()

	said := newTranscript(log, failed)
	cmd := j.command(ctx, cores)
	cmd.Stdout, cmd.Stderr = said, said
	err = cmd.Run()
	if cmd.ProcessState != nil {
		o.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // what it left behind would load the next job
	}
	o.took, o.results = time.Since(o.began), said.results
	if j.framed {
		err = errors.Join(err, said.verdict(j.tests), j.leftItsPeers(said.parallel))
	}
	if err != nil {
		o.err = fmt.Errorf("%w\n%s", errors.Join(err, context.Cause(ctx)), said.lastWords())
	}
	return o
}

// leftItsPeers complains of a timed test that go test would have run beside others, if a rule has taken it from them.
func (j *job) leftItsPeers(parallel []string) error {
	if j.lane.virtual || !slices.Contains(parallel, j.single) {
		return nil
	}
	if !slices.Contains(j.suite.apart, j.single) {
		return nil // it runs with them too
	}
	return errors.New("it calls t.Parallel, so by itself it has less load than it should: take it out of its rule in internal/proving/ci/lanes.go")
}

// ownCores are those that this process may run on.
func ownCores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}
