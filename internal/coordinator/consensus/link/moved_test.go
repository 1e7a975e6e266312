package link

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"testing"
)

func TestAConnectionIsClosedOnlyOnceItsNameHasMoved(t *testing.T) {
	peer, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer peer.Close()
	_, port, _ := net.SplitHostPort(peer.Addr().String())
	d := NewDialer(filepath.Join(t.TempDir(), "peers.json"))
	d.Resolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no name server") }}
	for name, kept := range map[string]bool{"localhost:" + port: true, "c1.test:" + port: true, "localhost:0": false} {
		d.keep(name, peer.Addr().String()) // where it was when it was dialled
		conn, err := d.DialContext(t.Context(), "tcp4", name)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		d.check(destination{name, peer.Addr().String()})
		if _, err := conn.Write([]byte{0}); (err == nil) != kept {
			t.Errorf("a write to %s gives %v", name, err)
		}
	}
}
