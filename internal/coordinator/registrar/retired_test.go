package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
)

func TestANewcomerIsToldOfARetiredKeysPartyThatComesBackToItsVisit(t *testing.T) {
	for since, told := range map[time.Duration]bool{noon - time.Second: true, noon + 30*time.Second: false} {
		c, keys := newCluster(t, 0), []string{"new", "old"}
		trust := func(signers []string) {
			for _, n := range c.nodes {
				n.registrar.List(roster.Listed{Trusted: keys, Signers: signers})
			}
			c.run(time.Second)
		}
		trust(keys)
		sleeper := c.dial("a", "a's")
		sleeper.Signer = "old"
		sleeper.enter()
		trust(keys[:1])
		c.run(12 * time.Minute)
		next := c.dial("b", "b's")
		next.Signer, next.Since = "new", since
		next.enter()
		back := sleeper.enter()
		c.wantTold("a", "joined 0", "timeout 0", "joined 1")
		if _, w := next.say(); slices.Contains(w.Returned, back.Version) != told {
			t.Errorf("a visit that began at %v is told of %v", since, w.Returned)
		}
	}
}
