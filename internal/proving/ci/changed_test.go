//go:build linux

package main

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestAChangeReachesWhatImportsBuildsOrReadsIt(t *testing.T) {
	const localtest = "internal/ops/local/localtest"
	packages := []*pkg{
		{dir: "."}, {dir: "wire"}, {dir: "relay", imports: []string{"wire"}}, {dir: "cmd/node", imports: []string{"relay"}}, {dir: localtest},
		{dir: "sim", testImports: []string{"wire"}}, {dir: "view", imports: []string{"sim"}}, {dir: "sdk", testImports: []string{localtest}},
	}
	sources := map[string]string{"sim": `load("../scenarios", name)`, "sdk": `read("docs/api.md")`}
	for file, want := range map[string]string{
		"wire/wire.go":             "cmd/node " + localtest + " relay sdk sim wire",
		"wire/embedded/table.txt":  "cmd/node " + localtest + " relay sdk sim wire",
		"wire/wire_test.go":        "wire",
		"wire/testdata/packet.bin": "wire",
		"sim/sim.go":               "sim view",
		"call.go":                  ".",
		"scenarios/hotel.yaml":     "sim",
		"docs/api.md":              "sdk",
		"journal/entry.md":         "",
		"go.sum":                   ". cmd/node " + localtest + " relay sdk sim view wire",
	} {
		c := follow([]string{file}, packages, func(dir string) string { return sources[dir] })
		if got := strings.Join(slices.Sorted(maps.Keys(c.tested)), " "); got != want {
			t.Errorf("%s reaches %q, want %q", file, got, want)
		}
		if page := (&job{inputs: []string{"cmd/node"}}); c.affects(page) != strings.Contains(want, "cmd/node") {
			t.Errorf("%s affects a job that runs cmd/node: %v", file, c.affects(page))
		}
	}
}
