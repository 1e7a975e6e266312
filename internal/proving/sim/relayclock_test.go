package sim

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// The clinic's device knows the time, as any Linux machine with chronyd does. The technician's takes it from the
// relays. Each sleeps for a second, so that frames of every age wait in its socket.
const farApart = `
name: wrong-relays
duration: 16s
seed: 1
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}, {id: c, region: us, capacity: 10}, {id: d, region: us, capacity: 10}]
parties:
  - {id: clinic, region: eu, networks: [{name: dsl, up: {kbps: 500, delay: 10ms}, down: {kbps: 5000, delay: 10ms}}]}
  - {id: tech, region: us, clock: {offset: 3s}, networks: [{name: lte, up: {kbps: 500, delay: 30ms}, down: {kbps: 2000, delay: 30ms}}]}
core:
  - {between: [clinic, tech], blocked: true}
  - {between: [clinic, c], link: {delay: 90ms}}
  - {between: [clinic, d], link: {delay: 90ms}}
  - {between: [tech, a], link: {delay: 90ms}}
  - {between: [tech, b], link: {delay: 90ms}}
events: [{at: 11s, do: pause, target: tech}, {at: 12s, do: resume, target: tech}, {at: 14s, do: pause, target: clinic}, {at: 15s, do: resume, target: clinic}]
`

func TestNothingPlaysLateWhateverTheRelaysClocksSay(t *testing.T) {
	for name, spoil := range map[string]func(w *World, c, d *relayNode){
		"all are right": func(*World, *relayNode, *relayNode) {},
		"one is ahead":  func(_ *World, c, _ *relayNode) { c.restartOff(100 * ms) },
		"a region is ahead": func(_ *World, c, d *relayNode) {
			c.restartOff(100 * ms)
			d.restartOff(100 * ms)
		},
		"a region is behind": func(_ *World, c, d *relayNode) {
			c.restartOff(-100 * ms)
			d.restartOff(-100 * ms)
		},
		"one is put right before another goes wrong": func(w *World, c, d *relayNode) {
			c.restartOff(150 * ms)
			w.At(2*time.Second, func() { c.restartOff(0) })
			w.At(4*time.Second, func() { d.restartOff(150 * ms) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse("inline.yaml", []byte(farApart))
			if err != nil {
				t.Fatal(err)
			}
			w, err := New(s, Options{})
			if err != nil {
				t.Fatal(err)
			}
			spoil(w, w.relays[2], w.relays[3])
			verdict, err := check.RunBy(check.Strict, s, w.Finish())
			if err != nil {
				t.Fatal(err)
			}
			var late []string
			for _, broken := range verdict.Broken {
				if broken.Name == "deadline" {
					late = append(late, broken.What)
				}
			}
			if len(late) > 0 {
				t.Errorf("%d frames were late, the first: %s", len(late), late[0])
			}
		})
	}
}

// restartOff starts the relay again on a machine whose date is so far off.
func (r *relayNode) restartOff(by time.Duration) {
	r.kill()
	r.clock.offset = by
	r.start(scenario.Restart)
}
