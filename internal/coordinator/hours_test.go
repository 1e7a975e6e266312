package coordinator

import (
	"context"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay"
	relayserver "github.com/harborline/harborline/internal/relay/server"
	"github.com/harborline/harborline/internal/sys/ports"
)

func TestOnlyTheHoursThatACoordinatorRanCountAgainstAnIdentity(t *testing.T) {
	var h hours
	now := time.Unix(1e9, 0)
	run := func(d time.Duration) {
		for end := now.Add(d); now.Before(end); now = now.Add(61 * time.Second) {
			h.note(now)
		}
	}
	if run(time.Minute); h.excuses(now.Add(-time.Hour)) {
		t.Error("a new disk excuses an identity from before its time")
	}
	if run(72 * time.Hour); h.excuses(now) {
		t.Error("one that expired as it ran is excused")
	}
	lapsed, last := now, now.Add(auth.IdentityLife)
	now = now.Add(90 * 24 * time.Hour)
	if run(12 * time.Hour); !h.excuses(last) || h.excuses(lapsed) {
		t.Errorf("after an outage: %v for the last identity, and %v for one that had expired", h.excuses(last), h.excuses(lapsed))
	}
	if run(12 * time.Hour); h.excuses(last) {
		t.Error("it is still excused a day later")
	}
}

func TestARelayReturnsWithItsClusterAfterDays(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	addrs, err := ports.Free(1)
	must(t, err)
	then, grant := time.Now().Add(-72*time.Hour), auth.Grant{ID: "a", Addr: netip.MustParseAddrPort(addrs[0]), Capacity: 10}
	identity, err := s.keys.Enrol(grant, then)
	must(t, err)
	wasDown := func(id int) {
		s.stop(id)
		must(t, os.WriteFile(filepath.Join(s.configs[id].Store.Dir, hoursFile), new(hours).note(then), 0o600))
		s.startAll()
	}
	plead := func(old *auth.Keys) error {
		_, err := old.Renew(func(key []byte) (auth.Credentials, error) { return client.Plead(t.Context(), s.addr, old, key) })
		return err
	}
	s.startAll()
	if wasDown(0); !client.Final(plead(identity)) {
		t.Fatal("one coordinator's absence excuses the relay")
	}
	wasDown(1)
	server, err := relayserver.Listen(relayserver.Config{
		Relay: relay.Config{ID: "a", Capacity: 10}, Keys: identity, Listen: grant.Addr, Coordinators: s.addrs, Path: relayserver.Plain, Log: slog.New(slog.DiscardHandler),
	})
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { server.Run(ctx) })
	s.within(time.Minute, "the relay is not listed", func() bool {
		status, _ := s.Status(t.Context(), s.addrs[2])
		return status.Relays == 1
	})
}

func TestAnHourInWhichMostCoordinatorsWereDownDoesNotCount(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	noted := func() bool {
		_, err := os.Stat(filepath.Join(s.configs[0].Store.Dir, hoursFile))
		return err == nil
	}
	s.start(0)
	s.awaitAnswer(0)
	if time.Sleep(hoursEvery + time.Second); noted() {
		t.Error("one of three counts its hour")
	}
	s.start(1)
	s.within(time.Minute, "two of three do not count theirs", noted)
}

// The relay could have renewed at the cell that ran, so it may be a stolen copy.
func TestOneCellsAbsenceExcusesNoRelay(t *testing.T) {
	first, eu := twoCells(t)
	then := time.Now().Add(-72 * time.Hour)
	identity, err := first.keys.Enrol(auth.Grant{ID: "a", Addr: netip.MustParseAddrPort("127.0.0.1:9"), Capacity: 10}, then)
	must(t, err)
	for _, down := range []*site{eu, first} {
		down.stopAll()
		must(t, os.WriteFile(filepath.Join(down.configs[0].Store.Dir, hoursFile), new(hours).note(then), 0o600))
		unite(first, eu)
		_, err := identity.Renew(func(key []byte) (auth.Credentials, error) { return client.Plead(t.Context(), eu.addr, identity, key) })
		if both := down == first; both && err != nil || !both && !client.Final(err) {
			t.Errorf("once cell %s has been down, a plea gets %v", down.name(), err)
		}
	}
}
