package endpoint_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestAClientThatIgnoresItsTokenIsHeardButNotSeen(t *testing.T) {
	w := newWorld(t, 1)
	host := w.gather("host")[0]
	host.read = func(f frame.Played) {
		if f.Kind == event.Video {
			t.Fatalf("played a picture of %q", f.TrackName)
		}
	}
	guest := w.dial("guest", "guest's") // its endpoint does not know what its token says
	guest.who.Profile.Sends = meet.RightsOf([]string{"microphone"})
	if _, err := guest.Publish(w.now(), event.Track{Name: "screen", Content: event.Detail}, 0); err != nil {
		t.Fatal(err)
	}
	w.run(3 * time.Second)
	for _, track := range []string{"camera", "screen"} {
		if err := host.Want(w.now(), "guest", track, endpoint.Want{On: true}); !errors.Is(err, endpoint.ErrNoTrack) {
			t.Errorf("wanting its %s gave %v", track, err)
		}
	}
	w.run(2 * time.Second)
	if len(host.heard[guest.label]) < 100 || len(host.Roster()[0].Tracks()) > 0 || host.Drops()["bad tracks"] == 0 {
		t.Errorf("heard %d frames; the roster is %v, and the drops %v", len(host.heard[guest.label]), host.Roster(), host.Drops())
	}
}
