package recorder

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os/exec"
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

// graph lays the pictures side by side, and adds up the sounds. A picture's codecs take turns in one tile.
func graph(streams []stream) string {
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
	rows, unit := max((len(tiles)+columns-1)/columns, 1), min(40, 80/columns)
	width, height := 32*unit, 18*unit

	var g strings.Builder
	fmt.Fprintf(&g, "color=s=%dx%d:r=30:d=%f[base];anullsrc=r=%d:cl=mono:d=%[3]f[quiet];", columns*width, rows*height, length, sampleRate)
	picture, sounds := "[base]", []string{"[quiet]"}
	for i, s := range streams {
		switch {
		case len(s.spans) == 0:
		case s.Type == "audio":
			fmt.Fprintf(&g, "[%d:%[1]d]asetpts=PTS-STARTPTS,adelay=%.0f:all=1[sound%[1]d];", i, 1000*s.spans[0][0])
			sounds = append(sounds, fmt.Sprintf("[sound%d]", i))
		case s.Type == "video":
			shown, tile := "0", slices.Index(tiles, s.Tags.Title)
			for _, span := range s.spans {
				shown += fmt.Sprintf("+between(t,%.3f,%.3f)", span[0], span[1])
			}
			// Half a frame earlier, so that each of the film's frames takes the nearest, and not the last before it.
			fmt.Fprintf(&g, "[%d:%[1]d]setpts=PTS-1/60/TB,scale=%d:%d:force_original_aspect_ratio=decrease:force_divisible_by=2:eval=frame,pad=%[2]d:%[3]d:-1:-1:eval=frame[tile%[1]d];", i, width, height)
			fmt.Fprintf(&g, "%s[tile%d]overlay=%d:%d:enable='%s'[with%[2]d];", picture, i, tile%columns*width, tile/columns*height, shown)
			picture = fmt.Sprintf("[with%d]", i)
		}
	}
	fmt.Fprintf(&g, "%sformat=yuv420p;%samix=%d:normalize=0", picture, strings.Join(sounds, ""), len(sounds))
	return g.String()
}

// Mix has ffmpeg make a film with one picture and one sound of a recording, in the format that the film's name implies. It overwrites nothing.
func Mix(ctx context.Context, recording, film string, complaints io.Writer) error {
	streams, err := probe(ctx, recording, complaints)
	if err != nil {
		return err
	}
	args := []string{"-v", "error", "-nostdin", "-n", "-copyts"}
	for range streams { // Each is read by itself, or ffmpeg would hold all the others' frames until the last had begun.
		args = append(args, "-reinit_filter:v", "0", "-f", "matroska", "-i", "file:"+recording)
	}
	cmd := exec.CommandContext(ctx, "ffmpeg", append(args, "-filter_complex", graph(streams), "file:"+film)...)
	cmd.Stderr = complaints
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("ffmpeg could not make %s: %w", film, err)
	}
	return nil
}
