package main

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/proving/live"
)

func TestACallerIsToldOfAPartyThatCannotBeReached(t *testing.T) {
	var view live.Party
	var out strings.Builder
	narrate(&view, harborline.Reach{Party: "clinic", Unmet: true})
	view.Show(live.NewScreen(&out), time.Second)
	if !strings.Contains(out.String(), "clinic is in the call but cannot be reached") || !view.HasCompany() {
		t.Errorf("it has company: %v, and shows %q", view.HasCompany(), &out)
	}
}
