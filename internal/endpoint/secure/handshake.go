// Package secure gives the parties of a call keys that nobody else has, and that die with the call.
//
// Each two parties run one Noise handshake (handshake.go), which makes a Pair. A packet
// for one receiver is sealed with that. A packet that a relay copies to several is encrypted
// with a key that only they hold, and carries a tag for each of them (group.go).
package secure

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/flynn/noise"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// The handshake is Noise_IXpsk0_25519_AESGCM_SHA256: one round trip, in which each side proves a key that the
// other did not know before. A certificate then says whose that key is.
var suite = noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256)

// MessageSize is that of both messages: an ephemeral key, a sealed static one, and a tag.
const MessageSize = 32 + (32 + 16) + 16

// ErrHandshake is returned for a message that no party of the call can have made.
var ErrHandshake = errors.New("the handshake failed")

// An Identity is one stay's key pair, and what it shares with the call's other parties.
// It is not safe for concurrent use.
type Identity struct {
	rand   *rand.Rand
	static noise.DHKey
	shared []byte
}

// NewIdentity draws a key pair. The source must be cryptographically seeded outside the simulator.
func NewIdentity(source *rand.Rand) *Identity {
	return &Identity{rand: source, static: must(suite.GenerateKeypair(bytes.NewReader(draw(source, 32))))}
}

// DeviceFor narrows a device's secret to one party of one call, so that nobody can follow it from call to call.
func DeviceFor(source *rand.Rand, device []byte, call, party string) []byte {
	if len(device) == 0 {
		return draw(source, 16)
	}
	return expand(must(hkdf.Extract(sha256.New, device, nil)), "device "+call+"/"+party, 16)
}

// Public is the key that a coordinator signs a certificate for.
func (id *Identity) Public() []byte { return id.static.Public }

// Enter takes the call's key from a coordinator, and the application's own secret, if it has one.
func (id *Identity) Enter(callKey, secret []byte) {
	id.shared = must(hkdf.Extract(sha256.New, callKey, secret))
}

// Greeting returns the sealer for what one run says before its handshake is done, and for its notes.
// Any party of the call can make it, so it must guard nothing that is private or that is believed for long.
func (id *Identity) Greeting(slot wire.Slot, run uint64) *wire.Sealer {
	return wire.NewSealer(expand(id.shared, "greeting"+string(binary.BigEndian.AppendUint64([]byte{byte(slot)}, run)), wire.KeySize))
}

// With returns a key that only this stay and the one with the given public key can make, or nil if that is no key.
func (id *Identity) With(public []byte) *wire.Key {
	secret, err := suite.DH(id.static.Private, public)
	if err != nil {
		return nil
	}
	return new(wire.KeyFrom(expand(must(hkdf.Extract(sha256.New, secret, id.shared)), "proof", 16)))
}

func (id *Identity) state(initiator bool, from, to wire.Slot, ephemeral []byte) *noise.HandshakeState {
	return must(noise.NewHandshakeState(noise.Config{
		CipherSuite: suite, Pattern: noise.HandshakeIX, Initiator: initiator, Random: bytes.NewReader(ephemeral),
		Prologue: append([]byte("harborline"), byte(from), byte(to)), PresharedKey: expand(id.shared, "handshake", 32), StaticKeypair: id.static,
	}))
}

// An Offer is a handshake that has been begun. Drop it once it has served, since it holds the ephemeral key.
type Offer struct {
	// Message is to be repeated until it is answered.
	Message []byte

	id        *Identity
	from, to  wire.Slot
	ephemeral []byte
}

// Offer begins a handshake with the party in another slot.
func (id *Identity) Offer(ours, theirs wire.Slot) *Offer {
	o := &Offer{id: id, from: ours, to: theirs, ephemeral: draw(id.rand, 32)}
	_, o.Message = o.begin()
	return o
}

func (o *Offer) begin() (*noise.HandshakeState, []byte) {
	state := o.id.state(true, o.from, o.to, o.ephemeral)
	message, _, _, err := state.WriteMessage(nil, nil)
	return state, must(message, err)
}

// Finish takes an answer. It begins again each time, so that a false answer does not spoil the true one.
func (o *Offer) Finish(answer []byte) (*Pair, error) {
	state, _ := o.begin()
	_, ours, theirs, err := state.ReadMessage(nil, answer)
	if err != nil {
		return nil, ErrHandshake
	}
	return newPair(ours, theirs, state.PeerStatic()), nil
}

// Answer takes an offer from the party in another slot. The offer may be a replay: only
// a packet that the Pair opens shows that its sender is there, and holds the Pair's Key.
func (id *Identity) Answer(ours, theirs wire.Slot, offer []byte) (_ *Pair, answer []byte, err error) {
	state := id.state(false, theirs, ours, draw(id.rand, 32))
	if _, _, _, err := state.ReadMessage(nil, offer); err != nil {
		return nil, nil, ErrHandshake
	}
	answer, in, out, err := state.WriteMessage(nil, nil)
	if err != nil {
		return nil, nil, ErrHandshake
	}
	return newPair(out, in, state.PeerStatic()), answer, nil
}

// A Pair is the keys that two parties share. It is not safe for concurrent use.
type Pair struct {
	// Key is the other party's public key.
	Key []byte
	// Out seals what is for that party alone.
	Out *wire.Sealer

	// tagsOut and tagsIn are what the keys of its tags on group packets derive from.
	tagsOut, tagsIn []byte
	// openers hold all the keys that its packets may come under, the last one used first.
	openers []opener
	// current are the group keys that it gave us last.
	current []string
	wide    map[Audience]*wideOpener
}

func newPair(out, in *noise.CipherState, key []byte) *Pair {
	ours, theirs := out.UnsafeKey(), in.UnsafeKey() // packets carry their own nonces, so the states themselves are never used
	return &Pair{
		Key: key, Out: wire.NewSealer(expand(ours[:], "seal", wire.KeySize)),
		tagsOut: expand(ours[:], "tags", 32), tagsIn: expand(theirs[:], "tags", 32),
		openers: []opener{{pair: wire.NewSealer(expand(theirs[:], "seal", wire.KeySize))}},
	}
}

func expand(secret []byte, purpose string, size int) []byte {
	return must(hkdf.Expand(sha256.New, secret, "harborline "+purpose, size))
}

func draw(source *rand.Rand, size int) (b []byte) {
	for len(b) < size {
		b = binary.LittleEndian.AppendUint64(b, source.Uint64())
	}
	return b
}

// must is for constructors that fail only on a wrong size.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
