package recorder

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline"
)

// vp8Key begins a key frame of 16 by 16.
const vp8Key = "\x10\x02\x00\x9d\x01\x2a\x10\x00\x10\x00"

// A studio has its room's talkers send sound and pictures, which come 200 ms late. A key frame takes 400 ms to come.
type studio struct {
	*room
	onTheWay []harborline.Frame
	keyDue   map[string]time.Time
	// sent has each frame's data, and files those of each file's blocks.
	sent   []string
	blocks map[*reel][]string
}

func newStudio() *studio {
	s := &studio{room: emptyRoom(), keyDue: map[string]time.Time{}, blocks: map[*reel][]string{}}
	s.files = &reels{books: s.account, blank: *newTimeline(), write: func(to *reel, c *cluster) {
		for i := 0; c != nil && i < len(c.blocks); i++ {
			s.blocks[to] = append(s.blocks[to], string(c.blocks[i].data))
		}
	}}
	s.files.blank.askForKey = func(party, _ string) { s.keyDue[party] = s.now.Add(200 * time.Millisecond) }
	s.files.add()
	return s
}

func (s *studio) shoot(seconds int, scene string) {
	const late = 200 * time.Millisecond
	for range 50 * seconds {
		s.now = s.now.Add(soundTick)
		for _, t := range slices.DeleteFunc(slices.Clone(s.talkers), func(t *talker) bool { return t.cut }) {
			t.heard = s.now
			f := harborline.Frame{From: t.Party, Stay: t.Stay, Captured: s.now.Sub(t.dialled), At: s.now.Add(late), Age: late}
			f.Number = uint32(f.Captured / soundTick)
			label := fmt.Sprint(t.Party, " ", scene, " ", t.Stay, f.Number)
			f.Data = []byte("\xf8" + label)
			picture := f
			picture.Kind, picture.Data = harborline.Video, []byte("\x11"+label)
			if due, asked := s.keyDue[t.Party]; f.Number == 1 || asked && s.now.After(due) {
				picture.Key, picture.Data = true, []byte(vp8Key+label)
				delete(s.keyDue, t.Party)
			}
			s.onTheWay, s.sent = append(s.onTheWay, f, picture), append(s.sent, string(f.Data), string(picture.Data))
		}
		for ; len(s.onTheWay) > 0 && !s.onTheWay[0].At.After(s.now); s.onTheWay = s.onTheWay[1:] {
			if !s.expects(s.onTheWay[0]) {
				s.attend()
			}
			s.files.take(s.onTheWay[0])
		}
		if s.now.Sub(began)%(12*soundTick) == 0 {
			s.attend()
			s.files.flush(s.now)
		}
	}
}

func TestATurnToAnotherFileLosesNoFrame(t *testing.T) {
	s := newStudio()
	for _, step := range []string{"doc ann", "bob", "-ann", "-bob", "ann", "-ann -doc"} {
		s.play(step)
		s.shoot(3, "")
	}
	s.files.finish(s.now)
	kept := map[string]int{}
	for _, blocks := range s.blocks {
		for _, data := range blocks {
			kept[data]++
		}
	}
	if wrong := slices.DeleteFunc(s.sent, func(data string) bool { return kept[data] == 1 }); len(wrong) > 0 || len(s.blocks) != 4 {
		t.Errorf("%d files lack or repeat %q", len(s.blocks), wrong)
	}
}

func TestADeviceThatWakesShowsNothingInTheFileBefore(t *testing.T) {
	s := newStudio()
	s.play("doc ann")
	s.shoot(3, "first")
	s.play("~ann")
	s.shoot(12, "first")
	s.play("~ann")
	s.shoot(3, "second")
	s.files.finish(s.now)
	has := func(file int, word string) bool {
		return slices.ContainsFunc(s.blocks[s.files.all[file]], func(data string) bool { return strings.Contains(data, word) })
	}
	if len(s.files.all) != 2 || has(0, "ann second") || !has(1, vp8Key+"ann second") {
		t.Errorf("it made %d files, of which the first has her second visit: %v", len(s.files.all), has(0, "ann second"))
	}
}
