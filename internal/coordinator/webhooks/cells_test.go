package webhooks

import (
	"testing"

	"github.com/harborline/harborline/backend"
)

// A receiver drops an event whose id it has seen.
func TestTwoCellsThatLoseTheSameSecondsSendDifferentNotices(t *testing.T) {
	lost := loss{From: 1, Until: 2}.event()
	first, eu, us := inCell(lost, ""), inCell(lost, "eu"), inCell(lost, "us")
	if first.ID != lost.ID || eu.ID == first.ID || eu.ID == us.ID || eu.Data.Cell != "eu" {
		t.Errorf("they send %+v, %+v and %+v", first, eu, us)
	}
	if joined := (backend.Event{ID: "a", Type: backend.PartyJoined}); inCell(joined, "eu").ID != joined.ID {
		t.Error("a call's event has changed its id")
	}
}
