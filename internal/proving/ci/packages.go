//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A pkg is a package of the module. Packages are named by their folders.
type pkg struct {
	dir    string
	tested bool
	// imports and testImports are direct, and of the module.
	imports, testImports []string
	// tagged has the tests that only a build tag brings in.
	tagged map[string][]string
}

// listed is what go list says of a package.
type listed struct {
	ImportPath                         string
	Module                             struct{ Path string }
	TestGoFiles, XTestGoFiles          []string
	Imports, TestImports, XTestImports []string
}

func (l listed) testFiles() []string { return slices.Concat(l.TestGoFiles, l.XTestGoFiles) }

// dirs keeps the import paths that are of the module, as folders.
func (l listed) dirs(paths ...string) (dirs []string) {
	for _, p := range paths {
		if within(p, l.Module.Path) {
			dirs = append(dirs, path.Join(".", strings.TrimPrefix(p, l.Module.Path)))
		}
	}
	return dirs
}

var testFunc = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Example)\w*)\(`)

// findPackages asks the go command, so that no package has to be added to a list.
func findPackages() ([]*pkg, error) {
	var all []*pkg
	byDir, untagged := map[string]*pkg{}, map[string][]string{}
	tags := []string{""}
	for _, m := range modes {
		if m.tag != "" {
			tags = append(tags, m.tag)
		}
	}
	for _, tag := range tags {
		out, err := output("go", "list", "-e", "-tags", tag, "-json=ImportPath,Module,TestGoFiles,XTestGoFiles,Imports,TestImports,XTestImports", "./...")
		if err != nil {
			return nil, err
		}
		for stream := json.NewDecoder(strings.NewReader(out)); stream.More(); {
			var l listed
			if err := stream.Decode(&l); err != nil {
				return nil, err
			}
			dir := l.dirs(l.ImportPath)[0]
			p := byDir[dir]
			if p == nil {
				p = &pkg{dir: dir, tagged: map[string][]string{}}
				byDir[dir], all = p, append(all, p)
			}
			p.imports = append(p.imports, l.dirs(l.Imports...)...)
			p.testImports = append(p.testImports, l.dirs(slices.Concat(l.TestImports, l.XTestImports)...)...)
			if tag == "" {
				p.tested, untagged[dir] = len(l.testFiles()) > 0, l.testFiles()
				continue
			}
			files := slices.DeleteFunc(l.testFiles(), func(file string) bool { return slices.Contains(untagged[dir], file) })
			if p.tagged[tag], err = declaredTests(dir, files); err != nil {
				return nil, err
			}
		}
	}
	return all, nil
}

func declaredTests(dir string, files []string) (tests []string, err error) {
	for _, file := range files {
		source, err := os.ReadFile(filepath.Join(dir, file))
		if err != nil {
			return nil, err
		}
		for _, found := range testFunc.FindAllSubmatch(source, -1) {
			tests = append(tests, string(found[1]))
		}
	}
	return tests, nil
}

// output returns what a command prints.
func output(args ...string) (string, error) { return outputOf(exec.Command(args[0], args[1:]...)) }

func outputOf(cmd *exec.Cmd) (string, error) {
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", strings.Join(cmd.Args, " "), err, &complaint)
	}
	return string(out), nil
}
