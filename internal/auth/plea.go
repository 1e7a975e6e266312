package auth

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"time"
)

// A Plea asks for the renewal of an identity that has expired, and that TLS therefore refuses.
type Plea struct {
	Certificate []byte `json:"certificate"`
	// PublicKey is the relay's next, and Signature its old key's word for that.
	PublicKey []byte `json:"public_key"`
	Signature []byte `json:"signature"`
}

func (p Plea) signed() []byte { return append([]byte("harborline plea\x00"), p.PublicKey...) }

// Plead is for a relay's keys.
func (k *Keys) Plead(publicKey []byte) (p Plea, err error) {
	p = Plea{Certificate: k.cert.Certificate[0], PublicKey: publicKey}
	digest := sha256.Sum256(p.signed())
	p.Signature, err = ecdsa.SignASN1(rand.Reader, k.cert.PrivateKey.(*ecdsa.PrivateKey), digest[:])
	return p, err
}

// CheckPlea checks all but the date, and returns the identity's grant and expiry.
func (k *Keys) CheckPlea(p Plea) (Grant, time.Time, error) {
	leaf, err := x509.ParseCertificate(p.Certificate)
	if err == nil {
		err = k.Pin.verify(leaf, Relay)
	}
	if err != nil {
		return Grant{}, time.Time{}, err
	}
	g, err := grantOf(leaf)
	return g, leaf.NotAfter, errors.Join(err, leaf.CheckSignature(x509.ECDSAWithSHA256, p.signed(), p.Signature), k.checkRevoked(g.ID))
}
