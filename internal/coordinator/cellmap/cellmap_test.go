package cellmap

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const two = "cells: {0: {peers: ['a:1']}, eu: {peers: ['b:1']}}\n"

func TestAWrongMapSaysWhatIsWrong(t *testing.T) {
	for text, want := range map[string]string{
		"":                                    "list 1 to",
		two + "lables: {}":                    "lables",
		two + "plain: [0, eu]":                "cell 0's alone",
		two + "labels: {eu: [us]}":            `no cell "us"`,
		two + "labels: {eu: []}":              "list the cells",
		two + "labels: {EU: [eu]}":            "small letters",
		two + "labels: {eu: [eu], eu: [0]}":   "already",
		"cells: {a: {peers: ['a:1']}}":        "plain: list",
		"cells: {0: {}}":                      "peers",
		"cells: {0: {peers: ['http://a:1']}}": "want https",
		"cells: {0: {peers: [a], web: [a]}}":  "want https",
		strings.Replace(two, "b:1", "a:1", 1): "in both",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(two+"labels: {eu: [eu, 0]}", "c1@@eu")
	f.Fuzz(func(t *testing.T, text, call string) {
		if m, err := Parse([]byte(text)); err == nil {
			if home, err := m.Home(call); err == nil && len(m.Cells[home].URL) == 0 {
				t.Errorf("%q is in %q, which has no coordinator", call, home)
			}
		}
	})
}

// Backends in other languages follow docs/cells.md, and every stored report lies where this says.
func TestANamesHomeIsFixed(t *testing.T) {
	m, err := Parse([]byte("cells: {a: {peers: [a]}, b: {peers: [b]}, c: {peers: [c]}}\nplain: [a, b, c]\nlabels: {eu: [c]}"))
	if err != nil {
		t.Fatal(err)
	}
	var homes string
	for _, call := range []string{"c1", "c2", "c3", "c4", "c5", "c6", "c1@@eu", "c1@@@eu", "c1@@EU", "c1@@", "c1@@us"} {
		home, _ := m.Home(call)
		homes += home + " "
	}
	if want := "a c b c b a c c a a  "; homes != want {
		t.Errorf("got %q, want %q", homes, want)
	}
}

func TestALabelKeepsItsCellsEvenOnceItHasBeenRetired(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, File)
	for i, step := range []struct {
		labels string
		taken  bool
	}{{"{eu: [eu]}", true}, {"{eu: [eu, 0]}", false}, {"{}", true}, {"{eu: [0]}", false}, {"{eu: [eu], us: [0]}", true}} {
		os.WriteFile(file, fmt.Append(nil, two, "labels: ", step.labels), 0o600)
		k, err := Open("", file, dir, i > 0)
		if err != nil {
			t.Fatal(err)
		} else if _, err := k.Reload(); (err == nil) != step.taken {
			t.Errorf("%s: %v", step.labels, err)
		}
	}
	os.Remove(file)
	if k, err := Open("", file, dir, true); err != nil || len(k.Map().Labels) != 2 {
		t.Errorf("with the file lost, so is the map: %v", err)
	}
}

func TestAFolderOpensOnlyInItsOwnCell(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, File)
	if _, err := Open("eu", file, dir, false); err == nil {
		t.Error("a named cell starts with no map")
	}
	os.WriteFile(file, []byte(two), 0o600)
	if _, err := Open("eu", file, dir, true); err == nil {
		t.Error("a folder from before there were cells opens as another cell's")
	}
	if _, err := Open("us", file, dir, false); err == nil {
		t.Error("a cell starts that is not in the map")
	}
}
