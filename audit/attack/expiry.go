package attack

import (
	"errors"
	"strings"

	"github.com/harborline/harborline/audit/caller"
)

// overstay waits in a call with an expired token for the next people to use its name. That takes
// half a minute and little work, so it starts at once, and the function that it returns has the result.
func (a *attacker) overstay() func() error {
	strangers, expected := make(chan map[string]bool, 1), make(chan map[string]bool, 1)
	go func() { strangers <- caller.Overstay(a.Cluster, a.Dir, "overstay", false) }()
	go func() { expected <- caller.Overstay(a.Cluster, a.Dir, "long-visit", true) }()
	return func() error {
		heard, control := <-strangers, <-expected
		err := errors.Join(
			unless(control["old0>new1"] && control["new0>old1"], "a token that says when the visit began did not meet the others: %v", control),
			unless(heard["old0>old1"] && heard["new0>new1"], "a pair that should be together is not: %v", heard))
		for pair := range heard {
			from, to, _ := strings.Cut(pair, ">")
			err = errors.Join(err, unless(from[:3] == to[:3], "%s heard %s", to, from))
		}
		return err
	}
}
