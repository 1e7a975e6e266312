//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

const (
	// marker begins each line that the testing package itself writes under -test.v=test2json. So the output of a test's own processes is never taken for a result.
	marker = "\x16"
	// excerpt is how many lines of a failure are shown. The job's log has all.
	excerpt = 60
)

var (
	turnLine   = regexp.MustCompile(`^=== (RUN|PAUSE|CONT|NAME) *(.*)$`)
	resultLine = regexp.MustCompile(`^ *--- (PASS|FAIL|SKIP): (.*) \([\d.]+s\)$`)
	crashLine  = regexp.MustCompile(`^(panic: |fatal error: |WARNING: DATA RACE|SIG[A-Z]+: )`)
)

// A transcript follows a job's output as it comes, and copies it to the log.
type transcript struct {
	log    io.Writer
	failed func(test, said string)

	partial []byte
	// speaker is the test whose lines are coming, and said has the lines of each that has not ended.
	speaker    string
	said       map[string][]string
	all, crash []string

	begun, parallel []string
	results         map[string]string
}

func newTranscript(log io.Writer, failed func(test, said string)) *transcript {
	return &transcript{log: log, failed: failed, said: map[string][]string{}, results: map[string]string{}}
}

func (t *transcript) Write(data []byte) (int, error) {
	t.partial = append(t.partial, data...)
	for {
		line, rest, whole := bytes.Cut(t.partial, []byte("\n"))
		if !whole {
			break
		}
		t.partial = rest
		text, frame, framed := strings.Cut(string(line), marker)
		if text != "" || !framed {
			t.hear(text)
		}
		if framed {
			t.follow(frame)
		}
	}
	_, err := t.log.Write(bytes.ReplaceAll(data, []byte(marker), nil))
	return len(data), err
}

func (t *transcript) hear(line string) {
	t.all, t.said[t.speaker] = abridged(t.all, line), abridged(t.said[t.speaker], line)
	crashed := len(t.crash) > 0 || crashLine.MatchString(line)
	if crashed && len(t.crash) < excerpt {
		t.crash = append(t.crash, line)
	}
}

// abridged appends a line, and keeps only the first lines and the last.
func abridged(lines []string, line string) []string {
	if len(lines) == excerpt {
		lines = slices.Replace(lines, excerpt/2, excerpt/2+2, "...")
	}
	return append(lines, line)
}

func (t *transcript) follow(frame string) {
	if turn := turnLine.FindStringSubmatch(frame); turn != nil {
		t.speaker = turn[2]
		switch turn[1] {
		case "RUN":
			t.begun = append(t.begun, t.speaker)
		case "PAUSE":
			t.parallel = append(t.parallel, t.speaker)
		}
	} else if result := resultLine.FindStringSubmatch(frame); result != nil {
		test := result[2]
		if t.results[test] != "FAIL" { // the page's tests may share a name
			t.results[test] = result[1]
		}
		if result[1] == "FAIL" {
			t.failed(test, strings.Join(t.said[test], "\n"))
		}
		delete(t.said, test)
	}
}

// verdict is nil if there were tests, and all that were wanted or begun have passed or been skipped.
func (t *transcript) verdict(wanted []string) error {
	var failed, missing []string
	for _, test := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(wanted, t.begun)))) {
		switch t.results[test] {
		case "FAIL":
			failed = append(failed, test)
		case "":
			missing = append(missing, test)
		}
	}
	var none error
	if len(t.results) == 0 {
		none = errors.New("no test has a result")
	}
	return errors.Join(none, naming("failed", failed), naming("no result", missing))
}

// naming is an error about some tests, or nil if there are none.
func naming(what string, tests []string) error {
	const most = 10
	switch {
	case len(tests) == 0:
		return nil
	case len(tests) > most:
		return fmt.Errorf("%s: %s, and %d more", what, strings.Join(tests[:most], ", "), len(tests)-most)
	}
	return fmt.Errorf("%s: %s", what, strings.Join(tests, ", "))
}

// lastWords is what may explain a job's failure, beyond what its failed tests said.
func (t *transcript) lastWords() string {
	if len(t.crash) > 0 {
		return strings.Join(t.crash, "\n")
	}
	for _, result := range t.results {
		if result == "FAIL" {
			return ""
		}
	}
	return strings.Join(t.all, "\n") + "\n" + string(t.partial)
}
