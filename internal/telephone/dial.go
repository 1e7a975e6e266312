package telephone

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/emiago/sipgo"
	"github.com/emiago/sipgo/sip"

	"github.com/harborline/harborline/internal/telephone/line"
)

// ringFor is how long a telephone is given to answer.
const ringFor = time.Minute

func (g *Gateway) startDialling(l *leg) error {
	by, release, err := g.openLine()
	if err == nil {
		go func() {
			b := &bridge{line: by}
			defer release(b.leave)
			g.dial(l, b)
		}()
	}
	return err
}

// dial joins first, so that no telephone rings for a call that would not have it.
func (g *Gateway) dial(l *leg, b *bridge) {
	ctx, end := context.WithCancelCause(l.ctx)
	defer end(nil)
	if err := b.join(ctx, g.config, l.asked.Token, end); err != nil {
		g.finish(l, err)
		return
	}
	go b.run(ctx, end)
	d, err := g.agent.invite(ctx, punctuation.Replace(l.asked.To), b.line, end)
	if err != nil {
		g.finish(l, err)
		return
	}
	defer g.agent.hangUp(d)
	if err := b.line.Dial(l.asked.Keys); err != nil {
		end(err)
	}
	g.talk(ctx, l, b)
}

// talk has a telephone in its call until ctx ends.
func (g *Gateway) talk(ctx context.Context, l *leg, b *bridge) {
	if ctx.Err() == nil {
		b.connect()
		g.legs.talk(l, b.line)
		g.config.Log.Info("a telephone is in its call", "leg", l.ID, "call", l.Call, "party", l.Party, "codec", b.line.Codec())
	}
	for {
		select {
		case key := <-b.line.Keys():
			g.legs.press(l, key)
		case <-ctx.Done():
			g.finish(l, context.Cause(ctx))
			return
		}
	}
}

func (g *Gateway) finish(l *leg, cause error) {
	e := endingOf(cause)
	g.legs.finish(l, e)
	g.config.Log.Info("a telephone call has ended", "leg", l.ID, "why", e.why, "detail", e.detail)
}

// invite rings a number until it answers. What the network says meanwhile is heard on the line.
func (a *agent) invite(ctx context.Context, number string, by *line.Line, end context.CancelCauseFunc) (*dialog, error) {
	ringing, cancel := context.WithTimeoutCause(ctx, ringFor, noAnswer)
	defer cancel()
	req := a.request(sip.INVITE, number, a.from())
	req.AppendHeader(sip.NewHeader("Content-Type", sdpType))
	req.SetBody(by.Offer())
	session, err := a.dialogs.WriteInvite(ringing, req)
	if err != nil {
		return nil, fmt.Errorf("the trunk cannot be reached: %w", err)
	}
	err = a.awaitAnswer(ringing, session, by)
	answer := session.InviteResponse
	if answer == nil || !answer.IsSuccess() { // it may have answered as we gave up
		session.Close()
		return nil, whyNotAnswered(ringing, err)
	}
	id, _ := sip.DialogIDFromResponse(answer)
	d := a.track(id, session, by, end)
	acking, cancel := context.WithTimeout(context.Background(), partWithin)
	defer cancel()
	if err = errors.Join(context.Cause(ringing), session.Ack(acking)); err == nil && (len(answer.Body()) > 0 || by.Codec() == "") {
		if err = by.Agree(answer.Body(), sourceOf(answer)); err != nil {
			err = fmt.Errorf("the trunk's answer cannot be used: %w", err)
		}
	}
	if err != nil {
		a.hangUp(d)
	}
	return d, err
}

// awaitAnswer begins its wait again at each word of progress, since the library gives up after ten and leaves the telephone ringing.
func (a *agent) awaitAnswer(ctx context.Context, session *sipgo.DialogClientSession, by *line.Line) error {
	progress := errors.New("it is still ringing")
	options := sipgo.AnswerOptions{Username: a.user(), Password: a.config.Password, OnResponse: func(r *sip.Response) error {
		if !r.IsProvisional() || r.StatusCode == sip.StatusTrying {
			return nil
		} else if len(r.Body()) > 0 {
			_ = by.Agree(r.Body(), sourceOf(r)) // only the final answer must do
		}
		return progress
	}}
	for {
		if err := session.WaitAnswer(ctx, options); err != progress {
			return err
		}
	}
}

func whyNotAnswered(ringing context.Context, err error) error {
	refused, ok := errors.AsType[*sipgo.ErrDialogResponse](err)
	switch {
	case ringing.Err() != nil:
		return context.Cause(ringing)
	case !ok:
		return fmt.Errorf("the trunk did not answer: %w", err)
	}
	e := ending{"failed", fmt.Sprintf("the trunk said %d %.80s", refused.Res.StatusCode, refused.Res.Reason)}
	switch refused.Res.StatusCode {
	case sip.StatusBusyHere, sip.StatusGlobalBusyEverywhere, sip.StatusGlobalDecline:
		e.why = "busy"
	case sip.StatusRequestTimeout, sip.StatusTemporarilyUnavailable:
		e.why = noAnswer.why
	case sip.StatusNotFound, sip.StatusAddressIncomplete, sip.StatusGlobalDoesNotExistAnywhere:
		e.why = "no_such_number"
	}
	return e
}
