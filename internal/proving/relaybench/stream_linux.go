package relaybench

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/coder/websocket"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay/envelope"
)

// A stream is the one connection of a party that has no UDP. It is a real socket at the far end's own address.
type stream struct {
	webSocket bool
	conn      net.Conn // once it has been dialled
}

// send leaves a packet that cannot be sent to show as lost.
func (s *stream) send(packet []byte) {
	if s.conn != nil {
		s.conn.Write(wire.Framed(packet))
	}
}

// streams reads them all. Their packets are timed as they are read, which is later than the kernel would.
type streams struct {
	network *network
	conns   []net.Conn
	readers sync.WaitGroup
	mu      sync.Mutex
	sink    *sink
}

// openStreams chooses the parties, and gives the relay a certificate for their WebSockets.
func (r *rig) openStreams() error {
	if r.TCP == 0 {
		return nil
	}
	r.streams = &streams{network: r.network, sink: newSink(r.crowd, r.dialect)}
	for _, p := range r.crowd.parties {
		if r.crowd.rand.IntN(100) < r.TCP {
			p.stream = &stream{webSocket: r.crowd.rand.IntN(100) < r.Browsers}
		}
	}
	// With no loss, Reno is as most machines' CUBIC. BBR, the default of some, paces packets, and that would pass for the relay's delay.
	reno := func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte("reno"), 0) }
	if err := errors.Join(r.network.relay.Do(reno), r.network.parties.Do(reno)); err != nil {
		return err
	}
	identity, err := envelope.Identity([]byte("public"))
	if err != nil {
		return err
	}
	key, err := x509.MarshalPKCS8PrivateKey(identity.PrivateKey)
	if err != nil {
		return err
	}
	both := filepath.Join(r.dir, "public.pem")
	r.Args = slices.Concat(r.Args, []string{"--address-share", "1", "--web-host", "relay", "--web-cert", both, "--web-key", both})
	return os.WriteFile(both, slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: identity.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})), 0o600)
}

// dial connects a party that is not yet, if the relay is up.
func (all *streams) dial(ctx context.Context, p *party) {
	if p.stream.conn != nil {
		return
	}
	conn, err := all.connect(ctx, p.stream.webSocket)
	if err != nil {
		return
	}
	p.stream.conn = conn
	all.readers.Go(func() {
		in := wire.NewStream(conn)
		for packet, err := in.Next(); err == nil; packet, err = in.Next() {
			now := wallClock()
			all.mu.Lock()
			all.sink.takePacket(now, p, packet)
			all.mu.Unlock()
		}
	})
}

func (all *streams) connect(ctx context.Context, webSocket bool) (net.Conn, error) {
	addr := all.network.addr
	if webSocket {
		addr = webAddr(addr)
	}
	tcp, err := all.network.parties.Dial(ctx, "tcp", addr.String())
	if err != nil {
		return nil, err
	}
	all.conns = append(all.conns, tcp)
	conn := tls.Client(tcp, &tls.Config{InsecureSkipVerify: true}) // the relay is our own, on a wire of our own
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil || !webSocket {
		return conn, err
	}
	dialled := &http.Transport{DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
	socket, _, err := websocket.Dial(ctx, "wss://"+addr.String(), &websocket.DialOptions{HTTPClient: &http.Client{Transport: dialled}})
	if err != nil {
		return nil, err
	}
	return websocket.NetConn(context.Background(), socket, websocket.MessageBinary), nil
}

// end closes them, and returns what they were given.
func (all *streams) end() *sink {
	for _, conn := range all.conns {
		conn.Close()
	}
	all.readers.Wait()
	return all.sink
}
