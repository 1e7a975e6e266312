package recorder

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// A picture that has stopped for longestFreeze seconds is blanked, as the call page covers it.
const longestFreeze, frameLasts = 2, 0.05

// A stream is a track, as ffprobe sees it.
type stream struct {
	Type string `json:"codec_type"`
	Tags struct{ Title string }
	// spans are the seconds from and until which it has frames.
	spans [][2]float64
}

func probe(ctx context.Context, path string, complaints io.Writer) ([]stream, error) {
	ffprobe := func(entries, format string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, "ffprobe", "-v", "error", "-show_entries", entries, "-of", format, "-f", "matroska", "file:"+path)
		cmd.Stderr = complaints
		return cmd
	}
	var file struct{ Streams []stream }
	if listed, err := ffprobe("stream=codec_type:stream_tags=title", "json").Output(); err != nil || json.Unmarshal(listed, &file) != nil {
		return nil, fmt.Errorf("ffprobe could not read %s: %w", path, err)
	}
	cmd := ffprobe("packet=stream_index,pts_time", "csv=p=0")
	packets, err := cmd.StdoutPipe()
	if err = errors.Join(err, cmd.Start()); err != nil {
		return nil, err
	}
	for lines := bufio.NewScanner(packets); lines.Scan(); {
		var i int
		var at float64
		if _, err := fmt.Sscanf(lines.Text(), "%d,%f", &i, &at); err != nil || i >= len(file.Streams) {
			continue
		}
		s := &file.Streams[i]
		if n := len(s.spans); n == 0 || at > s.spans[n-1][1]+longestFreeze {
			s.spans = append(s.spans, [2]float64{at})
		}
		s.spans[len(s.spans)-1][1] = at + frameLasts
	}
	return file.Streams, cmd.Wait()
}

// cues returns a script for sendcmd that shows each picture during its spans. An expression takes only a
// hundred terms, and a command line only so many bytes, so it gives each minute the spans in and around it.
func cues(streams []stream) string {
	const every, around = 60, 15
	var script strings.Builder
	for i, s := range streams {
		for at := 0.0; s.Type == "video" && len(s.spans) > 0; at += every {
			s.spans = slices.DeleteFunc(slices.Clone(s.spans), func(span [2]float64) bool { return span[1] < at-around })
			fmt.Fprintf(&script, "%.0f overlay@%d enable '0", at, i)
			for _, span := range s.spans {
				if span[0] < at+every+around {
					fmt.Fprintf(&script, "+between(t,%.3f,%.3f)", span[0], span[1])
				}
			}
			script.WriteString("';\n")
		}
	}
	return script.String()
}

// cuesFile is in the folder where ffmpeg runs.
const cuesFile = "cues"

