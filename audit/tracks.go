//go:build linux

package main

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/harborline"
)

// The record numbers streams as check.py's KINDS does: the microphone, the camera, and then these. Odd ones are pictures.
const chest, screen, room, wound = 2, 3, 4, 5

var published = []harborline.TrackInfo{
	chest: {Name: "chest", Content: harborline.Music}, screen: {Name: "screen", Content: harborline.Detail},
	room: {Name: "room", Content: harborline.Speech}, wound: {Name: "wound", Content: harborline.Motion},
}

func streamOf(kind harborline.Kind, track string) int {
	if track == "" {
		return int(kind)
	}
	return slices.IndexFunc(published, func(t harborline.TrackInfo) bool { return t.Name == track })
}

// A source is a call's own camera and microphone, or a track.
type source interface {
	Orders() []harborline.Order
	WriteAudio(time.Time, []byte) error
	WriteVideo(time.Time, ...harborline.Encoding) error
}

// capture records and writes frame n of a stream, which the source counts from base. A screen is nearly still, but for a new slide every 3 s.
func (a App) capture(r record, to source, stream, base, n int, t time.Time) (err error) {
	defer func() {
		if err != nil {
			r.put("unwritten", stream, n, word(err))
		}
	}()
	if stream%2 == 0 {
		b := a.frame(80)
		r.at(micros(t), "cap", stream, n, 0, -1, crc32.ChecksumIEEE(b))
		return to.WriteAudio(t, b)
	}
	var layers []harborline.Encoding
	line := []any{"cap", stream, n}
	for _, o := range to.Orders() {
		size, ref := min(o.Kbps, a.Kbps)*1000/8/30*(0.85+0.3*rand.Float64()), base+int(o.Ref)
		if o.Key {
			size, ref = 4*size, -1
		}
		if stream == screen {
			size = 100 + 20_000*float64(bit(o.Key || n%90 == 0))
		}
		b := a.frame(int(size))
		layers, line = append(layers, harborline.Encoding{Layer: o.Layer, Key: o.Key, Ref: o.Ref, Data: b}), append(line, o.Layer, ref, crc32.ChecksumIEEE(b))
	}
	r.at(micros(t), line...)
	return to.WriteVideo(t, layers...)
}

// publisher returns the tick of a track. It closes the track about every 20 s, for one tick or for seconds.
func (a App) publisher(r record, call *harborline.Call, stream int) func(int, time.Time) error {
	var (
		track   *harborline.Track
		change  time.Time
		base, n int
	)
	draw := rand.New(rand.NewPCG(uint64(a.Run), uint64(stream)))
	return func(_ int, t time.Time) (err error) {
		switch {
		case t.Before(change):
		case track != nil:
			r.put("publish", stream, 0)
			track.Close()
			track, change = nil, t.Add(pick(draw, 0, time.Second, 4*time.Second))
		default:
			r.put("publish", stream, 1)
			track, err = call.Publish(published[stream].Name, harborline.TrackOptions{Content: published[stream].Content})
			base, change = n, t.Add(time.Duration(10+draw.IntN(20))*time.Second)
		}
		if track == nil {
			return err
		}
		n++
		return a.capture(r, track, stream, base, n-1, t)
	}
}

// chooser returns a tick that wants every track of the others but the room's, and now and then stops wanting one for a while.
func (a App) chooser(r record, call *harborline.Call) func(int, time.Time) error {
	draw := rand.New(rand.NewPCG(uint64(a.Run), 0))
	shunned, until := room, 0
	return func(n int, _ time.Time) error {
		if n%35 == 34 {
			shunned, until = pick(draw, chest, screen, wound), n+pick(draw, 1, 5, 20)
		}
		for _, m := range call.Roster() {
			for _, t := range m.Tracks() {
				stream := slices.Index(published, t)
				on, began := stream != shunned || n >= until, now()
				if stream != room && call.Want(m.Party, t.Name, harborline.Want{On: on}) == nil {
					r.at(began, "want", m.Party, stream, bit(on))
				}
			}
		}
		return nil
	}
}

// tracks has parties publish, close, want and shun tracks, while relays and coordinators fail, links go dark or thin, and both ends sleep, crash and return.
func tracks(r *Rig) {
	r.Sealing = true
	r.Start(4, 50)
	r.Work(5)
	var calls [][]*Party
	for i, kinds := range [][]string{of("clean", "clean"), of("lossy", "clean", "tcp"), of("clean", "lossy"), of("direct", "direct")} {
		devices := r.devices(kinds...)
		devices[0].Publishes, devices[0].Kbps = true, 300
		for _, d := range devices[1:] {
			d.Wants, d.Kbps = true, 200
		}
		calls = append(calls, dial(fmt.Sprint("call", i), devices))
	}
	sleep(8)
	r.harmRelays(1)
	steady, group, restarting, sleeping := calls[0], calls[1], calls[2], calls[3]
	thin := Weather{Kbps: 400, Loss: 5, DelayMs: 30, QueueKB: 30}
	for i := range 2 {
		leader, _, _ := r.Leader()
		mendLeader, mendThin := r.Hit("kill", leader), group[i].Spoil(thin, thin)
		old := restarting[i]
		old.Kill()
		restarting[i] = old.Device.Dial(old.Call, old.Who)
		mendDark := steady[i].Spoil(dark, dark)
		r.HitFor(4, "pause", sleeping[i].Node)
		mendDark()
		mendLeader()
		sleep(4)
		mendThin()
		sleep(10)
	}
	group[1].Hangup()
	sleep(4)
	defer r.Hit("kill", r.Busiest())()
	hangUp(slices.Concat(calls...)...)
	sleep(3)
}

// limits caps one party of each call, and counts the bytes on its link while relays fail.
func limits(r *Rig) {
	r.Start(4, 50)
	var all, capped []*Party
	for i, kinds := range [][]string{of("clean", "clean"), of("lossy", "lossy"), of("clean", "lossy", "clean"), of("direct", "direct", "direct"), of("tcp", "clean"), of("tcp-lossy", "clean")} {
		devices, kbps := r.devices(kinds...), []int{300, 500, 600, 1000, 300, 500}[i]
		devices[0].Limits = harborline.Limits{SendKbps: kbps, ReceiveKbps: kbps}
		for _, d := range devices[:2] {
			d.Publishes, d.Wants = i == 1, true
		}
		parties := dial(fmt.Sprint("call", i), devices)
		all, capped = append(all, parties...), append(capped, parties[0])
	}
	go func() {
		for range time.Tick(time.Second) {
			for _, p := range capped {
				r.log.put("bytes", p.Name, p.Device.Limits.SendKbps, p.queues[0].bytes.Load(), p.queues[1].bytes.Load())
			}
		}
	}()
	sleep(15)
	r.harmRelays(1)
	hangUp(all...)
}
