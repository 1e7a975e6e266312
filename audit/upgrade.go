//go:build linux

package main

import (
	"context"
	"os/exec"
	"path/filepath"
	"time"
)

// ran records how a command ends, for the checker to hold against what the label says of the cluster.
func (r *Rig) ran(label, program string, args ...string) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, append(args, "--url", r.URL())...)
	said, _ := cmd.CombinedOutput()
	r.log.put("ran", label, cmd.ProcessState.ExitCode(), word(string(said)))
}

func (r *Rig) status(label string) { r.ran(label, r.Binary, "status", "--keys", r.Keys) }

// upgrade has the last release store, seal and remove. It is then upgraded as CHANGELOG.md says, while reports keep coming,
// but each coordinator is killed and not stopped, and is killed again as it first opens its disk.
func upgrade(r *Rig) {
	newer, older := r.Binary, r.Binary+"-older"
	r.Binary, r.Sealing = older, true
	r.Start(4, 50)
	r.Binary = newer
	r.Work(50)
	out := &Party{Device: r.device("clean"), Call: "visit", Who: "out"}
	out.Device.Token = must(r.signer.JoinToken(out.Call, out.Who, time.Hour))
	sleep(12)
	r.Remove(out.Call, out.Who)
	draw := r.Rand()
	for _, n := range r.Coordinators {
		n.args[0] = newer
		r.HitFor(0, "kill", n)
		sleep(0.3 * draw.Float64())
		r.HitFor(0, "kill", n)
		r.awaitStore(n)
		comeBack(out).Wait()
	}
	r.status("older-relay")
	for _, n := range r.Relays {
		n.args[0] = newer
		r.HitFor(0, "term", n)
		r.AwaitReady(n, 7590)
	}
	all := r.thin(out.Call, "a", "b")
	r.ran("older-party", older, "call", must(r.signer.JoinToken(out.Call, "old", time.Hour)), "--duration", "30s", "--outbox", filepath.Join(r.Dir, "outboxes", "old"))
	r.status("sound")
	leader, _, _ := r.Leader()
	r.HitFor(0, "wipe", leader)
	r.awaitStore(leader)
	comeBack(out, leader).Wait()
	hangUp(all...)
}
