package internal

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func read(t *testing.T, file string) string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Error(err)
	}
	return string(text)
}

var (
	localLink   = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

func hasHeading(text, anchor string) bool {
	for _, h := range heading.FindAllStringSubmatch(text, -1) {
		if strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestEveryLinkInTheDocumentsLeadsSomewhere(t *testing.T) {
	for _, folder := range []string{"..", "../docs", "../journal", "../journal/bugs"} {
		files, _ := filepath.Glob(folder + "/*.md")
		for _, file := range files {
			for _, link := range localLink.FindAllStringSubmatch(read(t, file), -1) {
				target, anchor := file, link[2]
				if link[1] != "" {
					target = filepath.Join(folder, link[1])
				}
				if _, err := os.Stat(target); err != nil || anchor != "" && !hasHeading(read(t, target), anchor) {
					t.Errorf("%s: [...%s leads nowhere", file, link[0])
				}
			}
		}
	}
}

func TestTheJournalsIndexListsEveryEntry(t *testing.T) {
	index := read(t, "../journal/README.md")
	entries, _ := filepath.Glob("../journal/[a-z]*.md")
	for _, entry := range entries {
		if name := filepath.Base(entry); !strings.Contains(index, "("+name+")") {
			t.Errorf("journal/README.md has no line for %s", name)
		}
	}
}
