package main

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

func (c *call) soundSocket() string { return filepath.Join(c.temp, "sound") }

// startSound gives each party a mouth, which its microphone hears, and an ear, which is its loudspeaker. It records both.
func (c *call) startSound() error {
	args := []string{"-n", "--exit-idle-time=-1", "--use-pid-file=no", "--log-level=error", "-L", "module-native-protocol-unix auth-anonymous=1 socket=" + c.soundSocket()}
	var sinks []string
	for _, p := range c.parties() {
		for _, sink := range []string{p.ID + "-mouth", p.ID + "-ear"} {
			sinks, args = append(sinks, sink), append(args, "-L", "module-null-sink rate=48000 channels=1 norewinds=1 sink_name="+sink)
		}
		args = append(args, "-L", fmt.Sprintf("module-remap-source master=%s-mouth.monitor source_name=%[1]s-mic", p.ID))
	}
	if err := c.start(c.servers, "pulseaudio", exec.Command("pulseaudio", args...)); err != nil {
		return err
	}
	time.Sleep(time.Second)
	for _, sink := range sinks {
		file, err := os.Create(filepath.Join(c.out, sink+".pcm"))
		if err != nil {
			return err
		}
		c.atExit = append(c.atExit, func() { file.Close() })
		listen := exec.Command("parec", "-d", sink+".monitor", "--format=s16le", "--rate=48000", "--channels=1", "--latency-msec=10")
		listen.Stdout = &recording{file: file, start: math.Inf(1)}
		if err := c.start(c.servers, sink, listen); err != nil {
			return err
		}
	}
	return nil
}

func (c *call) speak(p *party) error {
	return c.start(c.servers, p.ID+"-speech", exec.Command("paplay", "-d", p.ID+"-mouth", "--latency-msec=100", filepath.Join(c.media, "speech.wav")))
}

// A recording is a file of sound, and one beside it with the time of its first sample: the earliest that any write implies.
type recording struct {
	file  *os.File
	bytes int
	start float64
}

func (r *recording) Write(sound []byte) (int, error) {
	const bytesAMilli = 2 * 48
	r.bytes += len(sound)
	if t := millis(time.Now()) - float64(r.bytes)/bytesAMilli; t < r.start-0.5 {
		r.start = t
		if err := os.WriteFile(r.file.Name()+".start", fmt.Appendf(nil, "%.1f", t), 0o644); err != nil {
			return 0, err
		}
	}
	return r.file.Write(sound)
}
