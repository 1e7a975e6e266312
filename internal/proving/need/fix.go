package need

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Strict reports whether the tests of known bugs are to fail like any other.
// It is off so that CI passes while a listed bug is open. Set it to see one fail, as when mending it. There is no gain to measure, and each
// mark's bug has its entry in journal/README.md.
func Strict() bool { return os.Getenv("HARBORLINE_STRICT") == "1" }

// Fix marks a test that shows a bug which is still open. The test runs as it is, in a process of its own.
// If it fails there, it is skipped here, with its output. If it passes, it fails here, so that the mark is taken off.
// With HARBORLINE_STRICT=1 the mark does nothing. Put it before the test does any work, and after any t.Parallel.
// It may mark a subtest, whose parent then runs again in that process and so should do no work of its own.
func Fix(t *testing.T, bug string) {
	t.Helper()
	if Strict() {
		return
	}
	args := []string{"-test.v", "-test.run=^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"}
	if deadline, ok := t.Deadline(); ok { // it must end first, to say where it hung
		args = append(args, fmt.Sprint("-test.timeout=", time.Until(deadline)*9/10))
	}
	run := exec.Command(os.Args[0], args...)
	run.Env = append(os.Environ(), "HARBORLINE_STRICT=1")
	out, err := run.CombinedOutput()
	says := func(s string) bool { return strings.Contains("\n"+string(out), "\n"+s) }
	ended := func(how string) bool {
		return says(strings.Repeat("    ", strings.Count(t.Name(), "/")) + "--- " + how + ": " + t.Name() + " ")
	}
	switch {
	case says("panic: ") || says("WARNING: DATA RACE") || strings.Contains(string(out), lacking):
	case ended("FAIL"):
		t.Skipf("known bug %s still shows:\n%s", bug, gist(out))
	case ended("SKIP"):
		t.Skipf("known bug %s was not looked for:\n%s", bug, gist(out))
	case ended("PASS") && err == nil:
		t.Fatalf("known bug %s did not show: if it is mended, take the mark off this test", bug)
	}
	t.Fatalf("this is marked for known bug %s, but went wrong in another way (%v):\n%s", bug, err, out)
}

// gist is the first few lines that a test logged.
func gist(out []byte) string {
	return strings.Join(regexp.MustCompile(`(?m)\w+\.go:\d+: .*`).FindAllString(string(out), 5), "\n")
}
