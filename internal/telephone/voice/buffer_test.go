package voice

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zaf/g711"
)

// play sends a packet each Tick, which takes as long as delay says, or is lost if that is negative.
// It returns how long each packet that was played whole had been on its way.
func play(packets int, delay func(n int) time.Duration) map[int]time.Duration {
	b, took := NewBuffer(ULaw, Narrow), map[int]time.Duration{}
	comes := map[int][]int{}
	for n := range packets {
		if d := delay(n); d >= 0 {
			tick := n + int((d+Tick-1)/Tick)
			comes[tick] = append(comes[tick], n)
		}
	}
	for tick := range packets + 50 {
		for _, n := range comes[tick] { // its samples spell its number
			b.Put(time.Duration(n)*Tick, append([]byte{byte(n / 100), byte(n % 100)}, bytes.Repeat([]byte{100}, 158)...))
		}
		mix := make([]int32, 160)
		if b.AddTo(mix); mix[159] == int32(g711.DecodeUlawFrame(100)) {
			n := 100*int(g711.EncodeUlawFrame(int16(mix[0]))) + int(g711.EncodeUlawFrame(int16(mix[1])))
			took[n] = time.Duration(tick-n) * Tick
		}
	}
	return took
}

func TestABufferAddsOnlyTheDelayThatItsPacketsNeed(t *testing.T) {
	const packets = 1500
	random := rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		delay       func(n int) time.Duration
		leastPlayed int
		// mostAtEnd bounds the delay of the last second.
		mostAtEnd time.Duration
	}{
		"steady":          {func(int) time.Duration { return 0 }, packets, 0},
		"one in ten lost": {func(n int) time.Duration { return -time.Duration(n % 10 / 9) }, packets * 9 / 10, 0},
		"a pause":         {func(n int) time.Duration { return -time.Duration(n / 100 % 2) }, 800, 0},
		"60 ms of jitter": {func(int) time.Duration { return time.Duration(random.IntN(61)) * time.Millisecond }, packets * 97 / 100, 60 * time.Millisecond},
		"one stall":       {func(n int) time.Duration { return time.Duration(max(110-n, 0)*min(n/100, 1)) * Tick }, packets - 10, 0},
		"a long stall":    {func(n int) time.Duration { return time.Duration(max(200-n, 0)*min(n/100, 1)) * Tick }, packets - 100, 0},
	} {
		took, last := play(packets, c.delay), time.Duration(0)
		for n := packets - 50; n < packets; n++ {
			last = max(last, took[n])
		}
		if len(took) < c.leastPlayed || last > c.mostAtEnd {
			t.Errorf("%s: %d packets played, the last after %v", name, len(took), last)
		}
	}
}

func TestEachCodecCarriesANote(t *testing.T) {
	for _, c := range []struct {
		codec Codec
		rate  Rate
		kbps  int
	}{{ULaw, Narrow, 0}, {ALaw, Narrow, 0}, {Opus, Narrow, 0}, {Opus, Wide, 0}, {Opus, Narrow, 8}} {
		e, b, n := NewEncoder(c.codec, c.rate), NewBuffer(c.codec, c.rate), c.rate.Samples(Tick)
		var chime Chime
		chime.Play(Note{500, time.Second})
		var sin, cos, bits float64
		for tick := range 50 {
			mix, pcm := make([]int32, n), make([]int16, n)
			chime.AddTo(mix, c.rate)
			Clip(pcm, mix)
			packet := e.Encode(pcm, c.kbps)
			b.Put(time.Duration(tick)*Tick, slices.Clone(packet))
			clear(mix)
			b.AddTo(mix)
			for i, s := range mix {
				y, x := math.Sincos(2 * math.Pi * 500 * float64(i) / float64(c.rate))
				sin, cos = sin+y*float64(s), cos+x*float64(s)
			}
			bits += 8 * float64(len(packet))
		}
		if got := 2 * math.Hypot(sin, cos) / float64(c.rate); got < 0.8*loudness || got > 1.2*loudness || c.kbps > 0 && bits > 1000*float64(c.kbps) {
			t.Errorf("%+v: a note of %d came out at %.0f, in %.0f bits", c, loudness, got, bits)
		}
	}
}

// Parties and telephones may send anything.
func FuzzBuffer(f *testing.F) {
	f.Add(NewEncoder(Opus, Wide).Encode(make([]int16, 320), 0), []byte{0xfc, 0xff, 0xfe}, int64(Tick))
	f.Fuzz(func(t *testing.T, first, second []byte, at int64) {
		for _, c := range []Codec{Opus, ULaw} {
			b := NewBuffer(c, c.Rate())
			for i := range 100 {
				b.Put(time.Duration(at%int64(time.Hour))*time.Duration(i), [][]byte{first, second}[i%2])
				if i%3 == 0 {
					b.AddTo(make([]int32, c.Rate().Samples(Tick)))
				}
			}
			if len(b.queue) > mostPackets || len(b.pcm) > c.Rate().Samples(longestPacket) {
				t.Errorf("it holds %d packets and %d samples", len(b.queue), len(b.pcm))
			}
		}
	})
}
