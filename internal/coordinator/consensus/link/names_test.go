package link

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// The first run reaches the peer as localhost, which needs no name server. Its file is then given a name that does.
func TestAPeerIsReachedAfterARestartThoughTheNameServerIsSilent(t *testing.T) {
	need.TimeOrCI(t)
	peer, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	_, port, _ := net.SplitHostPort(peer.Addr().String())
	path := filepath.Join(t.TempDir(), "peers.json")
	reaches := func(host string) bool {
		d := NewDialer(path)
		d.Resolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}}
		conn, err := d.DialContext(t.Context(), "tcp4", net.JoinHostPort(host, port))
		return err == nil && conn.Close() == nil
	}
	if !reaches("localhost") || reaches("c1.test") {
		t.Fatal("the first run reaches the wrong names")
	}
	text, _ := os.ReadFile(path)
	os.WriteFile(path, []byte(strings.ReplaceAll(string(text), "localhost", "c1.test")), 0o600)
	if !reaches("c1.test") {
		t.Errorf("it is not reached, given %s", text)
	}
}

func TestAFarPeerIsReachedThoughAStrangerHasItsLastAddress(t *testing.T) {
	need.TimeOrCI(t)
	var addrs []string
	for range 2 {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		addrs = append(addrs, l.Addr().String())
	}
	peer, name := addrs[0], strings.Replace(addrs[0], "127.0.0.1", "localhost", 1)
	d := NewDialer("\x00/peers.json") // which cannot be written
	d.reached[name] = addrs[1]
	d.Control = func(_, to string, _ syscall.RawConn) error {
		if to == peer {
			time.Sleep(2 * headStart)
		}
		return nil
	}
	for range 20 {
		if conn, err := d.DialContext(t.Context(), "tcp4", name); err == nil && conn.Close() == nil && conn.RemoteAddr().String() == peer {
			return
		}
	}
	t.Error("only the stranger is reached")
}
