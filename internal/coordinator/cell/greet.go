package cell

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A Greeting is a party's Hello, with what its token says.
type Greeting struct {
	Who   registrar.Caller
	Hello meet.Hello
	// Distrust is auth.ErrForged or auth.ErrRetired, or wraps one, if the token's key is no longer good. It may have been when its party joined.
	Distrust error
	// PassesOn says that another member is to answer, since this one's disk is sick.
	PassesOn bool
}

// A Line is whatever brought a Greeting.
type Line interface {
	// Admit charges the request to its party, once a place has proved whose it is. Its error is returned as it is.
	Admit() error
	// Crowded reports that there is no room to hold the request of a party that has a place.
	Crowded() bool
	// Stopping ends a hold.
	Stopping() <-chan struct{}
	// Withdraw is told of a stay that has left, and that never had its place.
	Withdraw()
	// OfferWatch adds an offer to a Welcome, if there is room for a watch.
	OfferWatch(meet.Welcome) meet.Welcome
}

// ErrPassOn is returned once a Greeting that PassesOn has been found fit for that.
var ErrPassOn = errors.New("another coordinator must answer")

// A TokenError is for a token that is of no more use.
type TokenError struct{ Why error }

func (e TokenError) Error() string { return e.Why.Error() }

// A TooOften is for a token that must wait before it joins again.
type TooOften struct{ Wait time.Duration }

func (TooOften) Error() string { return "this token has joined too often" }

// Greet answers a Hello, which may mean holding it until there is news. Its errors are those above, the registrar's, or ones that may pass.
func (c *Cell) Greet(ctx context.Context, g Greeting, line Line) (meet.Welcome, error) {
	who, h := g.Who, g.Hello
	if c.Backlog().Waiting >= mostErrands {
		return meet.Welcome{}, ErrBusy
	} else if errors.Is(g.Distrust, auth.ErrForged) {
		return c.removalsOr(ctx, g.Distrust, g, line)
	} else if err := c.mayEnter(ctx, g, line); err != nil {
		return meet.Welcome{}, err
	}
	held, answer, err := c.enter(ctx, g)
	if c.propose(answer.Propose); errors.Is(err, registrar.ErrExpired) {
		if w := c.displaced(who, h); w.Refused != "" {
			return w, nil
		}
		return c.removalsOr(ctx, auth.ErrExpired, g, line)
	} else if err != nil {
		return meet.Welcome{}, err
	}
	if held != nil {
		if err := c.stay(ctx, g, line, held, answer.Hold); err != nil {
			return meet.Welcome{}, err
		}
	}
	if h.Left && h.Place == nil {
		line.Withdraw()
	}
	if err := ctx.Err(); err != nil { // nobody is left to sign anything for
		return meet.Welcome{}, err
	}
	w := c.welcome(who, h)
	if g.newcomer() && w.Pending && w.Replaces == 0 {
		if err := c.whyNoPlace(who, h); err != nil {
			return meet.Welcome{}, err
		}
	}
	w.Partial = w.Partial || c.group.Err() != nil
	if err := c.TellForgotten(ctx, &w, h.Met); err != nil {
		return meet.Welcome{}, err
	}
	w.RevokedRelays = c.keys.Revoked()
	return line.OfferWatch(w), nil
}

func (g Greeting) newcomer() bool { return g.Hello.Place == nil && !g.Hello.Left }

// mayEnter says why a Hello must not reach the registrar, if it must not.
func (c *Cell) mayEnter(ctx context.Context, g Greeting, line Line) error {
	who, h := g.Who, g.Hello
	if g.Distrust != nil {
		if _, joined := c.Removals(who, h); !joined || h.Trial {
			return TokenError{g.Distrust}
		} else if err := line.Admit(); err != nil {
			return err
		}
	}
	if g.PassesOn {
		return ErrPassOn
	}
	if wait := c.joins.Wait(c.Steady(), joiner(who.Call, who.Party, seconds(who.Issued))); wait > 0 && !h.Left && !h.Trial {
		if _, joined := c.Removals(who, h); !joined {
			return TooOften{wait}
		}
	}
	if g.newcomer() {
		if err := c.DoubtExpiry(dateOf(who.Expires)); err != nil {
			return err
		}
	}
	if err := c.mayGrant(ctx, h); err != nil {
		return err
	} else if h.Trial && c.excludes(who.Signer) {
		return roster.ErrUntrusted
	}
	return nil
}

