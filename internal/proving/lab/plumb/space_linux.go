package plumb

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// ErrPrivilege is returned when the process may not make network namespaces.
var ErrPrivilege = errors.New("the lab makes network namespaces, which needs root: run it with sudo " +
	"(in a container, add --privileged), or use `harborline sim`, which needs nothing")

// A Space is a network namespace. It starts with only loopback, and no way to the host.
type Space struct {
	ns      netns.NsHandle
	netlink *netlink.Handle
}

// NewSpace makes a namespace.
func NewSpace() (*Space, error) {
	s := &Space{ns: netns.None()}
	err := onOwnThread(func() (err error) {
		if s.ns, err = netns.New(); err != nil {
			return err
		}
		if s.netlink, err = netlink.NewHandle(unix.NETLINK_ROUTE, unix.NETLINK_NETFILTER); err != nil {
			return err
		}
		return s.configure()
	})
	if err != nil {
		s.Close()
		if errors.Is(err, os.ErrPermission) || errors.Is(err, unix.EROFS) {
			return nil, ErrPrivilege
		}
		return nil, fmt.Errorf("making a network namespace: %w", err)
	}
	return s, nil
}

// configure undoes what a namespace inherits from its host. It runs inside it.
func (s *Space) configure() error {
	for name, value := range map[string]string{
		"ipv6/conf/default/disable_ipv6": "1",
		"ipv4/conf/all/rp_filter":        "0",
		"ipv4/conf/default/rp_filter":    "0",
	} {
		if err := sysctl(name, value); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return s.netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}})
}

// sysctl changes a network setting of the calling thread's namespace.
func sysctl(name, value string) error {
	return os.WriteFile("/proc/sys/net/"+name, []byte(value), 0)
}

// Close lets the namespace go. It ends with the last process or socket inside it.
func (s *Space) Close() {
	if s.netlink != nil {
		s.netlink.Close()
	}
	s.ns.Close()
}

// Do calls f inside the namespace. Sockets that f opens stay there.
func (s *Space) Do(f func() error) error {
	return onOwnThread(func() error {
		if err := netns.Set(s.ns); err != nil {
			return err
		}
		return f()
	})
}

// Dial connects from inside the namespace.
func (s *Space) Dial(ctx context.Context, network, addr string) (conn net.Conn, err error) {
	err = s.Do(func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, network, addr)
		return err
	})
	return conn, err
}

// Start runs cmd inside the namespace and calls exited when it ends. The kernel
// kills it if this process dies.
func (s *Space) Start(cmd *exec.Cmd, exited func(error)) error {
	// Its own session keeps a terminal's Ctrl-C for the lab, and gives it a share of
	// the processors to itself: Linux shares them between sessions before it looks at nice.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	started := make(chan error, 2)
	go func() {
		// Pdeathsig follows the thread that forked, so that thread waits for the child.
		started <- s.Do(func() error {
			_ = unix.SchedSetAttr(0, &unix.SchedAttr{Nice: nodeNice, Runtime: uint64(nodeSlice)}, 0)
			if err := cmd.Start(); err != nil {
				return err
			}
			_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", cmd.Process.Pid), fmt.Append(nil, nodeNice), 0)
			started <- nil
			exited(cmd.Wait())
			return nil
		})
	}()
	return <-started
}

// Each node stands for hardware of its own, so on a busy machine it comes before
// other work. Asking for short turns gets it a processor soon after it wakes.
const (
	nodeNice  = -10
	nodeSlice = 300 * time.Microsecond
)

var realTime = unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}

// Hurry gives the whole process real-time priority, if it may, until relax is called.
// One punctual thread is not enough: Go's scheduler makes it wait for the others.
func Hurry() (relax func()) { return schedule(realTime) }

// Favour puts the whole process, and any that it starts, before other work as a node is, until relax is called.
func Favour() (relax func()) {
	return schedule(unix.SchedAttr{Nice: nodeNice, Runtime: uint64(nodeSlice)})
}

func schedule(attr unix.SchedAttr) (relax func()) {
	setAll := func(attr unix.SchedAttr) {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil {
				_ = unix.SchedSetAttr(id, &attr, 0)
			}
		}
	}
	setAll(attr)
	return func() { setAll(unix.SchedAttr{}) }
}

// Punctually runs f on a thread that is woken on time, as far as the machine allows.
func Punctually(f func() error) error {
	return onOwnThread(func() error {
		// A container may refuse real-time priority, and then nice has to do.
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 2*nodeNice)
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
		attr := realTime
		_ = unix.SchedSetAttr(0, &attr, 0)
		return f()
	})
}

// onOwnThread runs f on a thread that ends with it, so that nothing else
// inherits its namespace or priority.
func onOwnThread(f func() error) error {
	done := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != os.Getpid() {
			done <- f()
			return
		}
		// The main thread cannot end, so hold it while another takes the job.
		defer runtime.UnlockOSThread()
		done <- onOwnThread(f)
	}()
	return <-done
}
