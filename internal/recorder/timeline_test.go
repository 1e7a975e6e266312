package recorder

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/proving/need"
)

var began = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// A script is the frames that a recorder reads.
type script []harborline.Frame

// A stay began so many seconds into the call, by a clock that gains drift.
type stay struct {
	party        string
	number, from int
	drift        float64
}

// send adds a clip for each of some seconds of the call. Each loses frames after its flash or beep, and they take from 50 to 350 ms.
func (s *script) send(by stay, like harborline.Frame, clip [][]byte, from, until int) {
	random := rand.New(rand.NewPCG(uint64(len(*s)), 0))
	for second := from; second < until; second++ {
		for i, data := range clip {
			if lost := i > len(clip)*3/4 && random.IntN(4) == 0; lost && like.Kind == harborline.Video {
				break
			} else if lost {
				continue
			}
			f, captured := like, time.Duration(second)*time.Second+time.Duration(i)*time.Second/time.Duration(len(clip))
			f.From, f.Stay, f.Number, f.Data, f.Key = by.party, by.number, uint32((second-by.from)*len(clip)+i), data, i == 0
			f.Captured = time.Duration(float64(captured-time.Duration(by.from)*time.Second) * (1 + by.drift))
			f.Age = 50*time.Millisecond + ((captured+time.Duration(f.Kind)*3*time.Second)%(6*time.Second)-3*time.Second).Abs()/10
			f.At = began.Add(captured + f.Age)
			*s = append(*s, f)
		}
	}
}

func newTimeline() *timeline {
	return &timeline{askForKey: func(string, string) {}, say: func(string, ...any) {}}
}

// record returns the timeline, and the first error of the disk.
func (s script) record(disk Disk) (*timeline, error) {
	slices.SortStableFunc(s, func(a, b harborline.Frame) int { return a.At.Compare(b.At) })
	line := newTimeline()
	file, err := newMatroska(disk, "c1")
	write := func(c cluster) {
		if err == nil {
			err = file.write(c)
		}
	}
	for i, f := range s {
		if line.add(f.From, f); i%20 == 0 {
			line.flush(f.At, write)
		}
	}
	if line.finish(write); err == nil {
		err = file.finish()
	}
	return line, err
}

