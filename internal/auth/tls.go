package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A Pin is the public key of a cluster's CA. Since a party has the key itself
// and not a hash of it, servers need not send the CA's certificate.
type Pin []byte

// curves leaves out the post-quantum hybrid, whose key shares would add a
// packet each way to a handshake that must cross lossy links.
var curves = []tls.CurveID{tls.X25519, tls.CurveP256}

func (r Role) serverName() string { return string(r) + ".harborline" }

// ErrForeign says that a node answered, but was not signed by the pinned CA.
var ErrForeign = errors.New("belongs to another cluster")

// An errNoNode is the ErrForeign of a certificate that no cluster has made.
type errNoNode struct{ wanted Role }

func (e errNoNode) Error() string {
	return fmt.Sprintf("what answers has no %s's certificate: this may be the port for browsers, a proxy, or a Wi-Fi's sign-in page", e.wanted)
}

func (errNoNode) Unwrap() error { return ErrForeign }

// ClientTLS trusts only the pinned cluster's nodes of one role, at any address.
// It ignores dates, as a phone's clock may be wrong.
func (p Pin) ClientTLS(server Role) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		CurvePreferences:   curves,
		ServerName:         server.serverName(),
		InsecureSkipVerify: true, // VerifyConnection does it instead
		VerifyConnection:   func(s tls.ConnectionState) error { return p.verify(s.PeerCertificates[0], server) },
	}
}

func (p Pin) verify(leaf *x509.Certificate, role Role) error {
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), p)
	if err != nil {
		return fmt.Errorf("bad CA pin: %w", err)
	}
	ca := x509.Certificate{PublicKey: key}
	if ca.CheckSignature(x509.ECDSAWithSHA256, leaf.RawTBSCertificate, leaf.Signature) != nil {
		if !slices.ContainsFunc(leaf.DNSNames, func(name string) bool { return strings.HasSuffix(name, ".harborline") }) {
			return errNoNode{role}
		}
		return fmt.Errorf("this %s %w", role, ErrForeign)
	}
	if !slices.Contains(leaf.DNSNames, role.serverName()) {
		return fmt.Errorf("this node is not a %s", role)
	}
	return nil
}

// ClientTLS is Pin.ClientTLS for a node, which also proves its own role.
func (k *Keys) ClientTLS(server Role) *tls.Config {
	c := k.Pin.ClientTLS(server)
	c.Certificates = []tls.Certificate{k.cert}
	return c
}

// ServerTLS lets anyone connect. PeerRole tells which of them are nodes.
func (k *Keys) ServerTLS() *tls.Config {
	ca := x509.NewCertPool()
	ca.AddCert(k.ca)
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       curves,
		Certificates:           []tls.Certificate{k.cert},
		GetCertificate:         k.formerCertificate,
		ClientAuth:             tls.VerifyClientCertIfGiven,
		ClientCAs:              ca,
		SessionTicketsDisabled: true, // a party connects once
	}
}

// PeerRole returns the role that a client proved to ServerTLS, or "" for none.
func PeerRole(s *tls.ConnectionState) Role {
	if s == nil || len(s.VerifiedChains) == 0 {
		return ""
	}
	for _, role := range []Role{Coordinator, Relay} {
		if slices.Contains(s.VerifiedChains[0][0].DNSNames, role.serverName()) {
			return role
		}
	}
	return ""
}
