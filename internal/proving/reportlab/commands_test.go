package reportlab

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/sys/ports"
)

// It follows docs/reports.md and docs/coordinators.md, with the commands that an operator would type.
func TestAnOperatorCanReplaceANodeAndRestoreABackup(t *testing.T) {
	long(t)
	cluster, err := Layout{Size: 3}.Form(t.Context(), build(t, ""), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	s, fresh := &stage{cluster, t}, newSamples(cluster.Target)
	run := func(args ...string) string {
		if args[0] != "restore" {
			args = append(args, "--url", strings.Join(s.Addrs, ","), "--token", fresh.operator())
		}
		out, err := exec.Command(s.binary, append([]string{"reports"}, args...)...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", args[0], err, out)
		}
		return string(out)
	}
	c := client.New(s.Keys.Pin, nil)
	defer c.Close()
	for n := range 20 {
		r := fresh.report(n, 1)
		s.must(c.Deliver(t.Context(), s.Addrs, fresh.token(r), r))
	}
	all := run("export")

	// Coordinator 2 is lost, and comes back at another address.
	s.must(s.Wipe(2))
	moved, err := ports.Free(1)
	s.must(err)
	s.Addrs[2] = moved[0]
	s.must(s.Start(2))
	for i := range 2 {
		s.Kill(i)
		s.must(s.Start(i))
	}
	s.leader()

	backup := filepath.Join(t.TempDir(), "backup")
	run("backup", backup)
	s.eachOther(nobody, func(i int) { s.must(s.Wipe(i)) })
	run("restore", backup, "--data", s.data(1))
	s.eachOther(nobody, func(i int) { s.must(s.Start(i)) })
	s.leader()

	first := fresh.report(0, 1)
	if run("export") != all || strings.Count(run("list"), "\n") != 20 || !strings.Contains(run("get", first.Call), `"waiting"`) {
		t.Errorf("after the restore:\n%s", run("export"))
	}
}
