package coordinator

import (
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/sys/ports"
)

func TestABusyRelayIsInTroubleUntilEachOfItsWaysAnswers(t *testing.T) {
	need.Time(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	addrs, err := ports.Free(2)
	must(t, err)
	e := table.Entry{ID: "a", Region: "eu", Addr: netip.MustParseAddrPort(addrs[0]), Load: table.Load{Capacity: 10, Calls: 1, Health: 1}}
	e.Web = &table.Web{Port: netip.MustParseAddrPort(addrs[1]).Port(), Fingerprint: strings.Repeat("00:", 31) + "00", Seats: 10}
	ways := []string{"by TCP", "for browsers"}
	if six, err := net.ListenPacket("udp6", "[::1]:0"); err == nil {
		six.Close()
		e.Addr6, ways = netip.IPv6Loopback(), append(ways, "by IPv6")
	}
	identity, err := s.keys.Enrol(auth.Grant{ID: e.ID, Region: e.Region, Addr: e.Addr, Addr6: e.Addr6, Capacity: 10}, time.Now())
	must(t, err)
	relay := client.ForNode(identity, nil)
	defer relay.Close()
	awaitTrouble := func(way string, wanted bool) {
		s.within(time.Minute, "the status is wrong of the way "+way, func() bool {
			time.Sleep(100 * time.Millisecond) // a relay may ask only so often
			_, err := relay.Publish(t.Context(), s.addr, client.Publication{Entry: e, Knock: true})
			status, _ := s.Status(t.Context(), s.addr)
			return err == nil && strings.Contains(strings.Join(status.Troubles, " "), way) == wanted
		})
	}
	for _, way := range ways {
		awaitTrouble(way, true)
	}
	for i, addr := range addrs {
		l, err := net.Listen("tcp", addr)
		must(t, err)
		defer l.Close()
		awaitTrouble(ways[i], false)
	}
}

func TestEveryRefusalOfAFirewallCountsAndNoWantOfOurOwn(t *testing.T) {
	for err, want := range map[error]bool{
		os.ErrDeadlineExceeded:                               true,
		os.NewSyscallError("connect", syscall.ECONNREFUSED):  true,
		os.NewSyscallError("connect", syscall.EHOSTUNREACH):  true,
		os.NewSyscallError("connect", syscall.ENETUNREACH):   true,
		os.NewSyscallError("connect", syscall.EACCES):        true,
		os.NewSyscallError("connect", syscall.EADDRNOTAVAIL): false,
		os.NewSyscallError("socket", syscall.EMFILE):         false,
	} {
		if shutOut(&net.OpError{Op: "dial", Err: err}) != want {
			t.Errorf("%v counts is %v", err, !want)
		}
	}
}
