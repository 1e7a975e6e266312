package need

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// TestMarked is the marked test that the next one runs. It does as the variable says.
func TestMarked(t *testing.T) {
	does := os.Getenv("MARKED_TEST_DOES")
	if does == "" {
		return
	}
	if os.Getenv("MARKED_TEST_IS") == "a subtest" {
		t.Run("seed 1", func(t *testing.T) { marked(t, does) })
		t.Run("seed 12", func(*testing.T) {})
	} else {
		marked(t, does)
	}
}

func marked(t *testing.T, does string) {
	Fix(t, "X1")
	switch does {
	case "fail":
		t.Error("the complaint")
	case "panic":
		panic("not the bug")
	case "lack":
		That(t, false, "a program")
	}
}

func TestAMarkExcusesAFailureAndNothingElse(t *testing.T) {
	for _, c := range []struct {
		does, strict string
		passes       bool
		says         string
	}{
		{"fail", "", true, "known bug X1 still shows"},
		{"fail", "1", false, "the complaint"},
		{"pass", "", false, "take the mark off"},
		{"pass", "1", true, "PASS"},
		{"panic", "", false, "not the bug"},
		{"lack", "", false, "a program"},
	} {
		for _, is := range []string{"a test", "a subtest"} {
			run := exec.Command(os.Args[0], "-test.v", "-test.run=^TestMarked$")
			run.Env = append(os.Environ(), "CI=true", "MARKED_TEST_IS="+is, "MARKED_TEST_DOES="+c.does, "HARBORLINE_STRICT="+c.strict)
			if out, err := run.CombinedOutput(); (err == nil) != c.passes || !strings.Contains(string(out), c.says) {
				t.Errorf("%s, %+v: %v:\n%s", is, c, err, out)
			}
		}
	}
}
