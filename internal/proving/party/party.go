// Package party plays one party's part in a call, with synthetic media, and
// records what it sent and got. It uses the public SDK as an application would.
package party

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/extras"
	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// goodClock is the error that the scenario format lets a runner vouch for.
	goodClock  = 5 * time.Millisecond
	vouchEvery = time.Second
	// patience is how long an interrupted party still tries to settle and report.
	patience = 5 * time.Second
)

// Forever is a Duration that lasts until the party is interrupted.
const Forever = time.Duration(math.MaxInt64 / 4)

// A Script is what one party does.
type Script struct {
	URL, Token string
	Options    harborline.Options
	Rig        driver.Rig

	// Start is when it dials. It captures for Duration, and then has Linger to get its report acknowledged.
	Start            time.Time
	Duration, Linger time.Duration

	// Seed is the scenario's. Each party makes its own media from it.
	Seed    uint64
	Encoder media.Options
	// Capture, if set, replaces the synthetic media. It writes and records frames until its context ends.
	Capture func(context.Context, *harborline.Call)
	// Extras, if set, are its limits, tracks, wants and files.
	Extras *extras.Script
	// Vouch tells the SDK that the system's clock is good.
	Vouch bool

	Log *record.Log
	// Hear, if set, is told every event.
	Hear func(harborline.Event)
	// Past is what the log held already, if the party was killed and started again.
	Past []record.Entry
}

// Play follows the script. If ctx ends first, the party hangs up early.
func Play(ctx context.Context, s Script) error {
	if len(s.Past) > 0 && time.Now().After(s.end()) {
		finishing, cancel := s.finishing(ctx)
		defer cancel()
		return s.resubmit(finishing)
	}
	call, err := Dial(ctx, s)
	if err == nil {
		_, err = Perform(ctx, call, s)
	}
	return err
}

// Dial is the first half of Play: it joins when the script says to.
func Dial(ctx context.Context, s Script) (*harborline.Call, error) {
	sleepUntil(ctx, s.Start)
	call, err := harborline.Join(driver.WithRig(ctx, s.Rig), s.URL, s.Token, s.Options)
	if err == nil {
		s.Log.Write(record.TrueTime(time.Now()), record.Join{Call: call.ID(), Party: call.Party()})
	}
	return call, err
}

// Perform is the second half: it captures, plays and hangs up.
func Perform(ctx context.Context, call *harborline.Call, s Script) (harborline.Report, error) {
	finishing, cancel := s.finishing(ctx)
	defer cancel()
	playing, ended := context.WithCancel(finishing)
	capturing, interrupt := context.WithCancel(playing)
	defer context.AfterFunc(ctx, interrupt)()

	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() {
		defer ended()
		s.watch(call)
	})
	offers := make(chan harborline.FileOffer, wire.Places*harborline.MaxOpenFiles)
	beside.Go(func() { s.listen(call, offers) })
	if s.Extras != nil {
		call.SetLimits(harborline.Limits(s.Extras.Limits)) // the scenario was validated
		beside.Go(func() { s.playExtras(capturing, playing, extrasCall{Call: call, offers: offers}) })
	}
	if s.Vouch {
		call.Vouch(0, goodClock)
		beside.Go(func() { keepVouching(playing, call) })
	}
	if s.Capture != nil {
		filming, cut := context.WithDeadline(capturing, s.end())
		defer cut()
		s.Capture(filming, call)
	} else if !s.Options.ReceiveOnly {
		s.capture(capturing, call, media.New(s.seed(call.Party()), s.Encoder))
	}
	sleepUntil(capturing, s.end())
	if ctx.Err() != nil {
		var stop context.CancelFunc
		finishing, stop = context.WithTimeout(finishing, patience) // a deadline lets Hangup plan
		defer stop()
	}
	return call.Hangup(finishing)
}

// finishing outlasts ctx, so that an interrupted party still settles and reports.
func (s Script) finishing(ctx context.Context) (context.Context, context.CancelFunc) {
	finishing, cancel := context.WithDeadline(context.WithoutCancel(ctx), s.end().Add(s.Linger))
	unhook := context.AfterFunc(ctx, func() { time.AfterFunc(patience, cancel) })
	return finishing, func() { unhook(); cancel() }
}

func (s Script) end() time.Time { return s.Start.Add(s.Duration) }

func (s Script) watch(call *harborline.Call) {
	for {
		f, err := call.Read(context.Background())
		if err != nil {
			return
		}
		s.Log.Played(record.TrueTime(f.At), frame.Played{
			From: f.From, Kind: f.Kind, TrackName: f.Track, Number: f.Number, Encoding: f.Encoding, Path: f.Path, DecodeOnly: f.DecodeOnly,
		})
	}
}

func (s Script) listen(call *harborline.Call, offers chan<- harborline.FileOffer) {
	for at, e := range call.Events() {
		if offer, ok := e.(harborline.FileOffer); ok && len(offers) < cap(offers) {
			offers <- offer
		}
		if s.Hear != nil {
			s.Hear(e)
		}
		if r, ok := e.(harborline.Reported); ok {
			s.logReport(at, r.ID, r.Acked)
		} else {
			s.Log.Event(record.TrueTime(at), e)
		}
	}
}

func (s Script) logReport(at time.Time, id string, acked bool) {
	line := record.Report{ID: id, State: record.Submitted}
	if acked {
		line.State = record.Acked
	}
	s.Log.Write(record.TrueTime(at), line)
}

// resubmit is all that is left to do for a party that comes back after the call.
func (s Script) resubmit(ctx context.Context) error {
	acked, err := harborline.Resubmit(ctx, s.Options.Outbox)
	for _, r := range acked {
		s.logReport(time.Now(), r.ID(), true)
	}
	reported := slices.ContainsFunc(s.Past, func(e record.Entry) bool { _, ok := e.Line.(record.Report); return ok })
	if !reported && len(acked) == 0 && err == nil {
		return errors.New("the call ended while this party was down, so it has no report")
	}
	return err
}

func keepVouching(ctx context.Context, call *harborline.Call) {
	for sleepUntil(ctx, time.Now().Add(vouchEvery)) {
		call.Vouch(0, goodClock)
	}
}

// sleepUntil reports false if ctx has ended.
func sleepUntil(ctx context.Context, t time.Time) bool {
	return wait.For(ctx, time.Until(t)) && ctx.Err() == nil
}
