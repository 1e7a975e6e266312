package upgrade

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/report"
)

// A Release is a copy of what scripts/keep-release kept, which describes it.
type Release struct {
	Name, Dir string
	Reports   []client.Listed
	Early     int
	Calls     map[string]struct {
		Reconciled bool
		Accounts   []report.Account
	}
	Removals []Removal
	Untold   []string
}

// EachRelease runs a test on every one.
func EachRelease(t *testing.T, test func(*testing.T, Release)) {
	files, _ := filepath.Glob("testdata/*.tar.gz")
	if len(files) < 3 {
		t.Fatalf("the releases are %q", files)
	}
	for _, file := range files {
		name := strings.TrimSuffix(filepath.Base(file), ".tar.gz")
		t.Run(name, func(t *testing.T) { test(t, Unpack(t, name)) })
	}
}

func Unpack(t *testing.T, name string) Release {
	r := Release{Name: name, Dir: t.TempDir()}
	Must(t, exec.Command("tar", "-xzf", "testdata/"+name+".tar.gz", "-C", r.Dir).Run())
	text, err := os.ReadFile(r.Dir + "/expected.json")
	Must(t, err)
	Must(t, json.Unmarshal(text, &r))
	for i, l := range r.Reports {
		r.Reports[i].Report = []byte(strings.Replace(string(l.Report), `"stay":2,`, `"stay":"0000000000000002",`, 1))
	}
	return r
}

// IsOlder reports whether its disks need an upgrade.
func (r Release) IsOlder() bool { return r.Name == "008c406" || r.Name == "a965b38" }

func Must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
