package server

import (
	"net"
	"testing"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/srtp/v3"
	"github.com/pion/transport/v5/packetio"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay/envelope"
)

// A victim is an address whose packets the attacker can forge, but not read.
type victim struct {
	*rig
	socket *net.UDPConn
	forged int
}

func (r *rig) victim() *victim {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	r.must(err)
	r.Cleanup(func() { socket.Close() })
	socket.SetReadBuffer(1 << 20)
	return &victim{rig: r, socket: socket}
}

func (v *victim) forge(to net.Addr, datagram []byte) {
	n, err := v.socket.WriteTo(datagram, to)
	v.must(err)
	v.forged += n
	time.Sleep(retry)
}

// suffer has a party send media to a lane, and checks that the victim gets little of it.
func (v *victim) suffer(from *caller, to wire.Lane) {
	got := make(chan int)
	go func() {
		total := 0
		v.socket.SetReadDeadline(time.Now().Add(time.Second))
		for n, err := 0, error(nil); err == nil; total += n {
			n, err = v.socket.Read(make([]byte, 2048))
		}
		got <- total
	}()
	for range 300 {
		from.send(from.packet(wire.Media, 1100, to.Mask()))
		time.Sleep(time.Millisecond)
	}
	if total := <-got; total > 4*v.forged {
		v.Errorf("%d bytes were forged from an address that never answered, and the relay sent it %d", v.forged, total)
	}
}

func TestABrowserCannotTurnItsMediaOnAnAddressThatItHasNotProved(t *testing.T) {
	r := loopbackRig(t)
	sender, c := r.seated(1, 0), r.caller(1, wire.NewLane(1, 0), 1).inBrowser().join()
	b, v, web := c.conn.(*browser), r.victim(), net.UDPAddrFromAddrPort(r.webAddr())
	v.forge(web, check(b.name))
	v.forge(web, b.seal([]byte("anything")))
	v.suffer(sender, c.lane)
}

func TestABrowsersSessionGetsNoCookieForAnAddressThatItHasNotProved(t *testing.T) {
	r := loopbackRig(t)
	sender, c, v := r.seated(1, 0), r.caller(1, wire.NewLane(1, 0), 1), r.victim()
	// The session begins at the victim's address, and shakes hands at the attacker's own.
	const name = "a-name-that-the-attacker-chose"
	v.forge(net.UDPAddrFromAddrPort(r.webAddr()), check(name))
	c.inBrowserAs(name)
	cookie := await[wire.Pong](c, func() { c.request(wire.Ping{}) }).Cookie
	v.forge(net.UDPAddrFromAddrPort(r.addr), c.bearer.Request(nil, wire.Header{From: c.lane, Counter: 1000}, wire.Join{Cookie: cookie}))
	v.suffer(sender, c.lane)
}

// inBrowserAs is inBrowser, for a session that has been opened from elsewhere.
func (c *caller) inBrowserAs(name string) {
	b := &browser{name: name, dtls: packetio.NewBuffer()}
	c.must(b.move(c))
	b.socket.Load().Write([]byte{22, 0}) // anything like DTLS draws the handshake here
	for range 4 {                        // and each check pays for some of it
		b.socket.Load().Write(check(name))
	}
	identity, err := envelope.Identity([]byte(b.name))
	c.must(err)
	c.conn = b
	go c.listen(b)
	conn, err := dtls.ServerWithOptions(handshake{b.dtls, b.socket.Load()}, b.socket.Load().RemoteAddr(), dtls.WithCertificates(identity),
		dtls.WithInsecureSkipVerifyHello(true), dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM))
	c.must(err)
	c.must(conn.HandshakeContext(c.Context()))
	state, _ := conn.ConnectionState()
	config := srtp.Config{Profile: srtp.ProtectionProfileAeadAes128Gcm}
	c.must(config.ExtractSessionKeysFromDTLS(&state, false))
	c.Cleanup(func() { conn.Close() })
	in, _ := srtp.CreateContext(config.Keys.RemoteMasterKey, config.Keys.RemoteMasterSalt, config.Profile)
	b.in.Store(in)
	b.out, _ = srtp.CreateContext(config.Keys.LocalMasterKey, config.Keys.LocalMasterSalt, config.Profile)
}
