package relaybench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"

	"github.com/harborline/harborline/internal/proving/lab/plumb"
)

// A process is the relay under test, or a node beside it.
type process struct {
	cmd    *exec.Cmd
	log    string
	exited chan struct{}
}

func startProcess(space *plumb.Space, on []int, logPath string, env []string, binary string, args ...string) (*process, error) {
	p := &process{cmd: exec.Command(binary, args...), log: logPath, exited: make(chan struct{})}
	log, err := os.Create(p.log)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.Env = log, log, env
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started := make(chan error, 2)
	go func() {
		defer close(p.exited)
		// Pdeathsig follows the thread that forked, so that thread waits.
		started <- space.Do(func() error {
			if err := pin(on...); err != nil {
				return err
			}
			if err := p.cmd.Start(); err != nil {
				return err
			}
			started <- nil
			return p.cmd.Wait()
		})
	}()
	return p, <-started
}

func (p *process) stop() {
	p.cmd.Process.Kill()
	<-p.exited
}

// wait is for a process that should end by itself.
func (p *process) wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-p.exited:
	}
	if p.cmd.ProcessState.Success() {
		return nil
	}
	return p.check()
}

// check returns an error with the end of its log if the process has ended. A nil one is somebody else's to watch.
func (p *process) check() error {
	if p == nil {
		return nil
	}
	select {
	case <-p.exited:
		log, _ := os.ReadFile(p.log)
		return fmt.Errorf("%s ended: %s", p.cmd.Path, log[max(0, len(log)-500):])
	default:
		return nil
	}
}

var (
	peakMemory   = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)
	lockedMemory = regexp.MustCompile(`memlock:\s*(\d+)`)
)

// memoryMB adds the kernel maps and programs that the process holds to its own peak.
func (p *process) memoryMB() float64 {
	number := func(path string, pattern *regexp.Regexp) (n float64) {
		text, _ := os.ReadFile(path)
		if found := pattern.FindSubmatch(text); found != nil {
			n, _ = strconv.ParseFloat(string(found[1]), 64)
		}
		return n
	}
	dir := fmt.Sprintf("/proc/%d/", p.cmd.Process.Pid)
	bytes := 1024 * number(dir+"status", peakMemory)
	descriptors, _ := filepath.Glob(dir + "fdinfo/*")
	for _, path := range descriptors {
		bytes += number(path, lockedMemory)
	}
	return bytes / 1e6
}
