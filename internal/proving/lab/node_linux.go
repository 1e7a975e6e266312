package lab

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"

	"github.com/harborline/harborline/internal/proving/lab/fabric"
	"github.com/harborline/harborline/internal/proving/lab/isp"
	"golang.org/x/sys/unix"
)

// A node is a machine in the fabric, its disk, and the process that runs on it.
type node struct {
	*fabric.Node
	binary string
	// args is called at each start, since a party's include the scenario's start.
	args func() []string
	// started, if set, is told of each life.
	started func(ended <-chan struct{})
	// mayGiveUp is set for a party, which exits with 1 if its report is never acknowledged.
	mayGiveUp bool
	// cores, if set, is how many the process may use at once.
	cores     int
	disk, log string
	ports     map[string]*fabric.Port
	// nameServers, if set, replace the machine's, and env replaces its environment.
	nameServers, env []string

	process *process
	paused  bool
	crashed atomic.Pointer[error]
}

// A process is one life of a node.
type process struct {
	*os.Process
	killed atomic.Bool
	ended  chan struct{}
}

func (n *node) start() error {
	log, err := os.OpenFile(n.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	if err := os.MkdirAll(n.disk, 0o700); err != nil {
		return err
	}
	cmd := exec.Command(n.binary, n.args()...)
	if n.nameServers != nil {
		cmd = isp.Command(n.disk+".resolv", n.nameServers, cmd.Args...)
		cmd.Env = append(cmd.Env, n.env...)
	}
	cmd.Stdout, cmd.Stderr = log, log
	if n.cores > 0 {
		cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", n.cores))
	}
	p := &process{ended: make(chan struct{})}
	err = n.Start(cmd, func(err error) {
		defer close(p.ended)
		if err != nil && !p.killed.Load() && !(n.mayGiveUp && cmd.ProcessState.ExitCode() == 1) {
			err = fmt.Errorf("%s ended with %w; %s ends:\n%s", n.ID, err, n.log, lastLines(n.log))
			n.crashed.CompareAndSwap(nil, &err)
		}
	})
	if err != nil {
		return fmt.Errorf("starting %s: %w", n.ID, err)
	}
	p.Process = cmd.Process
	n.process, n.paused = p, false
	if n.started != nil {
		n.started(p.ended)
	}
	return nil
}

func (n *node) running() bool {
	if n.process == nil {
		return false
	}
	select {
	case <-n.process.ended:
		return false
	default:
		return true
	}
}

// live reports whether the node can answer.
func (n *node) live() bool { return n.running() && !n.paused }

// crash returns how the node first ended unasked, or nil.
func (n *node) crash() error {
	if err := n.crashed.Load(); err != nil {
		return *err
	}
	return nil
}

// signal does nothing to a node that is not running.
func (n *node) signal(s syscall.Signal) {
	if n.process != nil {
		_ = n.process.Signal(s)
	}
}

// strike sends SIGKILL, and does not wait.
func (n *node) strike() {
	if n.process != nil {
		n.process.killed.Store(true)
		n.signal(unix.SIGKILL)
	}
}

// kill returns once the node's ports and files are free.
func (n *node) kill() {
	if n.strike(); n.process != nil {
		<-n.process.ended
	}
}

func (n *node) pause() {
	n.paused = true
	n.signal(unix.SIGSTOP)
}

func (n *node) resume() {
	n.paused = false
	n.signal(unix.SIGCONT)
}

func (n *node) oldDisk() string { return n.disk + ".old" }

// saveDisk copies the disk as a crash would leave it, for restoreDisk.
func (n *node) saveDisk() error {
	if !n.running() {
		return os.MkdirAll(n.oldDisk(), 0o700)
	}
	n.pause()
	defer n.resume()
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		err = unix.Waitid(unix.P_PID, n.process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
	return errors.Join(err, os.CopyFS(n.oldDisk(), os.DirFS(n.disk)))
}

func (n *node) restoreDisk() error {
	return errors.Join(os.RemoveAll(n.disk), os.CopyFS(n.disk, os.DirFS(n.oldDisk())))
}

// lastLines returns the end of a log, or of a panic the beginning, which says more.
func lastLines(path string) []byte {
	const most = 1500
	text, _ := os.ReadFile(path)
	if i := bytes.LastIndex(text, []byte("panic: ")); i >= 0 {
		return text[i:min(len(text), i+most)]
	}
	return text[max(0, len(text)-most):]
}
