package gateway_test

import (
	"context"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/gateway"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// apart runs the test again on a machine of its own, a namespace with one interface, and reports whether this is that run.
// GStreamer will not use loopback for media.
func apart(t *testing.T) bool {
	need.Time(t)
	need.Root(t)
	if os.Getenv("TEST_APART") != "" {
		return true
	}
	const machine = `ip link set lo up && ip link add eth0 type veth peer eth1 && ip addr add 198.18.0.1/24 dev eth0 &&
		ip link set eth0 up && ip link set eth1 up && TEST_APART=1 exec "$@"`
	out, err := exec.Command("unshare", "--net", "sh", "-c", machine, "sh", os.Args[0], "-test.v", "-test.run", t.Name()).CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fatal(err)
	}
	return false
}

func TestGStreamerPlaysAndRecoversFromAnOutage(t *testing.T) {
	if need.Program(t, "gst-launch-1.0"); apart(t) {
		playsAndRecovers(t, time.Minute, func(url, token string) []string {
			return []string{"/usr/bin/python3", "testdata/gstreamer.py", url, token}
		})
	}
}

// Its settings are those in docs/gateway.md. Debian 12 has no such FFmpeg, so CI skips it.
func TestFFmpegPlaysAndRecoversFromAnOutage(t *testing.T) {
	if muxers, _ := exec.Command("ffmpeg", "-muxers").Output(); !strings.Contains(string(muxers), " whip ") {
		t.Skip("needs FFmpeg 8 or later, for WHIP")
	}
	if apart(t) {
		playsAndRecovers(t, 5*time.Second, func(url, token string) []string {
			return append(strings.Fields(`ffmpeg -re -f lavfi -i testsrc2=size=640x360:rate=30 -re -f lavfi -i sine=sample_rate=48000
				-c:v libx264 -profile:v baseline -preset veryfast -tune zerolatency -pix_fmt yuv420p -b:v 400k -g 30
				-c:a libopus -ac 2 -b:a 32k -f whip -authorization`), token, url)
		})
	}
}

// playsAndRecovers has a tool send to a party, and cuts the gateway's network for a short time and a long one.
// It logs how long each kind takes to play, and wants 60 frames of each within the limit.
func playsAndRecovers(t *testing.T, limit time.Duration, command func(url, token string) []string) {
	cluster := localtest.Start(t, "a")
	var cut atomic.Bool
	link := func(d wire.Datagram, pass func(wire.Datagram)) {
		if !cut.Load() {
			pass(d)
		}
	}
	dial := gateway.Dial(cluster.URL(), harborline.Options{Outbox: t.TempDir()})
	socket, err := net.ListenPacket("udp4", ":0")
	if err != nil {
		t.Fatal(err)
	}
	offered := make(chan time.Time, 1)
	g, err := gateway.New(func(ctx context.Context, token string) (gateway.Call, error) {
		offered <- time.Now()
		return dial(driver.WithRig(ctx, driver.Rig{Outbound: link, Inbound: link}), token)
	}, socket)
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(g)
	defer server.Close()
	clinic, err := harborline.Join(t.Context(), cluster.URL(), cluster.Token("c1", "clinic"), harborline.Options{Outbox: t.TempDir(), ReceiveOnly: true})
	if err != nil {
		t.Fatal(err)
	}
	defer clinic.Close()
	defer g.Close() // first, while there is someone to settle with

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	args := command(server.URL+"/whip", cluster.Token("c1", "tech"))
	tool, log := exec.CommandContext(ctx, args[0], args[1:]...), new(strings.Builder)
	tool.Stdout, tool.Stderr = log, log
	if err := tool.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() {
		cancel()
		if tool.Wait(); t.Failed() {
			t.Logf("the tool wrote:\n%s", log)
		}
	}()
	plays := func(when string, since time.Time) {
		var first [2]time.Duration
		for played := [2]int{}; min(played[0], played[1]) < 60; {
			f, err := clinic.Read(ctx)
			if err != nil || time.Since(since) > limit {
				t.Fatalf("%s, only %v frames of sound and picture played in %v (%v)", when, played, limit, err)
			}
			if f.Assumed != harborline.Unbounded {
				t.Fatalf("a tool's frame claims to be at most %v and %v old", f.Age, f.Assumed)
			}
			if f.DecodeOnly || f.At.Before(since) {
				continue
			}
			if played[f.Kind]++; played[f.Kind] == 1 {
				first[f.Kind] = f.At.Sub(since).Round(time.Millisecond)
			}
		}
		t.Logf("%s, sound played in %v and the picture in %v, and 60 of each in %v", when, first[harborline.Audio], first[harborline.Video], time.Since(since).Round(time.Millisecond))
	}
	select {
	case at := <-offered:
		plays("after the offer", at)
	case <-ctx.Done():
		t.Fatal("the tool made no offer")
	}
	for _, outage := range []time.Duration{700 * time.Millisecond, 4 * time.Second} {
		cut.Store(true)
		dark, over := context.WithTimeout(ctx, outage)
		for err := error(nil); err == nil; {
			_, err = clinic.Read(dark)
		}
		over()
		cut.Store(false)
		plays("after an outage of "+outage.String(), time.Now())
	}
}
