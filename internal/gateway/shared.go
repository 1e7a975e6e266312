package gateway

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/harborline/harborline"
)

// sharedScreen is what the call page publishes.
const sharedScreen = "screen"

func isScreen(t harborline.TrackInfo) bool {
	return t.Name == sharedScreen && t.Content.Kind() == harborline.Video
}

// onePicture is a call as a watcher can take it: a party's shared screen comes in place of its camera, and no file comes.
type onePicture struct{ confirming }

func (c onePicture) shares(party string) bool {
	return slices.ContainsFunc(c.Roster(), func(m harborline.Member) bool {
		return m.Party == party && slices.ContainsFunc(m.Tracks(), isScreen)
	})
}

func (c onePicture) Events() iter.Seq2[time.Time, harborline.Event] {
	return func(yield func(time.Time, harborline.Event) bool) {
		for at, e := range c.Call.Events() {
			if change, ok := e.(harborline.TrackChange); ok && isScreen(change.Track) {
				// These fail only for a party that has left.
				c.Want(change.Party, change.Name, harborline.Want{On: !change.Closed})
				c.Want(change.Party, harborline.Camera, harborline.Want{On: change.Closed})
			}
			if offer, ok := e.(harborline.FileOffer); ok {
				c.RefuseFile(offer.ID)
			}
			if !yield(at, e) {
				return
			}
		}
	}
}

func (c onePicture) Read(ctx context.Context) (harborline.Frame, error) {
	for {
		f, err := c.Call.Read(ctx)
		if err != nil || f.Kind == harborline.Audio || c.shares(f.From) == (f.Track != "") {
			return f, err
		}
		c.Confirm(f, false)
	}
}

func (c onePicture) AskForKey(from string) {
	if c.shares(from) {
		c.AskForTrackKey(from, sharedScreen)
	} else {
		c.Call.AskForKey(from)
	}
}
