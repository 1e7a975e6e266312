package recorder

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

func (s script) mix(t *testing.T, film string) (*timeline, error) {
	file := create(t)
	line, _ := s.record(file)
	var complaints bytes.Buffer
	err := Mix(t.Context(), file.Name(), film, &complaints)
	if complaints.Len() > 0 {
		t.Errorf("%.500s", &complaints)
	}
	return line, err
}

func TestAFilmOfSeveralFilesOverwritesNoneAndIsPrivate(t *testing.T) {
	t.Parallel()
	var s script
	s.send(stay{party: "ann"}, sound, beep(t), 0, 1)
	dir := t.TempDir()
	earlier := filepath.Join(dir, "visit0.ts")
	os.WriteFile(earlier, []byte("an earlier film"), 0o600)
	_, err := s.mix(t, filepath.Join(dir, "visit.m3u8"))
	left, _ := os.ReadDir(dir)
	if kept, _ := os.ReadFile(earlier); err == nil || string(kept) != "an earlier film" || len(left) != 1 {
		t.Errorf("it left %v, with %d bytes in the earlier film: %v", left, len(kept), err)
	}
	if _, err := s.mix(t, filepath.Join(dir, "other.m3u8")); err != nil {
		t.Fatal(err)
	}
	ffmpeg(t, "-i %s/other.m3u8 -f null -", dir)
	if info, _ := os.Stat(filepath.Join(dir, "other0.ts")); info.Mode().Perm() != 0o600 {
		t.Errorf("its mode is %v", info.Mode())
	}
}

func TestEachPictureKeepsItsColoursInAFilm(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	var s script
	for party, how := range map[string]string{"ann": "bt709,format=yuv420p -colorspace bt709", "bob": "bt601:out_range=pc,format=yuv420p -colorspace smpte170m -color_range pc"} {
		s.send(stay{party: party}, picture, packets(t, "color=0xc81e1e:s=64x36:r=5:d=1,format=rgb24,scale=out_color_matrix="+how+" -c:v libx264 -tune zerolatency"), 0, 1)
	}
	film := filepath.Join(t.TempDir(), "film.mp4")
	if _, err := s.mix(t, film); err != nil {
		t.Fatal(err)
	}
	for _, x := range []string{"iw/4", "iw*3/4"} {
		got := ffmpeg(t, "-ss 0.8 -i %s -vf crop=16:16:%s:ih/2 -frames:v 1 -pix_fmt rgb24 -f rawvideo -", film, x)[:3]
		for i, want := range []int{200, 30, 30} {
			if off := int(got[i]) - want; max(off, -off) > 6 {
				t.Errorf("at %s the film has %d, want 200 30 30", x, got)
			}
		}
	}
}

func TestAPictureMayStopAnyNumberOfTimes(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	var s script
	var seconds []int
	for clip := flash(t, VP8, "64x36"); len(seconds) < 110; seconds = append(seconds, 4*len(seconds)) {
		s.send(stay{party: "ann"}, picture, clip, 4*len(seconds), 4*len(seconds)+1)
	}
	var untilWhite script // so that it would stay white if it were not blanked
	for _, f := range s {
		if f.Number%30 <= 16 {
			untilWhite = append(untilWhite, f)
		}
	}
	file, film := create(t), filepath.Join(t.TempDir(), "film.nut")
	line, _ := untilWhite.record(file)
	if err := mix(t.Context(), file.Name(), film, 1, t.Output()); err != nil {
		t.Fatal(err)
	}
	shown := slices.CompactFunc(flashes(t, film, 0, "8:8:28:28"), func(a, b time.Duration) bool { return (a - b).Abs() < 100*time.Millisecond })
	wantAt(t, line, "the picture", shown, 70*time.Millisecond, seconds...)
}
