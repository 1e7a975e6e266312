package server

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestARelayWhoseDateWasSteppedStartsAgainWithTheRightTime(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	r := &rig{TB: t, world: loopback, keysDir: t.TempDir()}
	r.must(auth.Generate(r.keysDir))
	var err error
	r.keys, err = auth.Load(r.keysDir, auth.Relay)
	r.must(err)
	run := func(s *Server) (stop func()) {
		s.date = &date{system: func() (time.Duration, bool) { return time.Millisecond, true }}
		s.vouch()
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan struct{})
		go func() { s.Run(ctx); close(done) }()
		return func() { cancel(); <-done }
	}
	first, err := Listen(testConfig(r.keys, Portable, netip.AddrPortFrom(r.v4, 0)))
	r.must(err)
	first.clock.epoch -= time.Second
	stop := run(first)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	stepped := first.AwaitStep(ctx)
	if stop(); !stepped || !first.relay.Entry().Untimed {
		t.Fatal("the step went unnoticed")
	}
	if e := first.entry(); e.Draining || e.Reserve < e.Capacity {
		t.Errorf("it must take no call, and be missed if it stays away, but tells the coordinators %+v", e.Load)
	}
	second, err := first.Again()
	r.must(err)
	defer run(second)()
	r.eventually("it to vouch for its clock", func() bool { return !second.relay.Entry().Untimed })
	r.addr = first.Addr()
	r.seated(1, 0).reach(wire.Media, 100, r.seated(1, 1))
}

func TestARelayFollowsOnlyAStepToADateThatIsSurelyBetter(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		promised, stated, off time.Duration
		want                  bool
	}{{0, 5 * ms, 200 * ms, true}, {0, ms, 5 * ms, false}, {0, 900 * ms, 200 * ms, false}, {ms, ms, 200 * ms, false}} {
		if got := (&date{promised: c.promised}).outdoes(c.stated, c.off); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
