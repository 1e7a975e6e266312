// Package caller makes calls through the public SDK, and records every frame that goes in and comes out.
package caller

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/audit/api"
	"github.com/harborline/harborline/audit/diary"
)

// mostKbps is the encoder's own ceiling, which lets a small machine hold many calls.
const mostKbps = 800

// Mark begins every payload, and so must never be seen on the wire.
const Mark = "unsealed"

// sizes are the parties in the calls of each line, in turn.
var sizes = []int{2, 3, 2, 4, 2, 2}

// Slots is how many processes it takes to play all the parties.
const Slots = 4

// A Plan is several lines of calls, one after another on each. Every process
// that is given the same plan plays one slot of the same calls.
type Plan struct {
	Name        string
	Lines       int
	From, Until time.Duration
	Length      time.Duration
	// People has some parties mute and some calls go without video, and all send messages.
	People bool
}

// Play plays a slot's part, and returns when its last call has ended.
func (p Plan) Play(cluster *api.Cluster, dir string, slot int) {
	var calls sync.WaitGroup
	for line := range p.Lines {
		if slot >= sizes[line%len(sizes)] {
			continue
		}
		calls.Go(func() {
			// The first call is cut short, so that the lines do not all hang up together.
			from, until := p.From, p.From+p.Length/2+p.Length*time.Duration(line)/time.Duration(2*p.Lines)
			for n := 0; from < p.Until-5*time.Second; n++ {
				one := party{
					call: fmt.Sprintf("%s-%d-%d", p.Name, line, n), slot: slot, region: []string{"east", "west"}[line%2],
					from: from, until: min(until, p.Until), dawdles: line%3 == 2 && slot == 0, keyFramesOnly: line%6 == 4,
					mutes: p.People && line%2 == 1, voiceOnly: p.People && line%6 == 5, writes: p.People,
				}
				if slot == 2 && n%2 == 1 { // joins late, and leaves early
					one.from, one.until = one.from+(one.until-from)/5, one.until-(one.until-from)/5
				}
				if diary.Now() < one.until-2*time.Second { // a process that was killed rejoins what is left
					diary.SleepUntil(context.Background(), one.from)
					calls.Go(func() { one.play(cluster, dir) })
				}
				from, until = until, until+p.Length
			}
		})
	}
	calls.Wait()
}

// A party is one run of one slot in one call.
type party struct {
	call, region      string
	slot              int
	from, until       time.Duration
	dawdles           bool // now and then it reads nothing for about as long as the deadline
	keyFramesOnly     bool
	mutes             bool // for four seconds in every eight; with no video, slot 0 always and the others never
	voiceOnly, writes bool
	diary             diary.Diary
}

// Name is the name of the party in a slot.
func Name(slot int) string { return fmt.Sprint("p", slot) }

func (p party) play(cluster *api.Cluster, dir string) {
	name := Name(p.slot)
	p.diary = diary.Open(filepath.Join(dir, "calls", p.call), fmt.Sprintf("%s.%d", name, diary.Now()))
	defer p.diary.Close()
	p.diary.Add(diary.Line{Ev: "join", Who: name})
	call, err := harborline.Join(context.Background(), cluster.URL(), cluster.Token(p.call, name, time.Hour),
		harborline.Options{Region: p.region, KeyFramesOnly: p.keyFramesOnly, Outbox: filepath.Join(dir, "outbox", name)})
	if err != nil {
		p.diary.Add(diary.Line{Ev: "report", Failed: err.Error()})
		return
	}
	var capturing, listening sync.WaitGroup
	listening.Go(func() { p.read(call) })
	listening.Go(func() { p.listen(call) })
	if !p.voiceOnly {
		capturing.Go(func() { p.film(call) })
	}
	if p.writes {
		capturing.Go(func() { p.write(call) })
	}
	capturing.Go(func() { p.speak(call) })
	capturing.Wait()

	p.diary.Add(diary.Line{Ev: "hangup"})
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	report, err := call.Hangup(ctx)
	listening.Wait()
	body, _ := json.Marshal(report)
	sum, ledgers := api.Digest(body)
	p.diary.Add(diary.Line{Ev: "report", Who: report.ID(), Sum: sum, Ledgers: ledgers, Failed: diary.Text(err)})
}

