package telephone

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/telephone/line"
	"github.com/harborline/harborline/internal/telephone/voice"
)

const (
	// A telephone call costs money, so it ends if nobody comes for waitAlone, or comes back for stayAlone, or it is silent for deadAfter.
	waitAlone, stayAlone, deadAfter = 30 * time.Minute, 2 * time.Minute, time.Minute
	// remindEvery is how often a telephone is told that it is recorded.
	remindEvery = 15 * time.Second
	// joinWithin and fileWithin bound the waits for the coordinators.
	joinWithin, fileWithin = 20 * time.Second, 25 * time.Second
)

// What a telephone is told. It has no screen.
var (
	askTones      = []voice.Note{{For: 400 * time.Millisecond}, {Hertz: 880, For: 500 * time.Millisecond}}
	wrongTones    = []voice.Note{{Hertz: 330, For: 250 * time.Millisecond}, {For: 100 * time.Millisecond}, {Hertz: 330, For: 250 * time.Millisecond}}
	joinedTones   = []voice.Note{{Hertz: 523, For: 120 * time.Millisecond}, {Hertz: 784, For: 120 * time.Millisecond}, {For: 200 * time.Millisecond}}
	leftTones     = []voice.Note{{Hertz: 784, For: 120 * time.Millisecond}, {Hertz: 523, For: 120 * time.Millisecond}, {For: 200 * time.Millisecond}}
	recordedTones = []voice.Note{{Hertz: 1400, For: 250 * time.Millisecond}}
)

// A speaker is one stay's microphone.
type speaker struct {
	party string
	stay  int
}

// A bridge carries sound between a line and a call. Its zero value, with a line, plays only tones.
type bridge struct {
	line   *line.Line
	hangUp func()

	mu    sync.Mutex
	chime voice.Chime
	// call is nil until it has joined. The telephone hears nothing of it until it is open.
	call *harborline.Call
	open bool
	// rate is that of the speakers and the encoder.
	rate     voice.Rate
	speakers map[speaker]*voice.Buffer
	encoder  *voice.Encoder
	// others are in the call, each with whether it records.
	others map[string]bool
	// aloneUntil is when it gives up, while there are none, and reminded when it last told of a recorder.
	aloneUntil, reminded time.Time
}

func (b *bridge) with(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

func (b *bridge) play(tones []voice.Note) { b.with(func() { b.chime.Play(tones...) }) }

// run keeps the beat until ctx ends, and says if the telephone call should.
func (b *bridge) run(ctx context.Context, end context.CancelCauseFunc) {
	for ticks := time.Tick(voice.Tick); ctx.Err() == nil; <-ticks {
		b.with(func() {
			if b.tick(); b.open && len(b.others) == 0 && time.Now().After(b.aloneUntil) {
				end(leftAlone)
			} else if b.open && b.line.Silent() > deadAfter {
				end(noMedia)
			}
		})
	}
}

func (b *bridge) tick() {
	var said []byte
	b.line.Exchange(func(rate voice.Rate, heard []int16, mix []int32) {
		if rate != b.rate {
			b.rate, b.speakers, b.encoder = rate, map[speaker]*voice.Buffer{}, voice.NewEncoder(voice.Opus, rate)
		}
		if b.call != nil && heard != nil {
			said = b.encoder.Encode(heard, int(b.call.AudioOrder().Kbps))
		}
		for _, s := range b.speakers {
			s.AddTo(mix)
		}
		b.remind()
		b.chime.AddTo(mix, rate)
	})
	if b.call != nil {
		_ = b.call.WriteAudio(time.Now(), said) // Read tells of the call's end, and a token may forbid the microphone
	}
}

func (b *bridge) remind() {
	for _, records := range b.others {
		if records && b.open && time.Since(b.reminded) >= remindEvery {
			b.reminded = time.Now()
			b.chime.Play(recordedTones...)
		}
	}
}

// connect lets the telephone hear the call, and tells it of each who is there.
func (b *bridge) connect() {
	b.with(func() {
		b.open, b.aloneUntil = true, time.Now().Add(waitAlone)
		for range b.others {
			b.chime.Play(joinedTones...)
		}
	})
}

// join waits until the party is let in. From then on, end is told if it is put out.
func (b *bridge) join(ctx context.Context, c Config, token string, end context.CancelCauseFunc) error {
	// The telephone's sound is older than we can tell, and what it is not played must not count as played.
	joining, confirmer := driver.WithConfirmer(ctx)
	joining, cancel := context.WithTimeoutCause(joining, joinWithin, ending{"failed", "no coordinator answered"})
	defer cancel()
	call, err := harborline.Join(joining, c.URL, token, c.Options)
	if err != nil {
		return err
	}
	if err := call.Accepted(joining); err != nil {
		call.Close()
		if joining.Err() != nil {
			err = context.Cause(joining)
		}
		return err
	}
	b.with(func() { b.call, b.others = call, map[string]bool{} })
	var running sync.WaitGroup
	running.Go(func() { b.follow(call) })
	running.Go(func() { end(b.listen(call, confirmer)) })
	b.hangUp = func() {
		b.with(func() { b.call, b.open = nil, false })
		filing, cancel := context.WithTimeout(context.Background(), fileWithin)
		defer cancel()
		if _, err := call.Hangup(filing); err != nil && !errors.Is(err, harborline.ErrUnacknowledged) {
			c.Log.Warn("a report was not filed", "call", call.ID(), "party", call.Party(), "err", err)
		}
		running.Wait()
	}
	return nil
}

// leave files the party's report, if it has joined.
func (b *bridge) leave() {
	if b.hangUp != nil {
		b.hangUp()
	}
}

func (b *bridge) listen(call *harborline.Call, confirmer *driver.Confirmer) error {
	for {
		f, err := call.Read(context.Background())
		if err != nil {
			return err
		}
		if !f.DecodeOnly {
			confirmer.Confirm(f.From, f.Stay, f.Kind, f.Track, f.Number, f.Kind == harborline.Audio && f.Track == "" && b.hear(f))
		}
	}
}

// hear reports whether the telephone is to hear a frame. The call never gives a party its own.
func (b *bridge) hear(f harborline.Frame) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.open || b.rate == 0 {
		return false
	}
	who := speaker{f.From, f.Stay}
	if b.speakers[who] == nil {
		b.forget(f.From)
		b.speakers[who] = voice.NewBuffer(voice.Opus, b.rate)
	}
	b.speakers[who].Put(time.Duration(f.Number)*voice.Tick, f.Data)
	return true
}

func (b *bridge) forget(party string) {
	maps.DeleteFunc(b.speakers, func(s speaker, _ *voice.Buffer) bool { return s.party == party })
}

func (b *bridge) follow(call *harborline.Call) {
	for _, e := range call.Events() {
		switch e := e.(type) {
		case harborline.Peer:
			if b.with(func() { b.meet(e) }); !e.Left {
				_ = call.Want(e.Party, harborline.Camera, harborline.Want{}) // it may have none
			}
		case harborline.FileOffer:
			_ = call.RefuseFile(e.ID) // it may have been withdrawn
		}
	}
}

func (b *bridge) meet(p harborline.Peer) {
	tones := joinedTones
	if b.others[p.Party] = p.Recorder; p.Left {
		tones, b.aloneUntil = leftTones, time.Now().Add(stayAlone)
		delete(b.others, p.Party)
		b.forget(p.Party)
	}
	if b.open {
		b.chime.Play(tones...)
	}
}
