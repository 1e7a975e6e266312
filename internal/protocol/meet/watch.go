package meet

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A party for which a coordinator has no connection to spare watches by UDP. The coordinator answers with a cookie for its
// address, and takes only a watch that shows a recent one. It then sends a Notice there if the call has a removal.
//
//	watch key = seat(4) token(8) key(16)
//	watch     = header(16) token(8) socket(4) cookie(8)
//	answer    = the watch's header(16) cookie(8) taken(1) MAC(8)

const (
	// WatchSize is more than that of its answer.
	WatchSize, watchAnswerSize = wire.HeaderSize + 20, wire.HeaderSize + 17
	// WatchEvery is within the 30 s after which many NATs forget an address.
	WatchEvery = 20 * time.Second

	watchKeySize = 28
)

// WatchesAlone reports whether a Welcome's Watch is for one coordinator only. Such offers are even, and those for all of them odd.
func WatchesAlone(offer uint32) bool { return offer != 0 && offer%2 == 0 }

// A Watch is one such datagram. Socket tells a party's networks apart, and Counter rises with each of a socket's.
type Watch struct {
	Seat            uint32
	Token           uint64
	Socket, Counter uint32
	Cookie          uint64
}

func (w Watch) owner() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, w.Seat), w.Token)
}

// Key returns the WatchKey of its seat and token, given the coordinators' own.
func (w Watch) Key(secret wire.Key) []byte { return secret.Derive(0, w.owner()).Append(w.owner()) }

// NewWatch returns a signed datagram, or nil if that is no WatchKey.
func NewWatch(key []byte, socket, counter uint32, cookie uint64) []byte {
	if len(key) != watchKeySize {
		return nil
	}
	b := wire.Header{Type: wire.TypeWatch, Seat: binary.BigEndian.Uint32(key), Counter: counter}.Append(make([]byte, 0, WatchSize))
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(append(b, key[4:12]...), socket), cookie)
	wire.KeyFrom(key[12:]).Sign(b)
	return b
}

// ReadWatch checks and decodes one.
func ReadWatch(secret wire.Key, b []byte) (Watch, bool) {
	h, err := wire.ParseHeader(b)
	if err != nil || h.Type != wire.TypeWatch || len(b) != WatchSize {
		return Watch{}, false
	}
	w := Watch{h.Seat, binary.BigEndian.Uint64(b[wire.HeaderSize:]), binary.BigEndian.Uint32(b[wire.HeaderSize+8:]), h.Counter, binary.BigEndian.Uint64(b[wire.HeaderSize+12:])}
	return w, secret.Derive(0, w.owner()).Signed(b)
}

// AnswerWatch returns the answer to a datagram that ReadWatch has accepted.
func AnswerWatch(secret wire.Key, watch []byte, cookie uint64, taken bool) []byte {
	b := binary.BigEndian.AppendUint64(append(make([]byte, 0, watchAnswerSize), watch[:wire.HeaderSize]...), cookie)
	if b = append(b, 0); taken {
		b[len(b)-1] = 1
	}
	w, _ := ReadWatch(secret, watch)
	return binary.BigEndian.AppendUint64(b, answerMAC(secret.Derive(0, w.owner()), b))
}

// answerMAC keeps an eavesdropper from giving a party a false cookie, or saying that its watch was taken.
func answerMAC(key wire.Key, answer []byte) uint64 {
	return key.Derive(1, answer[:watchAnswerSize-8])[0]
}

// ReadWatchAnswer reports whether b answers a watch that was made with a WatchKey.
func ReadWatchAnswer(key, watch, b []byte) (cookie uint64, taken, ok bool) {
	if len(b) != watchAnswerSize || !bytes.HasPrefix(watch, b[:wire.HeaderSize]) ||
		binary.BigEndian.Uint64(b[watchAnswerSize-8:]) != answerMAC(wire.KeyFrom(key[12:]), b) {
		return 0, false, false
	}
	return binary.BigEndian.Uint64(b[wire.HeaderSize:]), b[wire.HeaderSize+8] == 1, true
}
