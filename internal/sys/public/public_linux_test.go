package public

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestANodeStartsThoughItMayNotReadItsKeyButNotIfThereIsNone(t *testing.T) {
	dir := t.TempDir()
	files := Certificate{filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")}
	if _, err := files.Open(); err == nil {
		t.Error("files that are not there are taken")
	}
	files.issue(t, day)
	os.Chmod(files.Key, 0)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const nobody = 65534
	unix.Setfsuid(nobody) // for root, which may read anything
	defer unix.Setfsuid(os.Getuid())
	if s, err := files.Open(); err != nil || !strings.Contains(s.Trouble(""), "permission denied") || s.SecondsLeft() != 0 {
		t.Errorf("it gives %v, and says %q", err, s.Trouble(""))
	}
}
