package cluster

import (
	"testing"
	"time"
)

func TestSinceIsATimeOrHowLongAgo(t *testing.T) {
	now := time.Unix(1800000600, 0)
	for _, text := range []string{"1800000000", "2027-01-15T08:00:00Z", "2027-01-15T09:00:00+01:00", "10m"} {
		if at, err := parseSince(text, now); err != nil || at.Unix() != 1800000000 {
			t.Errorf("%s is %v: %v", text, at, err)
		}
	}
	for text, bad := range map[string]bool{"": false, "0": false, "10": true, "today": true, "1800000000000": true} {
		if at, err := parseSince(text, now); at != nil || (err != nil) != bad {
			t.Errorf("%q is %v: %v", text, at, err)
		}
	}
}