// graph lays the pictures side by side, and adds up the sounds. A picture's codecs take turns in one tile.
func graph(streams []stream, unit int) string {
	var tiles []string
	var length float64
	for _, s := range streams {
		for _, span := range s.spans {
			if length = max(length, span[1]); s.Type == "video" && !slices.Contains(tiles, s.Tags.Title) {
				tiles = append(tiles, s.Tags.Title)
			}
		}
	}
	columns := max(int(math.Ceil(math.Sqrt(float64(len(tiles))))), 1)
	rows, unit := max((len(tiles)+columns-1)/columns, 1), min(unit, 2*unit/columns)
	width, height := 32*unit, 18*unit

	var g strings.Builder
	// Every tile is turned into the colours that the film says it has.
	const colours = "format=yuv420p,setparams=range=tv:colorspace=bt709:color_primaries=bt709:color_trc=bt709"
	if fmt.Fprintf(&g, "color=s=%dx%d:r=30:d=%f,%s", columns*width, rows*height, length, colours); len(tiles) > 0 {
		g.WriteString(",sendcmd=f=" + cuesFile)
	}
	fmt.Fprintf(&g, "[base];anullsrc=r=%d:cl=mono:d=%f[quiet];", sampleRate, length)
	picture, sounds := "[base]", []string{"[quiet]"}
	for i, s := range streams {
		switch {
		case len(s.spans) == 0:
		case s.Type == "audio":
			fmt.Fprintf(&g, "[%d:%[1]d]asetpts=PTS-STARTPTS,adelay=%.0f:all=1[sound%[1]d];", i, 1000*s.spans[0][0])
			sounds = append(sounds, fmt.Sprintf("[sound%d]", i))
		case s.Type == "video":
			tile := slices.Index(tiles, s.Tags.Title)
			// Half a frame earlier, so that each of the film's frames takes the nearest, and not the last before it.
			fmt.Fprintf(&g, "[%d:%[1]d]setpts=PTS-1/60/TB,scale=%d:%d:force_original_aspect_ratio=decrease:force_divisible_by=2:eval=frame:"+
				"out_color_matrix=bt709:out_range=tv,format=yuv420p,pad=%[2]d:%[3]d:-1:-1:eval=frame[tile%[1]d];", i, width, height)
			fmt.Fprintf(&g, "%s[tile%d]overlay@%[2]d=%d:%d:enable=0[with%[2]d];", picture, i, tile%columns*width, tile/columns*height)
			picture = fmt.Sprintf("[with%d]", i)
		}
	}
	fmt.Fprintf(&g, "%s%s;%samix=%d:normalize=0", picture, colours, strings.Join(sounds, ""), len(sounds))
	return g.String()
}

// Mix has ffmpeg make a film with one picture and one sound of a recording, in the format that the film's name implies.
// It overwrites nothing, though a format may make several files, and only their owner can read them.
func Mix(ctx context.Context, recording, film string, complaints io.Writer) error {
	return mix(ctx, recording, film, 40, complaints)
}

// mix makes tiles of 32 by 18 units, or smaller if there are over two in a row.
func mix(ctx context.Context, recording, film string, unit int, complaints io.Writer) error {
	streams, err := probe(ctx, recording, complaints)
	if err != nil {
		return err
	}
	if recording, err = filepath.Abs(recording); err != nil {
		return err
	}
	work, err := os.MkdirTemp(filepath.Dir(film), ".mix")
	if err != nil {
		return err
	}
	defer os.RemoveAll(work)
	const made = "made"
	if err := errors.Join(os.Mkdir(filepath.Join(work, made), 0o700), os.WriteFile(filepath.Join(work, cuesFile), []byte(cues(streams)), 0o600)); err != nil {
		return err
	}
	args := []string{"-v", "error", "-nostdin", "-n", "-copyts"}
	for range streams { // Each is read by itself, or ffmpeg would hold all the others' frames until the last had begun.
		args = append(args, "-reinit_filter:v", "0", "-f", "matroska", "-i", "file:"+recording)
	}
	cmd := exec.CommandContext(ctx, "ffmpeg", append(args, "-filter_complex", graph(streams, unit), "file:"+made+"/"+filepath.Base(film))...)
	cmd.Dir, cmd.Stderr = work, complaints
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("ffmpeg could not make %s: %w", film, err)
	}
	return moveAll(filepath.Join(work, made), filepath.Dir(film))
}

// moveAll moves one folder's files to another, unless any of their names is taken there.
func moveAll(from, to string) error {
	files, err := os.ReadDir(from)
	for i, f := range files {
		place, err := os.OpenFile(filepath.Join(to, f.Name()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			for _, taken := range files[:i] {
				os.Remove(filepath.Join(to, taken.Name()))
			}
			return fmt.Errorf("there is no film, and nothing was overwritten: %w", err)
		}
		place.Close()
	}
	for _, f := range files {
		name := filepath.Join(from, f.Name())
		os.Chmod(name, 0o600) // some disks have no modes
		err = errors.Join(err, os.Rename(name, filepath.Join(to, f.Name())))
	}
	return err
}
