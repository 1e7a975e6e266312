package meet

import (
	"encoding/binary"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A party for which a coordinator has no connection to spare watches by UDP. The coordinator sends back the header,
// and later a Notice if the call has a removal. The zeros pay for those, so its address need not be proved.
//
//	watch key = seat(4) token(8) key(16)
//	watch     = header(16) token(8) socket(4) zeros

const (
	// WatchSize is that of an answer and four Notices.
	WatchSize = 128
	// WatchEvery is within the 30 s after which many NATs forget an address.
	WatchEvery = 20 * time.Second

	watchKeySize = 28
)

// A Watch is one such datagram. Socket tells a party's networks apart, and Counter rises with each of a socket's.
type Watch struct {
	Seat            uint32
	Token           uint64
	Socket, Counter uint32
}

func (w Watch) owner() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, w.Seat), w.Token)
}

// Key returns the WatchKey of its seat and token, given the coordinators' own.
func (w Watch) Key(secret wire.Key) []byte { return secret.Derive(0, w.owner()).Append(w.owner()) }

// NewWatch returns a signed datagram, or nil if that is no WatchKey.
func NewWatch(key []byte, socket, counter uint32) []byte {
	if len(key) != watchKeySize {
		return nil
	}
	b := wire.Header{Type: wire.TypeWatch, Seat: binary.BigEndian.Uint32(key), Counter: counter}.Append(make([]byte, 0, WatchSize))
	b = binary.BigEndian.AppendUint32(append(b, key[4:12]...), socket)[:WatchSize]
	wire.KeyFrom(key[12:]).Sign(b)
	return b
}

// ReadWatch checks and decodes one.
func ReadWatch(secret wire.Key, b []byte) (Watch, bool) {
	h, err := wire.ParseHeader(b)
	if err != nil || h.Type != wire.TypeWatch || len(b) != WatchSize {
		return Watch{}, false
	}
	w := Watch{h.Seat, binary.BigEndian.Uint64(b[wire.HeaderSize:]), binary.BigEndian.Uint32(b[wire.HeaderSize+8:]), h.Counter}
	return w, secret.Derive(0, w.owner()).Signed(b)
}