// stay waits in a hold, if that is of use, and leaves it.
func (c *Cell) stay(ctx context.Context, g Greeting, line Line, held *hold, most time.Duration) error {
	defer c.leave(g.Who, held)
	if g.newcomer() && c.whyNoPlace(g.Who, g.Hello) != nil {
		most = min(most, leaderlessHold)
	}
	if len(c.Unrecorded(g.Hello.Met)) > 0 {
		return nil
	} else if !g.newcomer() && line.Crowded() {
		return ErrBusy // its note has been taken all the same
	}
	select {
	case <-held.woken:
	case <-time.After(most):
	case <-ctx.Done():
	case <-line.Stopping():
	}
	return nil
}

// removalsOr refuses a token that is no longer good. A party that joined while it was must still hear of removals.
func (c *Cell) removalsOr(ctx context.Context, why error, g Greeting, line Line) (meet.Welcome, error) {
	who, h := g.Who, g.Hello
	w, ok := c.Removals(who, h)
	if !ok {
		return meet.Welcome{}, TokenError{why}
	} else if err := line.Admit(); err != nil {
		return meet.Welcome{}, err
	} else if h.Left {
		g.Hello.Wait = false
		held, answer, _ := c.enter(ctx, g) // or it would stay listed
		if c.propose(answer.Propose); held != nil {
			c.leave(who, held)
		}
	} else if h.Wait && w.Refused == "" && len(w.Removals) == 0 && wait.For(ctx, BareHold) {
		w, _ = c.Removals(who, h)
	}
	if err := c.TellForgotten(ctx, &w, h.Met); err != nil {
		return meet.Welcome{}, err
	}
	return line.OfferWatch(w), nil
}

// Trial returns a Welcome with a ticket that is good for no real call.
func (c *Cell) Trial(name string, life time.Duration) meet.Welcome {
	return c.welcome(registrar.Caller{Call: name, Expires: time.Duration(c.date().Add(life).UnixNano())}, meet.Hello{Trial: true})
}

// leaderlessHold is the most that a newcomer waits to be told that there is no majority.
const leaderlessHold = 500 * time.Millisecond

// BareHold paces a waiting Hello that no news will wake.
const BareHold = time.Second

// mayGrant keeps a coordinator that cannot give a good ticket from giving any. It learns that only from the others.
func (c *Cell) mayGrant(ctx context.Context, h meet.Hello) error {
	if h.Place == nil && !h.Left && !h.Trial {
		select {
		case <-c.vetted:
		case <-time.After(leaderlessHold):
			return NoMajority(c.group.Err())
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return c.Unfit()
}

// whyNoPlace says why a newcomer waits, unless that is only for a roll or a commit.
func (c *Cell) whyNoPlace(who registrar.Caller, h meet.Hello) error {
	if err := c.group.Err(); err != nil {
		return NoMajority(err)
	}
	return c.defers(who, h)
}

// enter takes a Hello, unless it is a newcomer's whose client has gone. If its answer should wait, it returns a hold, which the caller must leave.
func (c *Cell) enter(ctx context.Context, g Greeting) (held *hold, answer registrar.Answer, err error) {
	c.forParty(func() {
		if err = ctx.Err(); err != nil && g.newcomer() {
			return
		}
		c.keepDate()
		answer, err = c.registrar.Hello(c.Now(), g.Who, g.Hello)
		for _, party := range answer.Wake {
			c.wake(place{g.Who.Call, party})
		}
		if err == nil && answer.Hold != 0 {
			held = c.await(place{g.Who.Call, g.Who.Party})
		}
	})
	return held, answer, err
}

func (c *Cell) welcome(who registrar.Caller, h meet.Hello) (w meet.Welcome) {
	c.forParty(func() {
		if w = c.registrar.Welcome(c.Now(), who, h); w.Seat != 0 && !h.Trial {
			w.WatchKey = c.registrar.WatchKey(who, w.Seat)
		}
	})
	w.Seldom = h.Features.Has(feature.Calm)
	return w
}

func (c *Cell) defers(who registrar.Caller, h meet.Hello) (err error) {
	c.forParty(func() { err = c.registrar.Defers(c.Now(), who, h) })
	return err
}

func (c *Cell) excludes(signer string) (excluded bool) {
	c.forParty(func() { excluded = c.registrar.Roster().Keys().Excludes(signer) })
	return excluded
}

func (c *Cell) displaced(who registrar.Caller, h meet.Hello) meet.Welcome {
	w := meet.Welcome{Answers: h.Note.Version, InTouch: h.InTouch}
	c.forParty(func() {
		if c.registrar.Removed(who) == "" {
			w.Refused = c.registrar.Displaced(who, h)
		}
	})
	return w
}

// Removals returns a Welcome with nothing but those of its call, if a Hello shows a place.
func (c *Cell) Removals(who registrar.Caller, h meet.Hello) (w meet.Welcome, placed bool) {
	c.forParty(func() { w, placed = c.registrar.Removals(who, h) })
	w.Seldom = h.Features.Has(feature.Calm)
	return w, placed
}
