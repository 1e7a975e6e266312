//go:build linux

package main

import (
	"io"
	"slices"
	"strings"
	"testing"
)

func TestAFailureIsToldAtOnceWithItsOwnLines(t *testing.T) {
	var told []string
	said := newTranscript(io.Discard, func(test, said string) { told = append(told, test+": "+said) })
	text := "^=== RUN   TestA\nfirst\n^=== RUN   TestB\nof another\n--- PASS: TestB (0.00s)\n^=== NAME  TestA\nno newline^--- FAIL: TestA (1.50s)\n"
	for _, b := range []byte(strings.ReplaceAll(text, "^", marker)) {
		said.Write([]byte{b})
	}
	if want := []string{"TestA: first\nno newline"}; !slices.Equal(told, want) {
		t.Errorf("told %q, want %q", told, want)
	}
	// What looks like a result of TestB has no marker, so a process of that test printed it.
	if err := said.verdict([]string{"TestC"}); err == nil || err.Error() != "failed: TestA\nno result: TestB, TestC" {
		t.Errorf("the verdict is %v", err)
	}
}
