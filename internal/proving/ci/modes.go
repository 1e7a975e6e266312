//go:build linux

package main

import (
	"path"
	"slices"
	"strings"
)

// A mode is one way to build and run the Go tests.
type mode struct {
	name string
	// arch is GOARCH, if that is not the machine's.
	arch string
	// flags are for go test, and env is for the tests.
	flags, env []string
	packages   patterns
	// tag makes this the mode of the tests behind a build tag, and of those beside them with word in their names.
	tag, word string
}

var modes = []*mode{
	// The README's command, with more seeds and the slow tests.
	{name: "long", env: []string{"HARBORLINE_LONG=1"}, packages: patterns{"..."}},
	{name: "race", flags: []string{"-race"}, packages: patterns{"..."}},
	// Many phones have 32 bits. The SDK's tests run the nodes with 32 too.
	{name: "386", arch: "386", packages: patterns{
		".", "clients/phone", "internal/auth", "internal/client", "internal/driver/...", "internal/endpoint/...",
		"internal/protocol/...", "internal/proving/sdk", "internal/sys/...",
	}},
	{name: "browsers", flags: []string{"-tags", "browsers"}, packages: patterns{"..."}, tag: "browsers", word: "Browser"},
}

// covers reports whether the mode tests a package.
func (m *mode) covers(p *pkg) bool {
	if m.tag != "" {
		return len(p.tagged[m.tag]) > 0
	}
	return p.tested && m.packages.match(p.dir)
}

// runs reports whether the mode runs a test of a package that it covers.
func (m *mode) runs(p *pkg, test string) bool {
	return strings.Contains(test, m.word) || slices.Contains(p.tagged[m.tag], test)
}

// goEnv is for the go command, whether CI runs it or a test does.
func (m *mode) goEnv() []string {
	if m.arch == "" {
		return nil
	}
	return []string{"GOARCH=" + m.arch}
}

// patterns name folders of the module. As for the go command, "a/..." is a and all that is in it.
type patterns []string

func (ps patterns) match(dir string) bool {
	return slices.ContainsFunc(ps, func(p string) bool {
		if path.Base(p) == "..." {
			return within(dir, path.Dir(p))
		}
		return dir == p
	})
}

func within(file, dir string) bool {
	return dir == "." || file == dir || strings.HasPrefix(file, dir+"/")
}