// ticks calls f so many times a second, with the moment of capture by true time and as the SDK wants it.
func (p party) ticks(perSecond int, f func(n int, at time.Duration, captured time.Time)) {
	ticker := time.NewTicker(time.Second / time.Duration(perSecond))
	defer ticker.Stop()
	for n := 0; diary.Now() < p.until; n++ {
		captured := time.Now()
		f(n, diary.Now(), captured)
		<-ticker.C
	}
}

func (p party) film(call *harborline.Call) {
	p.ticks(30, func(n int, at time.Duration, captured time.Time) {
		var encodings []harborline.Encoding
		p.diary.Add(diary.Line{T: at, Ev: "tick", Kind: "video", Frame: n})
		for _, o := range call.Orders() {
			size := int(min(o.Kbps, mostKbps) * 1000 / 8 / 30)
			if o.Key {
				size, o.Ref = 4*size, 0
			}
			e := harborline.Encoding{Layer: o.Layer, Key: o.Key, Ref: o.Ref, Data: noise(max(size, 3*len(Mark)))}
			p.diary.Add(diary.Line{T: at, Ev: "capture", Kind: "video", Frame: n, Layer: e.Layer, Key: e.Key, Ref: int(e.Ref), Sum: sum(e.Data)})
			encodings = append(encodings, e)
		}
		call.WriteVideo(captured, encodings...)
	})
}

func (p party) speak(call *harborline.Call) {
	p.ticks(50, func(n int, at time.Duration, captured time.Time) {
		if p.mutes && (p.voiceOnly && p.slot == 0 || !p.voiceOnly && n/200%2 == 1) {
			p.diary.Add(diary.Line{T: at, Ev: "tick", Kind: "audio", Frame: n})
			call.WriteAudio(captured, nil)
			return
		}
		data := noise(80)
		p.diary.Add(diary.Line{T: at, Ev: "capture", Kind: "audio", Frame: n, Sum: sum(data)})
		call.WriteAudio(captured, data)
	})
}

// write sends numbered messages, of up to two packets each.
func (p party) write(call *harborline.Call) {
	n := 0
	p.ticks(2, func(int, time.Duration, time.Time) {
		data := append(binary.BigEndian.AppendUint32(nil, uint32(n)), noise(20+n%5*300)...)
		p.diary.Add(diary.Line{Ev: "write", Frame: n, Sum: sum(data)})
		if call.Send(data) == nil {
			n++
		}
	})
}

func (p party) read(call *harborline.Call) {
	for n := 1; ; n++ {
		if p.dawdles && n%400 == 0 {
			time.Sleep(time.Duration(350+n%7*25) * time.Millisecond)
		}
		began := diary.Now()
		f, err := call.Read(context.Background())
		now := diary.Now()
		if err != nil {
			return
		}
		l := diary.Line{
			T: now, Ev: "play", Began: began, Stamped: now - time.Since(f.At), Who: f.From, What: f.Path,
			Kind: f.Kind.String(), Stay: f.Stay, Frame: int(f.Number), Layer: f.Layer, Key: f.Key, Ref: int(f.Ref), Sum: sum(f.Data),
		}
		if f.DecodeOnly {
			l.Ev = "decode"
		}
		p.diary.Add(l)
	}
}

func (p party) listen(call *harborline.Call) {
	for _, e := range call.Events() {
		switch e := e.(type) {
		case harborline.Lost:
			p.diary.Add(diary.Line{Ev: "lost", Who: e.From, Kind: e.Kind.String(), Stay: e.Stay, Frame: int(e.Frame), What: e.Why})
		case harborline.Message:
			p.diary.Add(diary.Line{Ev: "message", Who: e.From, Frame: int(binary.BigEndian.Uint32(e.Data)), Sum: sum(e.Data)})
		case harborline.Settled:
			body, _ := json.Marshal(harborline.Report{Ledgers: []harborline.Ledger{e.Ledger}})
			_, ledgers := api.Digest(body)
			p.diary.Add(diary.Line{Ev: "settled", Who: e.From, Kind: e.Kind, Ledgers: ledgers})
		case harborline.Decision, harborline.Forecast:
		default:
			p.diary.Add(diary.Line{Ev: "event", What: fmt.Sprintf("%T%+v", e, e)})
		}
	}
}

func noise(n int) []byte {
	b := make([]byte, n)
	rand.Read(b[copy(b, Mark):])
	return b
}

func sum(data []byte) string {
	s := sha256.Sum256(data)
	return hex.EncodeToString(s[:6])
}
