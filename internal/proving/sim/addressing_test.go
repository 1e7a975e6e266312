package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/proving/scenario"
)

func TestWhatNeedsRealSocketsIsRefusedByName(t *testing.T) {
	const call = `duration: 1s
relays: [{id: r, capacity: 1, family: %s}]
parties: [{id: a, networks: [{name: n, %s}]}, {id: b, networks: [{name: n}]}]
events: [%s]`
	for _, c := range []struct{ relay, network, event, want string }{
		{"both", "family: both", "", "<nil>"},
		{"ipv6", "family: both", "", "cannot play family: ipv6 (line 2)"},
		{"ipv4", "family: nat64", "", "cannot play family: nat64 (line 3)"},
		{"ipv4", "dns: {delay: 1s}", "", "cannot play dns"},
		{"ipv4", "proxy: true", "", "cannot play proxy"},
		{"both", "family: both", "{do: cut-family, family: ipv4, target: a}", "cannot play cut-family (line 4)"},
		// No runner plays these.
		{"nat64", "family: both", "", "want ipv4, ipv6 or both"},
		{"both", "family: ipv6, proxy: true", "", "a proxy has only IPv4"},
		{"both", "family: both", "{do: cut-family, target: a}", "needs a family"},
		{"both", "family: both", "{do: cut, family: ipv4, target: a}", "family goes with cut-family"},
	} {
		s, err := scenario.Parse("x.yaml", fmt.Appendf(nil, call, c.relay, c.network, c.event))
		if err == nil {
			_, err = Run(s, Options{})
		}
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
