package voice

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A Buffer holds at most mostHeld of sound, in mostPackets.
	mostHeld, mostPackets = 300 * time.Millisecond, 64
	// concealFor is how long missing sound is made up for. After that it is a pause.
	concealFor = 5 * Tick
	// A Buffer that has had a packet to spare throughout reviewEvery drops one, to cut its delay.
	reviewEvery = 2 * time.Second
	// slop is by how much a packet may miss the end of the last, and still follow on.
	slop = 2 * time.Millisecond
)

type packet struct {
	at   time.Duration
	data []byte
}

// A Buffer is one speaker's jitter buffer. It starts with no delay, and grows by as much as its packets are late.
// It is not safe for concurrent use.
type Buffer struct {
	decoder decoder
	rate    Rate
	// queue is in order. pcm has been decoded, and ends at next by the speaker's clock.
	queue []packet
	pcm   []int16
	next  time.Duration
	// waited is how much has been made up while the packet at next might still come. playing is false in a pause.
	waited  time.Duration
	playing bool
	// spare is the least that was held after a Tick, in the last played.
	spare, played time.Duration
}

// NewBuffer decodes at a rate, which for G.711 must be Narrow.
func NewBuffer(c Codec, r Rate) *Buffer { return &Buffer{decoder: newDecoder(c, r), rate: r} }

// Put takes a packet, whose sound begins at a time by the speaker's clock. It keeps the bytes.
func (b *Buffer) Put(at time.Duration, data []byte) {
	if b.playing && at < b.next-slop {
		if at > b.next-time.Second { // its turn has passed
			return
		}
		b.queue, b.playing = b.queue[:0], false // the speaker's clock has been set back
	}
	i, again := slices.BinarySearchFunc(b.queue, at, func(p packet, at time.Duration) int { return cmp.Compare(p.at, at) })
	if again {
		return
	}
	b.queue = slices.Insert(b.queue, i, packet{at, data})
	for len(b.queue) > mostPackets || b.queue[len(b.queue)-1].at-b.queue[0].at > mostHeld {
		b.queue, b.playing = slices.Delete(b.queue, 0, 1), false
	}
}

// AddTo adds its next Tick to a mix, and reports whether it had any sound.
func (b *Buffer) AddTo(mix []int32) bool {
	for len(b.pcm) < len(mix) && b.fill() {
	}
	n := min(len(b.pcm), len(mix))
	for i, s := range b.pcm[:n] {
		mix[i] += int32(s)
	}
	b.pcm = slices.Delete(b.pcm, 0, n)
	b.review()
	return n > 0
}

// fill decodes or makes up some more, unless the speaker has paused.
func (b *Buffer) fill() bool {
	if len(b.queue) == 0 {
		if b.playing = b.playing && b.waited < concealFor; b.playing {
			b.pcm, b.waited = b.decoder.conceal(b.pcm), b.waited+Tick
		}
		return b.playing
	}
	if !b.playing {
		b.playing, b.next, b.waited, b.spare, b.played = true, b.queue[0].at, 0, 0, 0
	}
	// What was made up while we waited stands for the packets that never came.
	missing := b.queue[0].at - b.next - b.waited
	if missing > Tick/2 && missing <= concealFor {
		b.pcm, b.waited = b.decoder.conceal(b.pcm), b.waited+Tick
	} else {
		b.decode()
	}
	return true
}

func (b *Buffer) decode() {
	p, had := b.queue[0], len(b.pcm)
	b.queue = slices.Delete(b.queue, 0, 1)
	var err error
	if b.pcm, err = b.decoder.decode(b.pcm, p.data); err != nil {
		b.pcm = b.decoder.conceal(b.pcm)
	}
	b.next, b.waited = p.at+time.Duration(len(b.pcm)-had)*time.Second/time.Duration(b.rate), 0
}

// review drops sound that only adds delay, as after a burst or from a speaker whose clock is fast.
func (b *Buffer) review() {
	held := time.Duration(0)
	if len(b.queue) > 0 {
		held = b.queue[len(b.queue)-1].at - b.next + Tick
	}
	if b.played == 0 {
		b.spare = held
	}
	if b.spare, b.played = min(b.spare, held), b.played+Tick; b.played < reviewEvery {
		return
	}
	for had, until := len(b.pcm), b.next+max(b.spare/2, Tick); b.spare >= Tick && len(b.queue) > 0 && b.next < until-slop; {
		b.decode()
		b.pcm = b.pcm[:had]
	}
	b.played = 0
}

// Clip writes a mix as samples.
func Clip(pcm []int16, mix []int32) {
	for i, s := range mix {
		pcm[i] = int16(min(max(s, math.MinInt16), math.MaxInt16))
	}
}
