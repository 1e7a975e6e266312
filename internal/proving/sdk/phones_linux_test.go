package sdk_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// iOS takes a suspended application's sockets, whose writes then fail as those of one that is shut down do.
func TestASocketThatTheSystemTookAwayIsOpenedAgain(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	var mu sync.Mutex
	var sockets []int
	networks := new(harborline.Networks)
	networks.Up("wifi", func(socket uintptr) error {
		if kind, _ := syscall.GetsockoptInt(int(socket), syscall.SOL_SOCKET, syscall.SO_TYPE); kind != syscall.SOCK_DGRAM {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		ours, err := syscall.Dup(int(socket))
		sockets = append(sockets, ours)
		return err
	})
	cluster := localtest.Start(t, "a")
	phone := caller{name: "tech", options: harborline.Options{Supplied: networks}}.join(t, cluster)
	other := watch(t, clinic.join(t, cluster))
	other.video(10)
	mu.Lock()
	taken := len(sockets)
	for _, s := range sockets {
		syscall.Shutdown(s, syscall.SHUT_RDWR)
		syscall.Close(s)
	}
	mu.Unlock()
	other.video(30)
	phone.Close()
	mu.Lock()
	defer mu.Unlock()
	if len(sockets) == taken {
		t.Error("no socket was opened, so the call has fallen back on TLS")
	}
	for _, s := range sockets[taken:] {
		syscall.Close(s)
	}
}

// These are the networks of docs/phones.md, as Android treats them under a VPN.
func TestUnderAVPNACallTakesTheNetworkThatIsNotBound(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	networks := new(harborline.Networks)
	networks.Up("wifi", func(uintptr) error { return syscall.EPERM })
	networks.Up("cell", func(uintptr) error { return syscall.EPERM })
	networks.Up("vpn", func(uintptr) error { return nil })
	cluster := localtest.Start(t, "a")
	phone, other := caller{name: "tech", options: harborline.Options{Supplied: networks}}.join(t, cluster), clinic.join(t, cluster)
	watch(t, phone).video(10)
	hangUp(t, phone, other)
}

// Go links no C library into it, so any loader will do for Android's.
func TestTheAndroidBuildMakesACall(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const loader = "/usr/aarch64-linux-gnu/lib/ld-linux-aarch64.so.1"
	qemu, root := need.Program(t, "qemu-aarch64"), t.TempDir()
	_, err := os.Stat(loader)
	need.That(t, err == nil, "libc6-arm64-cross")
	program, bin := filepath.Join(root, "call"), filepath.Join(root, "system", "bin")
	os.MkdirAll(bin, 0o755)
	if err := os.Symlink(loader, filepath.Join(bin, "linker64")); err != nil {
		t.Fatal(err)
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-o", program, "./examples/call")
	build.Env = append(os.Environ(), "GOOS=android", "GOARCH=arm64", "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}

	cluster := localtest.Start(t, "a")
	other := clinic.join(t, cluster)
	go func() {
		for _, err := other.Read(t.Context()); err == nil; _, err = other.Read(t.Context()) {
		}
	}()
	phone := exec.CommandContext(t.Context(), qemu, "-L", root, program, cluster.URL(), cluster.Token(callName(t), "tech"))
	phone.Env = []string{"HOME=" + root}
	out, err := phone.CombinedOutput()
	if err != nil || !strings.Contains(string(out), "clinic video") {
		t.Fatalf("the phone played no picture, or failed with %v:\n%s", err, out)
	}
	for _, l := range hangUp(t, other)[0].Ledgers {
		if l.From == "tech" && l.Kind == "video" && l.Played > 0 {
			t.Logf("%d of the phone's %d pictures played", l.Played, l.Captured)
			return
		}
	}
	t.Error("none of the phone's pictures played")
}
