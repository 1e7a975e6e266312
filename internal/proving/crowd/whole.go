package crowd

import (
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/send"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

const (
	// goodClock is the error that the scenario format lets a runner vouch for.
	goodClock = 5 * time.Millisecond
	// timerSlack is the shortest sleep: Linux's default for a real process.
	timerSlack = 50 * time.Microsecond
)

// A whole terminal is an endpoint with the synthetic camera and microphone.
type whole struct {
	*endpoint.Endpoint
	party        *Party
	source       *media.Source
	log          *record.Log
	video, audio uint32 // the next ticks
}

func newWhole(now time.Duration, p *Party, networks []route.Network) *whole {
	c := p.Call
	w := &whole{party: p, source: media.New(p.random.Uint64(), media.Options{}), log: c.records.Log(p.Name())}
	w.log.Write(now, record.Join{Call: c.Name(), Party: p.Name()})
	w.Endpoint = endpoint.New(now, endpoint.Config{
		Call: c.Name(), Party: p.Name(), Region: p.Region(), Mirrors: c.stage.Mirrors,
		Stay: p.line.ID(), Controller: send.Controller{Reactive: c.stage.Reactive}, Rand: p.random, Events: w.event, Features: c.stage.Features,
	})
	w.SetNetworks(now, networks)
	return w
}

func (w *whole) event(now time.Duration, e event.Event) {
	switch e.(type) {
	case event.Lost, event.Ledger: // all that judging its frames needs
		w.log.Event(now, e)
	default:
		w.party.event(now, e)
	}
}

func (w *whole) Hangup(now time.Duration) {
	w.capture(now)
	w.Endpoint.Hangup(now)
}

func (w *whole) Poll(now time.Duration, send func(wire.Datagram)) (next time.Duration) {
	tick := w.capture(now)
	for again := true; again; {
		next, again = w.Endpoint.Poll(now, send), false
		for {
			now = w.party.Call.now()
			f, ok := w.Read(now)
			if !ok {
				break
			}
			w.play(now, f)
			again = true
		}
	}
	return max(min(next, tick), now+timerSlack)
}

// capture writes the ticks that are due, and returns the time of the next.
func (w *whole) capture(now time.Duration) time.Duration {
	c := w.party.Call
	for {
		tick := min(media.AudioTick(w.audio), media.VideoTick(w.video))
		at := c.dialled() + tick
		switch {
		case tick >= c.End-c.Dial:
			return now + time.Hour
		case at > now:
			return at
		case tick == media.AudioTick(w.audio):
			if w.audio%media.AudioRate == 0 {
				w.Vouch(now, 0, goodClock)
			}
			data := w.source.Audio(w.audio)
			w.log.Audio(at, w.audio, data)
			w.WriteAudio(now, at, data)
			w.audio++
		default:
			encodings := w.source.Video(w.video, w.Orders(now))
			w.log.Video(at, w.video, encodings)
			w.WriteVideo(now, at, encodings)
			w.video++
		}
	}
}

func (w *whole) play(now time.Duration, f frame.Played) {
	w.log.Played(now, f)
	if c := w.party.Call; f.Kind == event.Video && !f.DecodeOnly {
		s := c.stream(slotOf(f.From), w.party.Slot)
		s.play(now, c, c.dialled()+media.VideoTick(f.Number), now-s.last, strings.TrimPrefix(f.Path, "relay:"))
	}
}

// These are the promises that a call's own records can show. The rest are the fleet's to keep.
var (
	playPromises = []string{"order", "deadline", "real"}
	// countPromises do not bind a call in which nobody ever saw anybody: it was refused.
	countPromises = []string{"accounted", "reconciled"}
)

// judge scores a whole call as a call scenario of its own, and checks every frame.
func (c *Call) judge(line *record.Call) {
	line.Media = "packets"
	verdict, err := check.Run(c.asScenario(), c.records.Run())
	if err != nil {
		line.Broken = []string{"run: " + err.Error()}
		return
	}
	line.BadPct = verdict.BadPct
	promises := playPromises
	if slices.ContainsFunc(c.streams, func(s stream) bool { return s.first != 0 }) {
		promises = slices.Concat(playPromises, countPromises)
	}
	for _, name := range promises {
		if i := slices.IndexFunc(verdict.Broken, func(f check.Finding) bool { return f.Name == name }); i >= 0 {
			line.Broken = append(line.Broken, name+": "+verdict.Broken[i].What)
		}
	}
}

func (c *Call) asScenario() *scenario.Scenario {
	s := &scenario.Scenario{Name: c.Name(), Duration: c.End - c.Dial}
	for slot, caller := range c.Callers {
		n := scenario.Network{Name: NetworkName, Up: scenario.Clean(), Down: scenario.Clean()}
		if access := c.stage.Scenario.Fleet.Access; c.stage.LinksBegan != 0 && len(access) > 0 {
			n.Up, n.Down = access[caller.Access].Up, access[caller.Access].Down
			played := caller.From + c.dialled() - c.stage.LinksBegan
			n.Up.From, n.Down.From = n.Up.From+played, n.Down.From+played
		}
		s.Parties = append(s.Parties, scenario.Party{ID: PartyName(slot), Send: true, Networks: []scenario.Network{n}})
	}
	return s
}
