package recorder

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// ffmpeg returns what that writes, and fails the test if it complains of anything.
func ffmpeg(t *testing.T, format string, args ...any) []byte {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.Command(need.Program(t, "ffmpeg"), strings.Fields("-v error -nostdin "+fmt.Sprintf(format, args...))...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("%v: %v\n%s", cmd, err, &complaints)
	}
	return out
}

func packets(t *testing.T, how string) (all [][]byte) {
	dir := t.TempDir()
	ffmpeg(t, "-f lavfi -i %s -map 0 -f tee [f=data]%s/data|[f=framecrc]%[2]s/list", how, dir)
	data, _ := os.ReadFile(filepath.Join(dir, "data"))
	list, _ := os.ReadFile(filepath.Join(dir, "list"))
	for _, line := range regexp.MustCompile(`(?m)^0,(?:[^,]+,){3} *(\d+)`).FindAllStringSubmatch(string(list), -1) {
		size, _ := strconv.Atoi(line[1])
		all, data = append(all, data[:size]), data[size:]
	}
	return all
}

// flash is a second of pictures that begins with a key frame, and is white for a moment from its middle.
func flash(t *testing.T, c Codec, size string) [][]byte {
	encoder := map[Codec]string{H264: "libx264 -tune zerolatency -sc_threshold 0", VP8: "libvpx -lag-in-frames 0", AV1: "libaom-av1 -usage realtime -cpu-used 8 -lag-in-frames 0"}[c]
	return packets(t, "color=s="+size+":r=30:d=1,negate=enable='between(n,15,17)' -c:v "+encoder)
}

// beep is a second of sound to go with it.
func beep(t *testing.T) [][]byte {
	return packets(t, "aevalsrc='0.4*sin(2*PI*1000*t)*between(t,0.5,0.6)':s=48000:d=1 -c:a libopus -b:a 32k")[:50]
}

func seconds(text string) time.Duration {
	d, _ := time.ParseDuration(text + "s")
	return d
}

// flashes decodes a stream, and returns when a part of its picture turns white.
func flashes(t *testing.T, file string, stream int, part string) (at []time.Duration) {
	out := ffmpeg(t, "-copyts -reinit_filter 0 -i %s -map 0:%d -vf scale=64:64,crop=%s,signalstats,metadata=print:key=lavfi.signalstats.YAVG:file=- -fps_mode passthrough -enc_time_base 1/1000 -f null -", file, stream, part)
	wasWhite := false
	for _, frame := range regexp.MustCompile(`pts_time:(\S+)\s+\S+=(\d+)`).FindAllStringSubmatch(string(out), -1) {
		luma, _ := strconv.Atoi(frame[2])
		if luma > 128 && !wasWhite {
			at = append(at, seconds(frame[1]))
		}
		wasWhite = luma > 128
	}
	return at
}

// beeps does the same for a sound. It counts samples from the first, as a player does that takes no notice of gaps.
func beeps(t *testing.T, file string, stream int) (at []time.Duration) {
	first := ffmpeg(t, "-copyts -i %s -map 0:%d -af ametadata=add:key=k:value=v,ametadata=print:file=- -frames:a 1 -f null -", file, stream)
	now, loud := seconds(regexp.MustCompile(`pts_time:(\S+)`).FindStringSubmatch(string(first))[1]), -time.Hour
	for pcm := ffmpeg(t, "-i %s -map 0:%d -ac 1 -ar 8000 -f s16le -", file, stream); len(pcm) > 0; pcm, now = pcm[2:], now+time.Second/8000 {
		if int16(binary.LittleEndian.Uint16(pcm)) > 5000 {
			if now-loud > 300*time.Millisecond {
				at = append(at, now)
			}
			loud = now
		}
	}
	return at
}
