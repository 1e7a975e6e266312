//go:build linux

package main

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// changedFiles returns the files that differ from where this branch left base, committed or not.
func changedFiles(base string) ([]string, error) {
	tracked, err := output("git", "diff", "-z", "--name-only", "--no-renames", "--merge-base", base)
	if err != nil {
		return nil, err
	}
	untracked, err := output("git", "ls-files", "-z", "--others", "--exclude-standard")
	return strings.FieldsFunc(tracked+untracked, func(r rune) bool { return r == 0 }), err
}

// compiles has what a package builds as it runs, which its imports do not show.
var compiles = map[string]patterns{
	"internal/ops/local/localtest": {"cmd/..."},
	"internal/proving/sdk":         {"examples/..."},
	"examples/kit":                 {"cmd/harborline"},
}

// A change is some files, and the packages that they can affect.
type change struct {
	files []string
	// built has the packages whose programs can differ, and tested those whose tests can.
	built, tested map[string]bool
}

// follow traces files to the packages that hold them, import those, or name them in their source. It errs towards too many.
func follow(files []string, packages []*pkg, source func(dir string) string) change {
	c := change{files, map[string]bool{}, map[string]bool{}}
	for _, p := range packages {
		text := source(p.dir)
		for _, file := range files {
			switch own := holder(file, packages) == p; {
			case file == "go.mod" || file == "go.sum":
				c.built[p.dir] = true
			case own && onlyForTests(file), mentions(text, file):
				c.tested[p.dir] = true
			case own:
				c.built[p.dir] = true
			}
		}
	}
	for before := -1; before < len(c.built); {
		before = len(c.built)
		for _, p := range packages {
			if c.builds(slices.Concat(p.imports, compiles[p.dir])) {
				c.built[p.dir] = true
			}
		}
	}
	for _, p := range packages {
		// The tests of internal read every source file and document.
		if c.built[p.dir] || c.builds(p.testImports) || p.dir == "internal" {
			c.tested[p.dir] = true
		}
	}
	return c
}

// holder is the nearest package that a file is in. The root holds only its own Go files, and not every document and script.
func holder(file string, packages []*pkg) *pkg {
	for dir := path.Dir(file); dir != "." || file == path.Base(file) && path.Ext(file) == ".go"; dir = path.Dir(dir) {
		if i := slices.IndexFunc(packages, func(p *pkg) bool { return p.dir == dir }); i >= 0 {
			return packages[i]
		} else if dir == "." {
			break
		}
	}
	return nil
}

func onlyForTests(file string) bool {
	inFolder := strings.Contains(file, "/testdata/") || within(file, "clients/web/test")
	return inFolder || strings.HasSuffix(file, "_test.go") || path.Ext(file) == ".md"
}

// mentions reports whether source may read a file that is not Go: it has a string with the file's name, or with the top folder that it is in.
func mentions(source, file string) bool {
	if path.Ext(file) == ".go" {
		return false
	}
	top, _, _ := strings.Cut(file, "/")
	if top != "internal" && strings.Contains(source, "../"+top) {
		return true
	}
	return strings.Contains(source, path.Base(file)+`"`) || strings.Contains(source, `"`+path.Dir(file)+"/")
}

func (c change) builds(dirs patterns) bool {
	for dir := range c.built {
		if dirs.match(dir) {
			return true
		}
	}
	return false
}

func (c change) affects(j *job) bool {
	if j.suite != nil {
		return c.tested[j.suite.pkg.dir]
	}
	return j.inputs == nil || c.builds(j.inputs) || slices.ContainsFunc(c.files, patterns(j.inputs).match)
}

// goSource is all the Go in a folder.
func goSource(dir string) string {
	files, _ := filepath.Glob(filepath.Join(dir, "*.go"))
	var all strings.Builder
	for _, file := range files {
		text, _ := os.ReadFile(file)
		all.Write(text)
	}
	return all.String()
}
