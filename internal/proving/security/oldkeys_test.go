package security

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestACoordinatorThatMissedARotationTakesNoKeyFromTheRelays(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	stale, r1, ring := c.Coordinators[0], c.Relay("r1"), filepath.Join(c.KeysDir(), "coordinator", "keys.json")
	restart := func(nodes ...*local.Process) {
		for _, p := range nodes {
			if err := c.Restart(p); err != nil {
				t.Fatal(err)
			}
		}
	}
	old := must(os.ReadFile(ring))
	stale.Kill()
	must(auth.Stage(c.KeysDir()))
	must(auth.Promote(c.KeysDir()))
	restart(c.Coordinators[1], c.Coordinators[2], r1)
	eventually(t, "the relay to get the new key", func() bool { return len(relayKeys(c, "r1").Tickets) == 2 })

	// It comes back with the disk that it had. The others have read theirs already.
	if err := os.WriteFile(ring, old, 0o600); err != nil {
		t.Fatal(err)
	}
	restart(stale)
	eventually(t, "it to answer", func() bool { _, err := c.Client.Status(t.Context(), stale.Addr); return err == nil })
	// A relay asks the first coordinator when it starts, and then once in three minutes.
	before := relayKeys(c, "r1").ServerTLS().Certificates[0].Leaf
	restart(r1)
	eventually(t, "a renewal", func() bool { return !relayKeys(c, "r1").ServerTLS().Certificates[0].Leaf.Equal(before) })

	// This call has nothing to do with that coordinator, and has no direct path.
	rig := driver.Rig{Outbound: func(d wire.Datagram, pass func(wire.Datagram)) {
		if d.Addr.String() == r1.Addr {
			pass(d)
		}
	}}
	var calls []*harborline.Call
	for _, party := range []string{"tech", "clinic"} {
		url := c.Coordinators[1].Addr + "," + c.Coordinators[2].Addr
		call := must(harborline.Join(driver.WithRig(t.Context(), rig), url, c.Token("c1", party), harborline.Options{Outbox: t.TempDir()}))
		t.Cleanup(call.Close)
		go speak(call.WriteAudio, party)
		calls = append(calls, call)
	}
	listen(t, calls[0], "clinic", 10)
}