func create(t *testing.T) *os.File {
	file, err := os.Create(filepath.Join(t.TempDir(), "c1.mkv"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	return file
}

// wantAt checks that something happened in the middle of each of these seconds of the call, and of no other.
func wantAt(t *testing.T, line *timeline, what any, got []time.Duration, within time.Duration, seconds ...int) {
	t.Helper()
	if len(got) != len(seconds) {
		t.Fatalf("%v: at %v, want in seconds %v", what, got, seconds)
	}
	var off []time.Duration
	for i, second := range seconds {
		off = append(off, line.zero.Add(got[i]).Sub(began)-time.Duration(second)*time.Second-time.Second/2)
	}
	if t.Logf("%v: from %v to %v late", what, slices.Min(off), slices.Max(off)); max(-slices.Min(off), slices.Max(off)) > within {
		t.Errorf("%v is out of step by over %v", what, within)
	}
}

var sound, picture = harborline.Frame{Kind: harborline.Audio}, harborline.Frame{Kind: harborline.Video}

func TestEverySoundAndPictureIsInStepThroughLossMutesAndChanges(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	nurse, doctor, again := stay{party: "nurse"}, stay{party: "doctor", from: 6}, stay{party: "doctor", number: 1, from: 11}
	screen, otherLayer, beep := picture, picture, beep(t)
	screen.Track, otherLayer.Layer = "screen", 1
	var s script
	s.send(nurse, sound, beep, 0, 3)
	s.send(nurse, sound, beep, 9, 13)
	for i, c := range []Codec{AV1, H264, VP8} {
		s.send(nurse, picture, flash(t, c, "320x180"), 2*i, 2*i+1)
		s.send(nurse, otherLayer, flash(t, c, "160x120"), 2*i+1, 2*i+2)
	}
	s.send(nurse, picture, flash(t, AV1, "640x360"), 6, 8)
	s.send(nurse, screen, flash(t, VP8, "320x180"), 10, 12)
	for _, by := range []stay{doctor, again} {
		s.send(by, sound, beep, by.from, by.from+2)
		s.send(by, picture, flash(t, H264, "320x180"), by.from, by.from+2)
	}
	file := create(t)
	line, err := s.record(file)
	want := map[string][]int{
		"nurse: microphone, Opus": {0, 1, 2, 9, 10, 11, 12}, "nurse: screen, VP8": {10, 11},
		"nurse: camera, AV1": {0, 1, 6, 7}, "nurse: camera, H.264": {2, 3}, "nurse: camera, VP8": {4, 5},
		"doctor: microphone, Opus": {6, 7, 11, 12}, "doctor: camera, H.264": {6, 7, 11, 12},
	}
	if err != nil || len(line.tracks) != len(want) {
		t.Fatalf("recorded %v: %v", line.tracks, err)
	}
	for i, track := range line.tracks {
		if track.codec == Opus {
			wantAt(t, line, track, beeps(t, file.Name(), i), 20*time.Millisecond, want[track.String()]...)
		} else {
			wantAt(t, line, track, flashes(t, file.Name(), i, "64:64"), 2*time.Millisecond, want[track.String()]...)
		}
	}

	t.Run("and when mixed", func(t *testing.T) {
		need.Time(t)
		film := filepath.Join(t.TempDir(), "film.mp4")
		var complaints bytes.Buffer
		if err := Mix(t.Context(), file.Name(), film, &complaints); err != nil || complaints.Len() > 0 {
			t.Fatal(err, &complaints)
		}
		const within = 35 * time.Millisecond
		wantAt(t, line, "the nurse's tile", flashes(t, film, 0, "8:8:12:12"), within, 0, 1, 2, 3, 4, 5, 6, 7)
		wantAt(t, line, "the doctor's", flashes(t, film, 0, "8:8:44:12"), within, 6, 7, 11, 12)
		wantAt(t, line, "the screen's", flashes(t, film, 0, "8:8:12:44"), within, 10, 11)
		wantAt(t, line, "the sound", beeps(t, film, 1), within, 0, 1, 2, 6, 7, 9, 10, 11, 12)
	})
}

func TestSoundKeepsInStepThoughItsSendersClocksDrift(t *testing.T) {
	t.Parallel()
	const length = 200
	beep := beep(t)
	for _, drift := range []float64{-5e-4, 5e-4} { // in that time, as much as a poor crystal in half an hour
		var s script
		s.send(stay{party: "nurse", drift: drift}, sound, beep, 0, length)
		all := make([]int, length)
		for i := range all {
			all[i] = i
		}
		file := create(t)
		line, _ := s.record(file)
		wantAt(t, line, fmt.Sprint("a clock that gains ", drift), beeps(t, file.Name(), 0), 20*time.Millisecond, all...)

		line = newTimeline()
		for f := sound; f.Number < 50*length; f.Number++ {
			f.Captured, f.Data = time.Duration(float64(f.Number)*float64(soundTick)*(1-drift)), silence
			f.At = began.Add(f.Captured)
			line.add(f.From, f)
			if late := line.zero.Add(line.end - soundTick).Sub(f.At); late < -45*time.Millisecond || late > 65*time.Millisecond {
				t.Fatalf("a sound card that gains %v is %v late after %v", drift, late, f.Captured)
			}
		}
	}
}

func TestAPictureThatItsTracksDecoderCouldNotFollowWaitsForAKeyFrame(t *testing.T) {
	line, asked := newTimeline(), 0
	line.askForKey = func(string, string) { asked++ }
	f := picture
	f.From, f.Data = "ann", []byte{0, 0, 0, 0x9d, 0x01, 0x2a, 16, 0, 16, 0}
	send := func(frames, layer int, key bool, wantKept, wantAsked int) {
		t.Helper()
		for range frames {
			f.Captured += 100 * time.Millisecond
			f.At, f.Layer, f.Key = began.Add(f.Captured), layer, key
			line.add(f.From, f)
		}
		if len(line.waiting) != wantKept || asked != wantAsked {
			t.Fatalf("kept %d and asked %d times, want %d and %d", len(line.waiting), asked, wantKept, wantAsked)
		}
	}
	send(1, 0, true, 1, 0)
	send(15, 1, false, 1, 2)
	send(1, 1, true, 2, 2)
	send(605, 1, false, 607, 3) // and after a minute, for seeking
}

func TestAPictureThatComesTooLateForItsPlaceDoesNotCountAsKept(t *testing.T) {
	line, f := newTimeline(), picture
	f.At, f.Key, f.Data = began, true, []byte{0, 0, 0, 0x9d, 0x01, 0x2a, 16, 0, 16, 0}
	line.add("ann", f)
	line.flush(f.At, func(cluster) {})
	f.At, f.Age, f.Key, f.DecodeOnly = began.Add(3*time.Second), 3*time.Second, false, true
	if line.flush(f.At, func(cluster) {}); !line.add("ann", f) {
		t.Error("what waited while the recorder was held up has lost its place")
	}
	if line.flush(f.At.Add(flushEvery), func(cluster) {}); line.add("ann", f) || len(line.waiting) != 1 {
		t.Errorf("it should be stated as lacking, and yet be there for later ones to refer to: %v", line.waiting)
	}
}

func TestAFrameMayHaveAnyNumberOfUnits(t *testing.T) {
	t.Parallel()
	var s script
	s.send(stay{party: "ann"}, picture, packets(t, "color=s=64x1088:r=30:d=1,negate=enable='between(n,15,17)' -c:v libx264 -tune zerolatency -sc_threshold 0 -x264-params slice-max-mbs=4"), 0, 2)
	padded := flash(t, AV1, "64x64")
	padded[0] = slices.Concat(padded[0][:2], bytes.Repeat([]byte{0x7a, 1, 0x80}, 20), padded[0][2:])
	s.send(stay{party: "bob"}, picture, padded, 0, 2)
	s.send(stay{party: "cat"}, picture, packets(t, "color=s=64x64:r=30:d=1,negate=enable='between(n,15,17)' -c:v libaom-av1 -cpu-used 8 -lag-in-frames 0 -aom-params timing-info=model"), 0, 2)
	file := create(t)
	line, err := s.record(file)
	if err != nil || len(line.omitted) > 0 {
		t.Fatal(err, line.omitted)
	}
	for i, track := range line.tracks {
		wantAt(t, line, track, flashes(t, file.Name(), i, "64:64"), 2*time.Millisecond, 0, 1)
	}
}

func TestAV1IsDescribedAsFFmpegDescribesIt(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"yuv420p -usage realtime", "yuv420p10le -aom-params timing-info=model", "yuv444p -aom-params timing-info=constant", "yuv422p12le", "gray"} {
		how = "color=s=96x64:d=0.1 -c:v libaom-av1 -cpu-used 8 -lag-in-frames 0 -pix_fmt " + how
		f, _ := pictureFormat(packets(t, how)[0])
		file := filepath.Join(t.TempDir(), "theirs.mkv")
		ffmpeg(t, "-f lavfi -i %s %s", how, file)
		if theirs, _ := os.ReadFile(file); f.width != 96 || f.height != 64 || !bytes.Contains(theirs, f.private[:5]) {
			t.Errorf("%s: got %+v", how, f)
		}
	}
}

func TestALongSilenceIsWrittenAsItPassesAndLeftOffTheEnd(t *testing.T) {
	t.Parallel()
	disk, line, now := create(t), newTimeline(), began
	file, _ := newMatroska(disk, "c1")
	write := func(c cluster) { file.write(c) }
	for i := range 2 {
		f := sound
		f.At, f.Captured, f.Number, f.Data = now, now.Sub(began), uint32(3000*i), silence
		if line.add("ann", f); len(line.waiting) > 100 {
			t.Fatalf("a word after a minute's silence left %d blocks to sort", len(line.waiting))
		}
		for range time.Minute / flushEvery {
			now = now.Add(flushEvery)
			line.flush(now, write)
		}
	}
	line.finish(write)
	err := file.finish()
	if ms := len(ffmpeg(t, "-i %s -ar 1000 -f u8 -", disk.Name())); err != nil || ms/1000 != 60 || file.length/time.Second != 60 {
		t.Errorf("it plays for %d ms, and says %v: %v", ms, file.length, err)
	}
}

func TestWhatCannotBeRecordedIsNamedAndSpoilsNothingElse(t *testing.T) {
	t.Parallel()
	var s script
	s.send(stay{party: "jpeg"}, picture, [][]byte{{0xff, 0xd8, 0xff}}, 0, 1)
	beep := beep(t)
	for i := range MaxTracks + 1 {
		s.send(stay{party: fmt.Sprintf("%0390d", i)}, sound, beep, 1, 2)
	}
	file := create(t)
	line, err := s.record(file)
	if err != nil || len(line.omitted) != 2 || line.omitted[0] != "jpeg: camera" {
		t.Fatal(err, line.omitted)
	}
	wantAt(t, line, "the last track", beeps(t, file.Name(), MaxTracks-1), 20*time.Millisecond, 1)
}

// A failing disk takes so many more bytes. If its writer is dead, it does nothing more after that.
type failing struct {
	*os.File
	room int
	dead bool
}

func (d *failing) WriteAt(b []byte, at int64) (int, error) {
	n, err := d.File.WriteAt(b[:min(len(b), d.room)], at)
	if d.room -= n; n < len(b) {
		err = syscall.ENOSPC
	}
	return n, err
}

func (d *failing) Truncate(size int64) error {
	if d.dead {
		return nil
	}
	return d.File.Truncate(size)
}

func TestAFilePlaysAndSaysThatItIsUnfinishedWhereverItsWritingStops(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	var s script
	s.send(stay{party: "nurse"}, sound, beep(t), 0, 6)
	s.send(stay{party: "doctor", from: 3}, picture, flash(t, VP8, "320x180"), 3, 6)
	whole := &failing{File: create(t), room: 1 << 30}
	s.record(whole)
	if content, _ := os.ReadFile(whole.Name()); bytes.Contains(content, []byte(Unfinished)) {
		t.Error("a whole file says that it is not")
	}
	for short := 1000; short < 16000; short += 3571 {
		for _, dead := range []bool{false, true} {
			disk := &failing{create(t), 1<<30 - whole.room - short, dead}
			if _, err := s.record(disk); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("got %v", err)
			}
			var said bytes.Buffer
			cmd := exec.Command("ffmpeg", "-i", disk.Name(), "-ar", "1000", "-f", "u8", "-")
			cmd.Stderr = &said
			if ms, err := cmd.Output(); err != nil || len(ms) < 2000 || !bytes.Contains(said.Bytes(), []byte("c1"+Unfinished)) {
				t.Errorf("%d bytes short, it plays for %d ms: %v\n%s", short, len(ms), err, &said)
			}
			if !dead {
				ffmpeg(t, "-i %s -map 0:a -f null -", disk.Name())
			}
		}
	}
}

func FuzzAnyFrameIsRecordedOrLeftOut(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 0x67, 0x42, 0xc0, 0x0d, 0xda, 0x05, 0x07, 0xec, 0x04, 0x40, 0, 0, 1, 0x68, 0xce})
	f.Add([]byte{0x12, 0, 0x0a, 0x0b, 0, 0, 0, 4, 0x3c, 0xfe, 0xcc, 0xda, 0xf9, 0, 0x40})
	f.Add([]byte{0, 0, 0, 0x9d, 0x01, 0x2a, 16, 0, 16, 0})
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, frame := range []harborline.Frame{sound, picture} {
			frame.At, frame.Key, frame.Data = began, true, data
			line := newTimeline()
			if line.add("ann", frame); len(line.waiting)+len(line.omitted) != 1 {
				t.Errorf("kept %v, and left out %v", line.waiting, line.omitted)
			}
		}
	})
}
