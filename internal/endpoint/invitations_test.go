package endpoint_test

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
)

func TestAnInvitationIsShownOnlyToItsPartyOnceThatHasMadeOne(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather("a", "b", "c")
	a, b, c := in[0], in[1], in[2]
	if a.Invite("nobody", "x") || a.Invite("b", strings.Repeat("x", endpoint.MaxInvitation+1)) {
		t.Error("an invitation that cannot be sent was taken")
	}
	c.Invite("a", "from c")
	for _, text := range []string{"first", "second"} {
		a.Invite("b", text)
		w.run(time.Second)
	}
	if got := eventsOf[event.Invitation](b); len(got) > 0 {
		t.Errorf("a party that invites nobody was told of %v", got)
	}
	b.Invite("a", "from b")
	w.run(time.Second)
	for _, want := range []struct {
		to         *device
		from, text string
	}{{a, "b", "from b"}, {b, "a", "second"}} {
		if got := eventsOf[event.Invitation](want.to); len(got) != 1 || got[0].From != want.from || got[0].Text != want.text {
			t.Errorf("got %v, want only %q", got, want.text)
		}
	}
	if got := eventsOf[event.Invitation](c); len(got) > 0 {
		t.Errorf("a third party was told of %v", got)
	}
}
