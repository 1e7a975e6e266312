package party

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"sync"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/proving/extras"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// playExtras plays the script's tracks and wants while capturing lasts, and its files while playing does.
func (s Script) playExtras(capturing, playing context.Context, c extrasCall) {
	c.epoch = s.Start.Add(-s.Extras.Stay[0])
	player := extras.Player{
		Script: s.Extras, Call: c, Log: s.Log, Epoch: record.TrueTime(c.epoch), Past: s.Past, MissedAfter: missedAfter,
		Seed: func(track string) uint64 { return s.seed(c.Party() + " " + track) },
	}
	var steps sync.WaitGroup
	defer steps.Wait()
	repeat := func(ctx context.Context, step extras.Step) {
		steps.Go(func() {
			for last := false; ; {
				next := step(time.Since(c.epoch))
				if last || next == extras.Never {
					return
				}
				last = !sleepUntil(ctx, c.epoch.Add(next))
			}
		})
	}
	for _, step := range append(player.Publishing(), player.Wanting()) {
		repeat(capturing, step)
	}
	for _, step := range append(player.Sending(), player.Receiving()) {
		repeat(playing, step)
	}
}

func (s Script) seed(of string) uint64 { return s.Seed<<32 | uint64(crc32.ChecksumIEEE([]byte(of))) }

type extrasCall struct {
	*harborline.Call
	offers <-chan harborline.FileOffer
	epoch  time.Time
}

func (c extrasCall) Publish(t scenario.Track) (extras.Track, error) {
	track, err := c.Call.Publish(t.Name, harborline.TrackOptions{Content: t.Content, Priority: harborline.Priority(t.Priority)})
	return extrasTrack{track, c.epoch}, err
}

func (c extrasCall) OfferFile(to string, f harborline.FileInfo, hurry bool) (extras.Outgoing, error) {
	file, err := c.Call.OfferFile(to, f)
	if err == nil {
		file.Hurry(hurry)
	}
	return outgoing{file}, err
}

func (c extrasCall) NextFile() (_ extras.Incoming, offer harborline.FileOffer) {
	for len(c.offers) > 0 {
		offer = <-c.offers
		if file, err := c.AcceptFile(offer.ID); err == nil {
			return incoming{file}, offer
		}
	}
	return nil, offer
}

type extrasTrack struct {
	*harborline.Track
	epoch time.Time
}

func (t extrasTrack) WriteVideo(at time.Duration, encodings []harborline.Encoding) {
	t.Track.WriteVideo(t.epoch.Add(at), encodings...)
}

func (t extrasTrack) WriteAudio(at time.Duration, data []byte) {
	t.Track.WriteAudio(t.epoch.Add(at), data)
}

type (
	outgoing struct{ *harborline.OutgoingFile }
	incoming struct{ *harborline.IncomingFile }
)

func (f outgoing) Write(b []byte) (int, error) {
	return atOnce(b, func(ctx context.Context, b []byte) (int, error) {
		if len(b) == 0 {
			return 0, cmp.Or(f.Wait(ctx), io.EOF)
		}
		return f.OutgoingFile.Write(ctx, b)
	})
}

func (f incoming) Read(b []byte) (int, error) { return atOnce(b, f.ReadContext) }

// atOnce does what can be done without waiting.
func atOnce(b []byte, do func(context.Context, []byte) (int, error)) (int, error) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	n, err := do(ctx, b)
	if errors.Is(err, context.Canceled) {
		err = nil
	}
	return n, err
}
