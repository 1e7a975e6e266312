package harborline_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// behindADish is a party whose packets take 220 ms each way, and that does not know the time.
func behindADish() caller {
	hop := func(d wire.Datagram, pass func(wire.Datagram)) {
		d.Data = slices.Clone(d.Data)
		time.AfterFunc(220*time.Millisecond, func() { pass(d) })
	}
	return caller{name: "clinic", options: harborline.Options{IgnoreSystemTime: true}, rig: driver.Rig{Outbound: hop, Inbound: hop}}
}

func sayWhatToSetOnAnUndeclaredLongLink(t *testing.T, cluster localtest.Cluster) {
	call := behindADish().join(t, cluster)
	defer time.AfterFunc(patience, call.Close).Stop()
	for _, e := range call.Events() {
		if e, ok := e.(harborline.Unproven); ok && strings.Contains(e.Advice, "long_link") {
			return
		}
	}
	t.Error("it was never told")
}

func playOverALinkThatTheTokenDeclaresLong(t *testing.T, cluster localtest.Cluster) {
	dish := behindADish()
	var err error
	if dish.token, err = cluster.Keys.Sign(backend.Claims{Call: callName(t), LongLink: true, LongDelayMs: 220}, dish.name, time.Now(), time.Hour); err != nil {
		t.Fatal(err)
	}
	a, b := tech.join(t, cluster), dish.join(t, cluster)
	watch(t, a).video(10)
	watch(t, b).video(10)
	for _, r := range hangUp(t, a, b) {
		if !r.SymmetryAssumed {
			t.Errorf("%s's report does not say what the deadline rested on", r.Party)
		}
	}
}
