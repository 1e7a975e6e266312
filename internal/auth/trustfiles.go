package auth

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// The trust files are edited by hand, so no line is passed over in silence. Each is understood, or makes the file an error,
// or is a slip: the file counts as read, and the operator is told, since the line may have been meant to do something.

// A trustFile gathers one file's slips.
type trustFile struct {
	name  string
	slips []string
}

func (f *trustFile) at(line int, text string) string {
	return fmt.Sprintf("%s, line %d: %s", f.name, line, text)
}

var (
	comment = regexp.MustCompile(`(^|\s)#.*`)
	// pemMarker may share its line, as when one file is appended to another that has no last newline.
	pemMarker = regexp.MustCompile(`-----(BEGIN|END) [A-Z0-9 ]+-----`)
	// mangledBegin is a first line whose dashes have been lost or changed.
	mangledBegin = regexp.MustCompile(`^\pP*BEGIN [A-Z0-9 ]*KEY\pP*$`)
	plainID      = regexp.MustCompile(`^[\pL\pN_][\pL\pN_.@:/-]*$`)
)

// lines returns a text's lines, with no comments and no space around them. An old Mac's line ends count too.
func lines(text string) []string {
	all := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n")
	for i, line := range all {
		all[i] = strings.TrimSpace(comment.ReplaceAllString(line, ""))
	}
	return all
}

// publicKeys reads a run of PEM blocks. It does without pem.Decode, which skips a block that it cannot read.
func (f *trustFile) publicKeys(text string) (keys []publicKey, _ error) {
	began, body := 0, "" // of the block that is open
	for i, line := range lines(text) {
		for piece := range strings.SplitSeq(pemMarker.ReplaceAllString(line, "\n$0\n"), "\n") {
			switch piece = strings.TrimSpace(piece); {
			case piece == "":
			case strings.ContainsRune(piece, 0):
				return nil, errors.New(f.at(i+1, "this has zero bytes, as UTF-16 does: save the file as UTF-8"))
			case strings.HasPrefix(piece, "-----BEGIN") && began == 0:
				if began, body = i+1, ""; piece != "-----BEGIN PUBLIC KEY-----" {
					f.slips = append(f.slips, f.at(began, "this key is trusted whatever its label: call it PUBLIC KEY, or put # before each of its lines"))
				}
			case began == 0 && mangledBegin.MatchString(piece):
				return nil, errors.New(f.at(i+1, "this line is damaged: want -----BEGIN PUBLIC KEY-----"))
			case began == 0:
				f.slips = append(f.slips, f.at(i+1, "this is not part of a key, and does nothing: put # before a note, or before each line of a key to take it out"))
			case strings.HasPrefix(piece, "-----END"):
				key, err := parsePublicKey(body)
				if err != nil {
					return nil, errors.New(f.at(began, err.Error()))
				}
				keys, began = append(keys, key), 0
			default:
				body += strings.Join(strings.Fields(piece), "")
			}
		}
	}
	if began != 0 {
		return nil, errors.New(f.at(began, "the key that begins here has no END line"))
	}
	return keys, nil
}

func parsePublicKey(body string) (publicKey, error) {
	der, err := base64.StdEncoding.DecodeString(body)
	if err != nil || len(der) == 0 {
		return publicKey{}, errors.New("the key that begins here is damaged: to take it out, put # before each of its lines")
	}
	key, _ := x509.ParsePKIXPublicKey(der)
	_, edwards := key.(ed25519.PublicKey)
	if ec, ok := key.(*ecdsa.PublicKey); !edwards && (!ok || ec.Curve != elliptic.P256()) {
		return publicKey{}, errors.New("this is not a public key of P-256 or Ed25519")
	}
	sum := sha256.Sum256(der)
	return publicKey{key, hex.EncodeToString(sum[:6])}, nil
}

// relayIDs reads one id from each line. One with unusual characters is in quotes.
func (f *trustFile) relayIDs(text string) (ids []string) {
	for i, id := range lines(text) {
		if unquoted, err := strconv.Unquote(id); err == nil {
			id = unquoted
		} else if id == "" {
			continue
		} else if !plainID.MatchString(id) {
			f.slips = append(f.slips, f.at(i+1, "this is taken for one relay's id: give each id a line, and put a space and # before a note, or quotes round an unusual id"))
		}
		ids = append(ids, id)
	}
	return ids
}

// idLine is what relayIDs reads as id.
func idLine(id string) string {
	if plainID.MatchString(id) {
		return id
	}
	return strings.ReplaceAll(strconv.Quote(id), "#", `\x23`)
}
