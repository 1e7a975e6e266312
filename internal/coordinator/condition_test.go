package coordinator

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/ops/overview"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestACoordinatorWhoseRosterIsCorruptIsNeverReady(t *testing.T) {
	need.Time(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.stop(0)
	must(t, os.WriteFile(filepath.Join(s.configs[0].Store.Dir, cell.Folder, "snapshot"), []byte("rubbish"), 0o600))
	s.start(0)
	s.within(time.Minute, "its disk has not failed", func() bool {
		status, _ := s.Status(t.Context(), s.addr)
		return strings.Contains(status.Why, "disk has failed")
	})
	for end := time.Now().Add(17 * time.Second); time.Now().Before(end); time.Sleep(500 * time.Millisecond) { // it once gave up on its roster after 15 s
		if status, _ := s.ask("GET /readyz", "", ""); status != 503 {
			t.Fatalf("/readyz gives %d", status)
		}
	}
}

func TestOneAddressIsEnoughToLearnThatOtherCoordinatorsAreDown(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	trial := func(placed bool) func() bool {
		return func() bool {
			w, err := s.Hello(t.Context(), s.addr, s.token("doctor", 0), meet.Hello{Trial: true})
			return err == nil && (w.NoPlace == "") == placed
		}
	}
	s.startAll()
	s.within(time.Minute, "a trial is told that there is no place", trial(true))
	s.stop(2)
	s.within(time.Minute, "the status does not name it", func() bool {
		fleet := overview.Survey(t.Context(), s.Client, s.addrs[:1], s.operator)
		return slices.Contains(fleet.Troubles, "coordinator "+s.addrs[2]+" is unreachable") && slices.Equal(fleet.Addrs(), s.addrs)
	})
	s.stop(1)
	s.within(time.Minute, "a trial is not told that there is no place", trial(false))
}

func TestARelayThatDoesNotAnswerAndKeysThatLetNobodyJoinAreTroubles(t *testing.T) {
	need.Time(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	deaf, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer deaf.Close()
	e := table.Entry{ID: "a", Region: "eu", Addr: deaf.LocalAddr().(*net.UDPAddr).AddrPort(), Load: table.Load{Capacity: 10, Health: 1}}
	identity, err := s.keys.Enrol(auth.Grant{ID: e.ID, Region: e.Region, Addr: e.Addr, Capacity: 10}, time.Now())
	must(t, err)
	relay := client.ForNode(identity, nil)
	defer relay.Close()
	must(t, os.WriteFile(filepath.Join(s.firstKeys(), "coordinator", "backends.pem"), nil, 0o600))
	s.within(time.Minute, "it does not have both troubles", func() bool {
		time.Sleep(100 * time.Millisecond) // a relay may ask only so often
		relay.Publish(t.Context(), s.addr, client.Publication{Entry: e, Knock: true})
		all := strings.Join(overview.Survey(t.Context(), s.Client, s.addrs, s.operator).Troubles, " ")
		return strings.Contains(all, "does not answer by UDP") && strings.Contains(all, "has no seat") && strings.Contains(all, "no call can start")
	})
	if status, body := s.ask("GET /readyz", "", ""); status != 503 || !strings.Contains(body, "no call can start") {
		t.Errorf("/readyz gives %d %s", status, body)
	}
	if told, err := relay.Publish(t.Context(), s.addr, client.Publication{Entry: e, Knock: true}); err != nil || told.Relays[0].Shun < 0.9 {
		t.Errorf("calls are still sent to it: %+v, %v", told.Relays, err)
	}
}

func TestAWrongClockIsATroubleAndEndsReadinessOnceNobodyOutvotesIt(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.configs[1].Store.Skew = 3 * time.Hour
	s.startAll()
	s.within(time.Minute, "the wrong clock is no trouble", func() bool {
		status, _ := s.Status(t.Context(), s.addr)
		return status.Ready && strings.Contains(strings.Join(status.Troubles, ""), "clocks differ")
	})
	s.stopAll()
	s.start(0)
	s.start(1)
	s.within(time.Minute, "/readyz does not tell of the clocks", func() bool {
		status, _ := s.Status(t.Context(), s.addr)
		return !status.Ready && strings.Contains(status.Why, "none outvotes")
	})
}
