// Package textfile reads files that people edit by hand, however their editors save them.
package textfile

import (
	"crypto/tls"
	"errors"
	"os"
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode returns UTF-8 with no byte-order mark, given UTF-8, or UTF-16 with one.
func Decode(b []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), b) // it replaces what it cannot read
	return text
}

// Read returns a file's text, as Decode does.
func Read(path string) ([]byte, error) {
	b, err := os.ReadFile(path)
	return Decode(b), err
}

// KeyPair reads a certificate and its key from PEM files.
func KeyPair(certFile, keyFile string) (tls.Certificate, error) {
	cert, certErr := Read(certFile)
	key, keyErr := Read(keyFile)
	if err := errors.Join(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}

var padded = regexp.MustCompile(`^([-+]?)0+(\d+)$`)

// Unpadded drops a whole number's leading zeros. YAML and Go's flags would both take 0250 for octal, and read 168.
func Unpadded(number string) string { return padded.ReplaceAllString(number, "$1$2") }
