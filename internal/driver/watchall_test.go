package driver

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestOneSilentCoordinatorHasAllOfThemWatched(t *testing.T) {
	t.Parallel()
	d := Start(Config{Networks: noNetworks(), Coordinators: make([]string, 5)})
	defer d.Stop()
	d.step(func(time.Duration) {
		d.meeting.watchKey = meet.Watch{Seat: 7}.Key(wire.Key{})
		d.admitted.open()
	})
	ours, theirs := net.Pipe()
	go io.Copy(io.Discard, theirs)
	go d.watchFrom(t.Context(), ours, 0)
	for i, begun := range d.meeting.unwatched {
		select {
		case <-begun:
		case <-time.After(time.Minute):
			t.Fatalf("coordinator %d is not watched", i)
		}
	}
}
