//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// newDisk mounts an ext4 of its own on a folder.
func (r *Rig) newDisk(folder string) {
	check(os.MkdirAll(folder, 0o700))
	run("mkfs.ext4", "-qF", r.image(folder), "1G")
	r.mount(folder)
}

func (r *Rig) image(folder string) string {
	return filepath.Join(r.Dir, "disks", filepath.Base(folder)+".img")
}

// mount has the file system save as little unasked as it can.
func (r *Rig) mount(folder string) {
	run("mount", "-o", "loop,commit=600,noauto_da_alloc", r.image(folder), folder)
}

// unplug stops a disk from newDisk as a power cut would, and returns what mounts it again. What was not synced is then gone.
func (r *Rig) unplug(folder string) (plug func()) {
	const shutDown, flushNothing = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH
	witness := filepath.Join(folder, "unsynced")
	check(os.WriteFile(witness, []byte("lost"), 0o600))
	f := must(os.Open(folder))
	defer f.Close()
	check(unix.IoctlSetPointerInt(int(f.Fd()), shutDown, flushNothing))
	return func() {
		run("umount", folder)
		r.mount(folder)
		if kept, _ := os.ReadFile(witness); string(kept) == "lost" {
			panic("a power cut lost nothing")
		}
	}
}

// CutPower kills coordinators, and takes from their disks what they had not synced.
func (r *Rig) CutPower(seconds float64, nodes ...*Node) {
	defer r.Hit("kill", nodes...)()
	for _, n := range nodes {
		defer r.unplug(filepath.Dir(n.disk))()
	}
	for _, n := range nodes {
		<-n.done
	}
	sleep(seconds)
}

// power cuts the power of one, two and all coordinators while they store and seal, and just after a removal.
// Then it cuts that of parties whose reports wait in their outboxes.
func power(r *Rig) {
	r.RealDisks, r.Sealing = true, true
	r.Start(4, 50)
	outboxes := filepath.Join(r.Dir, "outboxes")
	r.newDisk(outboxes)
	r.Work(100)
	waitForCalls := r.shortCalls(80)
	r.lines(1, 80, func(_, n int, draw *rand.Rand) {
		sleep(1 + 3*draw.Float64())
		switch a, b, _ := r.Leader(); n % 4 {
		case 0, 2:
			r.CutPower(draw.Float64(), r.Coordinators...)
		case 1:
			r.CutPower(draw.Float64(), []*Node{a, b}[:1+draw.IntN(2)]...)
		case 3:
			call := fmt.Sprint("visit", n)
			all := r.visit(call)
			sleep(3)
			r.Remove(call, all[2].Expect("removed").Who)
			r.CutPower(0, r.Coordinators...)
			comeBack(all[2], pick(draw, r.Coordinators...)).Wait()
			hangUp(all...)
			wait(all...)
		}
		r.awaitStore(r.Coordinators...)
	})
	waitForCalls()

	all := r.dialAll(of("clean", "clean"), of("clean", "lossy", "clean"))
	restart := r.Hit("kill", r.Coordinators...)
	for _, p := range all {
		p.Tell("hangup", 3*time.Second.Milliseconds())
	}
	wait(all...)
	r.unplug(outboxes)()
	restart()
	r.awaitStore(r.Coordinators...)
	sleep(10)
}
