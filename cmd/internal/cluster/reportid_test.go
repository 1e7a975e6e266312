package cluster

import "testing"

func TestAPercentSignInANameIsNotTakenForAnEscape(t *testing.T) {
	const stay = "~1-0000000000000001"
	for arg, want := range map[string]string{
		"c/a%41": "c/a%2541", "c/a%7Cb": "c/a%257Cb", "c/a|b": "c/a%7Cb",
		"c/a%41" + stay: "c/a%2541" + stay, "c/a%7Cb" + stay: "c/a%7Cb" + stay, "c/a|b" + stay: "c/a%7Cb" + stay,
	} {
		if got := reportID(arg); got != want {
			t.Errorf("%s is taken for %s", arg, got)
		}
	}
}
