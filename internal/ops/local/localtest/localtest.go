// Package localtest builds the real programs for tests, and gives them a cluster of real processes.
package localtest

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/ops/local"
	"github.com/harborline/harborline/internal/sys/ports"
)

var built struct {
	sync.Mutex
	dir      string
	programs map[string]string
}

// Main is for TestMain. It runs the tests, and then removes the programs that they built.
func Main(m *testing.M) {
	m.Run()
	os.RemoveAll(built.dir)
}

// Binary returns the harborline program.
func Binary(t testing.TB) string { return Build(t, "harborline", "") }

// Build returns a program of cmd/, linked with these flags, where any user can run it. It is built on first use.
// CI builds the plain ones once for all packages, and names their folder in CI_PROGRAMS.
func Build(t testing.TB, name, ldflags string) string {
	t.Helper()
	if dir := os.Getenv("CI_PROGRAMS"); dir != "" && ldflags == "" {
		return filepath.Join(dir, name)
	}
	built.Lock()
	defer built.Unlock()
	if built.programs == nil {
		dir, err := os.MkdirTemp("", "harborline-test-")
		if err = errors.Join(err, os.Chmod(dir, 0o755)); err != nil {
			t.Fatal(err)
		}
		built.dir, built.programs = dir, map[string]string{}
	}
	if built.programs[name+ldflags] == "" {
		path := filepath.Join(built.dir, strconv.Itoa(len(built.programs)), name)
		build := exec.Command("go", "build", "-o", path, "-buildvcs=false", "-ldflags=-s "+ldflags, "github.com/harborline/harborline/cmd/"+name)
		if out, err := build.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		built.programs[name+ldflags] = path
	}
	return built.programs[name+ldflags]
}

// A Cluster lasts as long as its test.
type Cluster struct {
	*local.Cluster
	t testing.TB
}

// Start starts three coordinators, and relays with these ids.
func Start(t testing.TB, relays ...string) Cluster {
	t.Helper()
	return StartWith(t, Build(t, "harborlined", ""), relays...)
}

// StartWith is Start with another program, such as one that can Run a party too.
func StartWith(t testing.TB, program string, relays ...string) Cluster {
	t.Helper()
	return start(t, local.Config{Binary: program}, relays)
}

// StartForBrowsers is Start with ports for browsers too.
func StartForBrowsers(t testing.TB, relays ...string) Cluster {
	t.Helper()
	return start(t, local.Config{Binary: Build(t, "harborlined", ""), Browsers: 100}, relays)
}

// StartCells is Start with some cells in all.
func StartCells(t testing.TB, cells int, relays ...string) Cluster {
	t.Helper()
	return start(t, local.Config{Binary: Build(t, "harborlined", ""), Cells: cells}, relays)
}

// starting has room for the clusters that may start at once. Thirty together starve each other's elections, and the calls beside them.
// It follows GOMAXPROCS, as the number of tests at once does, and not the cores of CI's lane.
var starting = make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/4))

func start(t testing.TB, config local.Config, relays []string) Cluster {
	t.Helper()
	starting <- struct{}{}
	defer func() { <-starting }()
	config.Dir = t.TempDir()
	for _, id := range relays {
		config.Relays = append(config.Relays, local.Relay{ID: id, Region: "test", Capacity: 100})
	}
	c, err := local.Start(t.Context(), config)
	// Ports are found free before the nodes bind them, so a test beside this one can draw the same.
	if err != nil && strings.Contains(err.Error(), syscall.EADDRINUSE.Error()) {
		config.Dir = t.TempDir()
		c, err = local.Start(t.Context(), config)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Stop(); err != nil {
			t.Error(err)
		}
	})
	return Cluster{c, t}
}

// SpareAddr returns a loopback address for a process to listen on.
func SpareAddr(t testing.TB) string {
	addrs, err := ports.Free(1)
	if err != nil {
		t.Fatal(err)
	}
	return addrs[0]
}

// ForeignToken is a token of a cluster that runs nowhere.
func ForeignToken(t testing.TB) string {
	dir := filepath.Join(t.TempDir(), "keys")
	if err := auth.Generate(dir); err != nil {
		t.Fatal(err)
	}
	keys, err := auth.Load(dir, auth.Coordinator)
	if err != nil {
		t.Fatal(err)
	}
	return Cluster{&local.Cluster{Keys: keys}, t}.Token("c1", "stranger")
}

// Token lets a party into a call for an hour.
func (c Cluster) Token(call, party string) string {
	token, err := c.Keys.JoinToken(call, party, time.Now(), time.Hour)
	if err != nil {
		c.t.Fatal(err)
	}
	return token
}
