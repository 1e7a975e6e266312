package check

import (
	"strings"
	"testing"
)

func TestTheLossOfAFamilyIsTimedAsAFailover(t *testing.T) {
	for target, owed := range map[string]bool{"tech": true, "clinic": true, "a": true, "b": false} {
		s := parse(t, strings.NewReplacer("kill, target: a", "cut-family, family: ipv4, target: "+target,
			"capacity:", "family: both, capacity:", "name:", "family: both, name:").Replace(relayed))
		if err := verdictOf(t, s, ideal.losing(video, 10, 11).run(s)).Err(); err != nil {
			t.Errorf("1 s after a cut at %s: %v", target, err)
		}
		if err := verdictOf(t, s, ideal.losing(video, 10, 12).run(s)).Err(); (err != nil) != owed {
			t.Errorf("2 s after a cut at %s: %v", target, err)
		}
	}
}

func TestFailoverIsOwedOnlyToARelayThatBothEndsReach(t *testing.T) {
	for _, c := range []struct {
		tech, standby string
		owed          bool
	}{{"ipv4", "ipv6", false}, {"ipv6", "ipv4", false}, {"nat64", "ipv4", true}, {"nat64", "ipv6", true}, {"both", "ipv6", true}} {
		s := parse(t, strings.NewReplacer("id: a", "id: a, family: both", "id: b", "id: b, family: "+c.standby,
			"lte", "lte, family: "+c.tech, "dsl", "dsl, family: both").Replace(relayed))
		if err := verdictOf(t, s, ideal.losing(video, 10, 20).run(s)).Err(); (err != nil) != c.owed {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
