package telephone

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/icholy/digest"
)

const (
	realm = "harborline"
	// A nonce lasts for one or two of these.
	noncePeriod = 30 * time.Second
)

// A guard says who may dial in.
type guard struct {
	accept   []netip.Prefix
	password string
	// key makes nonces, so that a challenge leaves nothing to remember.
	key string
}

func newGuard(c Config) *guard { return &guard{c.Accept, c.DialInPassword, rand.Text()} }

func (g *guard) accepts(a netip.Addr) bool {
	return slices.ContainsFunc(g.accept, func(p netip.Prefix) bool { return p.Contains(a.Unmap()) })
}

// admits answers a call that it does not.
func (g *guard) admits(req *sip.Request, tx sip.ServerTransaction) bool {
	switch {
	case g.accepts(sourceOf(req)), g.password != "" && g.proves(req):
		return true
	case g.password == "" || req.GetHeader("Authorization") != nil:
		respond(req, tx, sip.StatusForbidden, "Forbidden")
	default:
		respond(req, tx, sip.StatusUnauthorized, "Unauthorized", sip.NewHeader("WWW-Authenticate", g.challenge(req, time.Now()).String()))
	}
	return false
}

// challenge is good for one call from one address. MD5 is the only digest that every telephone has.
func (g *guard) challenge(req *sip.Request, at time.Time) *digest.Challenge {
	mac := hmac.New(sha256.New, []byte(g.key))
	fmt.Fprintln(mac, at.Truncate(noncePeriod).Unix(), sourceOf(req), req.CallID().Value())
	return &digest.Challenge{Realm: realm, Nonce: fmt.Sprintf("%x", mac.Sum(nil)[:16]), Algorithm: "MD5", QOP: []string{"auth"}}
}

func (g *guard) proves(req *sip.Request) bool {
	h := req.GetHeader("Authorization")
	if h == nil {
		return false
	}
	shown, err := digest.ParseCredentials(h.Value())
	if err != nil {
		return false
	}
	return slices.ContainsFunc([]time.Time{time.Now(), time.Now().Add(-noncePeriod)}, func(at time.Time) bool {
		want, err := digest.Digest(g.challenge(req, at), digest.Options{
			Method: req.Method.String(), URI: shown.URI, Username: shown.Username, Password: g.password, Cnonce: shown.Cnonce, Count: shown.Nc,
		})
		return err == nil && hmac.Equal([]byte(want.Response), []byte(shown.Response))
	})
}

// A guarded listener spares its connections for those that may call, if addresses alone say who may.
type guarded struct {
	*net.TCPListener
	guard *guard
}

func (l guarded) Accept() (net.Conn, error) {
	for {
		conn, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		open := len(l.guard.accept) == 0 || l.guard.password != ""
		if open || l.guard.accepts(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()) {
			return conn, nil
		}
		conn.Close()
	}
}
