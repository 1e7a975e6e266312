package gateway

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline"
)

// sharedScreen is what the call page publishes.
const sharedScreen = "screen"

func isScreen(t harborline.TrackInfo) bool {
	return t.Name == sharedScreen && t.Content.Kind() == harborline.Video
}

// onePicture is a call as a watcher can take it: a party's shared screen comes in place of its camera, and no file comes.
type onePicture struct {
	confirming
	mu       sync.Mutex
	watchers []Watcher
}

// A Watcher takes the Sound or the Picture From a party, or from any while that is empty.
type Watcher struct {
	From           string
	Sound, Picture bool
}

func (c *onePicture) Watch(all []Watcher) {
	c.mu.Lock()
	c.watchers = all
	c.mu.Unlock()
	c.want()
}

// want asks for just what is watched. The rest would cross the bad link for nothing, and be scored as frozen.
func (c *onePicture) want() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.Roster() {
		var sound, picture bool
		for _, w := range c.watchers {
			if w.From == "" || w.From == m.Party {
				sound, picture = sound || w.Sound, picture || w.Picture
			}
		}
		// These fail only for a party that has left, or has no such track.
		shares := slices.ContainsFunc(m.Tracks(), isScreen)
		c.Want(m.Party, harborline.Microphone, harborline.Want{On: sound})
		c.Want(m.Party, sharedScreen, harborline.Want{On: picture && shares})
		c.Want(m.Party, harborline.Camera, harborline.Want{On: picture && !shares})
	}
}

func (c *onePicture) shares(party string) bool {
	return slices.ContainsFunc(c.Roster(), func(m harborline.Member) bool {
		return m.Party == party && slices.ContainsFunc(m.Tracks(), isScreen)
	})
}

func (c *onePicture) Events() iter.Seq2[time.Time, harborline.Event] {
	return func(yield func(time.Time, harborline.Event) bool) {
		for at, e := range c.Call.Events() {
			switch e := e.(type) {
			case harborline.Peer, harborline.TrackChange:
				c.want()
			case harborline.FileOffer:
				c.RefuseFile(e.ID)
			}
			if !yield(at, e) {
				return
			}
		}
	}
}

func (c *onePicture) Read(ctx context.Context) (harborline.Frame, error) {
	for {
		f, err := c.Call.Read(ctx)
		if err != nil || f.Kind == harborline.Audio || c.shares(f.From) == (f.Track != "") {
			return f, err
		}
		c.Confirm(f, false)
	}
}

func (c *onePicture) AskForKey(from string) {
	if c.shares(from) {
		c.AskForTrackKey(from, sharedScreen)
	} else {
		c.Call.AskForKey(from)
	}
}
