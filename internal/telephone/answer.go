package telephone

import (
	"context"
	"errors"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/harborline/harborline/internal/telephone/line"
)

const (
	// A caller has pinTries, in pinWithin. A PIN that is left unfinished for keyWithin is begun again.
	pinTries, pinWithin, keyWithin = 3, 90 * time.Second, 15 * time.Second
	// farewell lets the last tones play.
	farewell = time.Second
)

// answer takes a call from outside, and asks for its PIN.
func (g *Gateway) answer(req *sip.Request, tx sip.ServerTransaction) {
	by, release, err := g.openLine()
	if err != nil {
		respond(req, tx, sip.StatusBusyHere, "Busy Here")
		return
	}
	b := &bridge{line: by}
	defer release(b.leave)
	ctx, end := context.WithCancelCause(g.ctx)
	defer end(nil)
	d := g.agent.accept(ctx, req, tx, by, end)
	if d == nil {
		return
	}
	defer g.agent.hangUp(d)
	go b.run(ctx, end)
	l, err := g.askPIN(ctx, b, callerOf(req))
	if err != nil {
		g.config.Log.Info("a caller was not let in", "from", req.Source(), "why", err)
		refuse(ctx, b)
		return
	}
	defer context.AfterFunc(l.ctx, func() { end(context.Cause(l.ctx)) })()
	if err := b.join(ctx, g.config, l.asked.Token, end); err != nil {
		g.finish(l, err)
		refuse(ctx, b)
		return
	}
	for len(by.Keys()) > 0 { // such as a # after the PIN
		<-by.Keys()
	}
	g.talk(ctx, l, b)
}

func callerOf(req *sip.Request) string {
	const longest = 64
	user := req.From().Address.User
	return user[:min(len(user), longest)]
}

func refuse(ctx context.Context, b *bridge) {
	b.play(wrongTones)
	select {
	case <-ctx.Done():
	case <-time.After(farewell):
	}
}

func (g *Gateway) askPIN(ctx context.Context, b *bridge, caller string) (*leg, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, pinWithin, errors.New("no PIN was given"))
	defer cancel()
	for tries := 0; ; {
		b.play(askTones)
		pin := readPIN(ctx, b.line)
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		} else if pin == "" {
			continue
		}
		l, err := g.legs.claim(caller, pin)
		if tries++; !errors.Is(err, errWrongPIN) || tries == pinTries {
			return l, err
		}
		b.play(wrongTones)
	}
}

// readPIN returns once it has every digit or a #, or with "" if the caller waits or presses * to begin again.
func readPIN(ctx context.Context, from *line.Line) (pin string) {
	for len(pin) < pinDigits {
		select {
		case <-ctx.Done():
			return ""
		case <-time.After(keyWithin):
			return ""
		case key := <-from.Keys():
			switch {
			case key == '*':
				return ""
			case key != '#':
				pin += string(key)
			case pin != "":
				return pin
			}
		}
	}
	return pin
}
