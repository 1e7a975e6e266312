package isp

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/harborline/harborline/internal/proving/lab/plumb"
)

// A NameServer answers for addresses, by UDP.
type NameServer struct {
	// Find returns the addresses of a name, which ends in a dot. An unknown name has no IPv4 address.
	Find func(name string) (four, six netip.Addr)
	// DNS64 makes every IPv6 address one that leads through NAT64.
	DNS64 bool
	Delay time.Duration
}

// Start serves at one of the namespace's addresses.
func (s NameServer) Start(in *plumb.Space, at string) (stop func(), err error) {
	var conn net.PacketConn
	if err := in.Do(func() (err error) {
		conn, err = net.ListenPacket("udp", net.JoinHostPort(at, "53"))
		return err
	}); err != nil {
		return nil, err
	}
	go func() {
		for b := make([]byte, plumb.MTU); ; {
			size, from, err := conn.ReadFrom(b)
			if err != nil {
				return
			}
			if m := new(dnsmessage.Message); m.Unpack(b[:size]) == nil && len(m.Questions) == 1 {
				reply, _ := s.answer(m).Pack()
				time.AfterFunc(s.Delay, func() { conn.WriteTo(reply, from) })
			}
		}
	}()
	return func() { conn.Close() }, nil
}

func (s NameServer) answer(m *dnsmessage.Message) *dnsmessage.Message {
	q := m.Questions[0]
	m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
	four, six := s.Find(q.Name.String())
	if q.Name.String() == "ipv4only.arpa." { // RFC 7050
		four = netip.MustParseAddr("192.0.0.170")
	}
	if !four.IsValid() {
		m.RCode = dnsmessage.RCodeNameError
		return m
	}
	if s.DNS64 {
		six = netip.MustParseAddr(nat64Prefix + four.String())
	}
	header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}
	if q.Type == dnsmessage.TypeA {
		m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: four.As4()}}}
	} else if q.Type == dnsmessage.TypeAAAA && six.IsValid() {
		m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AAAAResource{AAAA: six.As16()}}}
	}
	return m
}

// Command runs a program with these name servers, which it lists in a file, and with none of this machine's proxies.
func Command(file string, nameServers []string, args ...string) *exec.Cmd {
	const script = `printf 'nameserver %s\n' $1 >"$0"; mount --bind "$0" /etc/resolv.conf; shift; exec "$@"`
	cmd := exec.Command("unshare", append([]string{"--mount", "sh", "-ec", script, file, strings.Join(nameServers, " ")}, args...)...)
	cmd.Env = []string{"PATH=" + os.Getenv("PATH")}
	return cmd
}
