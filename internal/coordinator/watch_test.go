package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// The coordinator has 20 connections, of which watches may have 5.
func TestWatchesNeedAPlaceAndLeaveRoomForOtherRequests(t *testing.T) {
	need.TimeOrCI(t)
	f := start(t, 1)
	if _, err := f.Hello(t.Context(), f.addr, f.token("tech", 0), meet.Hello{Watch: 1}); !client.Final(err) {
		t.Errorf("a watch with no place gets %v", err)
	}
	const parties = 12
	turnedAway := make(chan struct{}, parties)
	for i := range parties {
		token, err := f.keys.JoinToken(fmt.Sprint("c", i), "tech", time.Now(), time.Hour)
		must(t, err)
		c := client.New(f.keys.Pin, nil)
		defer c.End()
		w, err := c.Hello(t.Context(), f.addr, token, meet.Hello{})
		must(t, err)
		if i == 0 && w.Watch == 0 {
			t.Fatal("the first is offered no watch")
		}
		go func() {
			for h := (meet.Hello{Place: w.Place}); w.Watch != 0; {
				w, _ = c.Hello(t.Context(), f.addr, token, h.Watching(w.Watch))
			}
			turnedAway <- struct{}{}
		}()
	}
	for range parties - 5 {
		select {
		case <-turnedAway:
		case <-time.After(meet.MaxWait / 2):
			t.Fatal("too many are held")
		}
	}
}
