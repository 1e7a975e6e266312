package body

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
)

func TestAGoodbyeWithEveryTrackFitsAPacket(t *testing.T) {
	var most Counts
	var names Names
	for id := range most {
		if most[id] = mostFrames; id >= int(firstNamed) {
			names[id] = strings.Repeat(string(rune('a'+id)), event.MaxTrackName)
		}
	}
	late := Reading{longest, longest}
	g := Goodbye{
		Sent: late, Leaving: true, Left: late, Heard: []Crossing{{late, late}, {late, late}, {late, late}, {late, late}},
		Owed: &Owed{most, most, most, most, most, time.Hour, names}, Verdicts: &Verdicts{most, most, most, most},
	}
	b := g.Append(nil)
	if got, _, err := ParseGoodbye(b); err != nil || !reflect.DeepEqual(got, g) || len(b) > Max {
		t.Errorf("%d bytes became %+v, %v", len(b), got, err)
	}
}

func TestNoListOfTracksIsTakenThatAnHonestPartyCouldNotSend(t *testing.T) {
	screen := Track{Track: event.Track{Name: "screen", Content: event.Detail}}
	honest := Sources{Tracks: Tracks{3: screen}, Pauses: Pauses{3: {true, time.Second}}}
	if got, err := ParseSources(honest.Append(nil)); err != nil || got != honest {
		t.Fatalf("got %+v, %v", got, err)
	}
	called := func(name string) Track { return Track{Track: event.Track{Name: name, Content: event.Motion}} }
	for what, lie := range map[string]Tracks{
		"one name twice":        {3: screen, 5: screen},
		"in the camera's place": {1: called("x"), 3: screen},
		"the camera's name":     {3: screen, 5: called("camera")},
		"markup for a name":     {3: screen, 5: called("<b>")},
		"a long name":           {3: screen, 5: called(strings.Repeat("x", 33))},
		"a new name":            {3: called("x")},
		"a new content":         {3: called("screen")},
		"one fewer":             {},
	} {
		if got, err := ParseSources((&Sources{Tracks: lie}).Append(nil)); err == nil && got.Tracks.Follows(&honest.Tracks) {
			t.Errorf("took a list with %s", what)
		}
	}
	entry := honest.Append(nil)[len(new(Sources).Append(nil)):]
	if _, err := ParseSources(append(honest.Append(nil), strings.Repeat(string(entry), 300)...)); err == nil {
		t.Error("took a list of 301")
	}
}
