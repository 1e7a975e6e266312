package sim

import (
	"cmp"
	"io"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/bulk"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/share"
	"github.com/harborline/harborline/internal/proving/extras"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// startExtras plays a party's limits, tracks, wants and files.
func (p *party) startExtras() {
	w := p.world
	if p.offers = nil; !w.scenario.HasExtras() {
		return
	}
	p.endpoint.SetLimits(endpoint.Limits(p.spec.Limits)) // the scenario was validated
	player := extras.Player{
		Script: extras.ScriptOf(w.scenario, p.spec), Call: extrasCall{p}, Log: p.log, Epoch: Epoch, Past: w.Records()[p.id],
		Seed: func(track string) uint64 { return w.random("media " + p.id + " " + track).Uint64() },
	}
	var repeat func(step extras.Step, goOn func() bool, then func())
	repeat = func(step extras.Step, goOn func() bool, then func()) {
		defer then()
		if !goOn() {
			return
		}
		if next := step(w.Now()); next != extras.Never {
			p.after(next-w.Now(), func() { repeat(step, goOn, then) })
		}
	}
	inCall := func() bool { return !p.hungUp }
	for _, step := range player.Publishing() {
		repeat(step, inCall, p.poll)
	}
	repeat(player.Wanting(), inCall, func() {})
	for _, step := range append(player.Sending(), player.Receiving()) {
		if w.scenario.HasFiles() {
			repeat(step, func() bool { return true }, p.poll)
		}
	}
}

type extrasCall struct{ *party }

func (c extrasCall) Publish(t scenario.Track) (extras.Track, error) {
	track, err := c.endpoint.Publish(c.now(), event.Track{Name: t.Name, Content: t.Content}, share.Priority(t.Priority))
	return extrasTrack{c.party, track}, err
}

func (c extrasCall) Want(from, track string, w endpoint.Want) error {
	return c.endpoint.Want(c.now(), from, track, w)
}

func (c extrasCall) OfferFile(to string, f event.File, hurry bool) (extras.Outgoing, error) {
	file, err := c.endpoint.OfferFile(c.now(), to, f)
	if err == nil {
		file.Hurry = hurry
	}
	return outgoing{file}, err
}

func (c extrasCall) NextFile() (_ extras.Incoming, offer event.FileOffer) {
	for len(c.offers) > 0 {
		offer, c.offers = c.offers[0], c.offers[1:]
		if file, err := c.endpoint.OfferedFile(offer.ID); err == nil {
			file.Accept()
			return incoming{file}, offer
		}
	}
	return nil, offer
}

type extrasTrack struct {
	*party
	track *endpoint.Track
}

func (t extrasTrack) Orders() []frame.Order { return t.track.Orders(t.now()) }
func (t extrasTrack) Close()                { t.track.Close(t.now()) }

func (t extrasTrack) WriteVideo(at time.Duration, encodings []frame.Encoding) {
	t.track.WriteVideo(t.now(), t.clock.read(at), encodings)
}

func (t extrasTrack) WriteAudio(at time.Duration, data []byte) {
	t.track.WriteAudio(t.now(), t.clock.read(at), data)
}

type (
	outgoing struct{ *bulk.Outgoing }
	incoming struct{ *bulk.Incoming }
)

func (f outgoing) Write(b []byte) (int, error) { return f.Outgoing.Write(b), endOf(f.Outcome) }

func (f incoming) Read(b []byte) (int, error) {
	n := f.Incoming.Read(b)
	return n, endOf(f.Outcome)
}

func endOf(how bulk.Outcome) error {
	if how == bulk.Open {
		return nil
	}
	return cmp.Or(how.Err(), io.EOF)
}
