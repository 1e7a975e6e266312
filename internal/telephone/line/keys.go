package line

import (
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"github.com/pion/rtp"

	"github.com/harborline/harborline/internal/telephone/voice"
)

// A telephone's keys travel as the events of RFC 4733.

// Keypad has each key at the number of its event.
const Keypad = "0123456789*#ABCD"

const (
	// Pause stands among keys for a wait of pauseFor.
	Pause    = ','
	pauseFor = time.Second
	// mostKeys may wait, in either direction.
	mostKeys = 64
	// A key is down for downTicks, its end is told endTicks times, and the next begins at nextTick.
	downTicks, endTicks, nextTick = 6, 3, 12
	// ended is in the byte of an event that also has its volume.
	ended, volume = 0x80, 10
)

// Why keys cannot be dialled.
var (
	ErrNoKeypad    = errors.New("the far end did not agree to take keys by RFC 4733")
	ErrTooManyKeys = errors.New("at most 64 keys can wait to be dialled")
	ErrNotKeys     = errors.New("keys are 0 to 9, *, #, A to D, and a comma for a second's pause")
)

// Keys yields those that the far end presses.
func (l *Line) Keys() <-chan byte { return l.keys }

// Pressed adds one that came some other way.
func (l *Line) Pressed(key byte) {
	if strings.IndexByte(Keypad, key) < 0 {
		return
	}
	select {
	case l.keys <- key:
	default:
	}
}

// hearKey counts a key once, since all the packets of one press have its timestamp.
func (l *Line) hearKey(p rtp.Packet) {
	if len(p.Payload) < 4 || int(p.Payload[0]) >= len(Keypad) {
		return
	}
	// One that is a little older is a straggler of the key before.
	if back := l.pressed - p.Timestamp; !l.anyPressed || back > uint32(l.far.keysClock.Samples(2*time.Second)) {
		l.pressed, l.anyPressed = p.Timestamp, true
		l.Pressed(Keypad[p.Payload[0]])
	}
}

// CheckKeys returns why Dial would refuse these, on any line.
func CheckKeys(keys string) error {
	switch {
	case len(keys) > mostKeys:
		return ErrTooManyKeys
	case strings.Trim(keys, Keypad+string(Pause)) != "":
		return ErrNotKeys
	}
	return nil
}

// A dialler presses keys, one after another.
type dialler struct {
	keys string
	// tick counts from when the first was pressed, at the timestamp began.
	tick  int
	began uint32
}

// Dial presses keys at the far end, as for an extension.
func (l *Line) Dial(keys string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := CheckKeys(l.dialler.keys + keys); err != nil {
		return err
	} else if l.far.keys == 0 && keys != "" {
		return ErrNoKeypad
	}
	l.dialler.keys += keys
	return nil
}

// sendKey reports whether this tick's packet was a key's.
func (l *Line) sendKey() bool {
	d := &l.dialler
	if d.keys == "" || l.far.keys == 0 {
		return false
	}
	key, tick, last := d.keys[0], d.tick, nextTick-1
	if key == Pause {
		last = int(pauseFor/voice.Tick) - 1
	}
	if d.tick++; tick == last {
		d.keys, d.tick = d.keys[1:], 0
	}
	if key == Pause || tick >= downTicks+endTicks {
		return false
	}
	if tick == 0 {
		d.began = l.header.Timestamp
	}
	event := []byte{byte(strings.IndexByte(Keypad, key)), volume}
	if tick >= downTicks {
		event[1] |= ended
	}
	h := l.header
	h.PayloadType, h.Timestamp, h.Marker = l.far.keys, d.began, tick == 0
	l.send(h, binary.BigEndian.AppendUint16(event, uint16(min(tick+1, downTicks)*l.far.keysClock.Samples(voice.Tick))))
	return true
}
