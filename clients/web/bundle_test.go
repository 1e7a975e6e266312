package web

import (
	"path"
	"regexp"
	"slices"
	"testing"
)

func TestABundledSiteHasFewScriptsAndAllThatTheyImport(t *testing.T) {
	site, err := readSources()
	if err != nil {
		t.Fatal(err)
	}
	if err := site.Bundle(); err != nil {
		t.Fatal(err)
	}
	imports := regexp.MustCompile(`from"(\.[^"]*)"`)
	for name, script := range site {
		if path.Ext(name) != ".js" {
			continue
		}
		if !slices.Contains(slices.Concat(entries, apart), name) {
			t.Errorf("%s is left", name)
		}
		for _, found := range imports.FindAllSubmatch(script, -1) {
			if site[path.Join(path.Dir(name), string(found[1]))] == nil {
				t.Errorf("%s imports %s, which is not there", name, found[1])
			}
		}
	}
	if !imports.Match(site["page/call.js"]) {
		t.Error("the call page has a copy of the API, which would look for its Worker in the wrong folder")
	}
}
