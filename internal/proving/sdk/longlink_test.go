package sdk_test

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
	"github.com/harborline/harborline/internal/proving/need"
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

func TestJoinRefusesALongLinkWithNoDelay(t *testing.T) {
	for _, delay := range []time.Duration{0, -1} {
		o := harborline.Options{LongLinks: []string{"sat0"}, LongDelay: delay, Outbox: t.TempDir()}
		if call, err := harborline.Join(t.Context(), "127.0.0.1:1", localtest.ForeignToken(t), o); err == nil {
			call.Close()
			t.Errorf("it joined with a delay of %v", delay)
		} else if !strings.Contains(err.Error(), "LongDelay") {
			t.Errorf("the error does not say what to set: %v", err)
		}
	}
}

// The token says that the device has a dish, and the application which interface that is. The call goes by another, which is as slow.
func TestATokenDoesNotDeclareMoreLinksLongThanTheOptionsName(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster, jammed := localtest.Start(t, "a"), behindADish()
	jammed.options.LongLinks = []string{"sat0"}
	var err error
	if jammed.token, err = cluster.Keys.Sign(backend.Claims{Call: callName(t), LongLink: true, LongDelayMs: 220}, jammed.name, time.Now(), time.Hour); err != nil {
		t.Fatal(err)
	}
	call := jammed.join(t, cluster)
	defer time.AfterFunc(patience, call.Close).Stop()
	for _, e := range call.Events() {
		if _, ok := e.(harborline.Unproven); ok {
			return
		}
	}
	t.Error("the slow link was taken for the dish")
}
