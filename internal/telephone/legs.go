package telephone

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/sys/ration"
	"github.com/harborline/harborline/internal/telephone/line"
)

const (
	// A leg that has ended can be read for keptFor, unless there are mostLegs.
	keptFor, mostLegs = time.Hour, 20_000
	// mostPressed is how many of a telephone's last keys are kept.
	mostPressed = 64

	// With mostPINs valid, a guess is right once in ten million. At guessEvery, that is once a year.
	pinDigits, mostPINs    = 10, 1000
	guessEvery, guessBurst = 3 * time.Second, 60
	// One caller's number has callerBurst wrong guesses, and then one each callerEvery.
	callerEvery, callerBurst = 2 * time.Minute, 6
)

// The states of a leg.
const (
	waiting = "waiting"
	ringing = "ringing"
	talking = "talking"
	ended   = "ended"
)

// A Leg is one telephone's way into a call, as the backend reads it.
type Leg struct {
	ID    string `json:"id"`
	Call  string `json:"call"`
	Party string `json:"party"`
	State string `json:"state"`
	// Why and Detail say how its last telephone call ended.
	Why    string `json:"why,omitempty"`
	Detail string `json:"detail,omitempty"`
	// PIN lets a caller in until Expires.
	PIN     string    `json:"pin,omitempty"`
	Expires time.Time `json:"expires,omitzero"`
	// Keys are the last that the telephone pressed in the call.
	Keys string `json:"keys,omitempty"`
}

// A leg's fields are guarded by its legs.
type leg struct {
	Leg
	asked Request
	// ctx ends when the backend or the gateway ends the leg.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// line is nil unless it is talking.
	line    *line.Line
	endedAt time.Time
}

// legs are those that the backend has asked for.
type legs struct {
	mu          sync.Mutex
	byID, byPIN map[string]*leg
	began       time.Time
	// These count wrong guesses.
	guesses  ration.Rate[struct{}]
	byCaller ration.Rate[string]
	swept    time.Time
}

func newLegs() *legs {
	return &legs{
		byID: map[string]*leg{}, byPIN: map[string]*leg{}, began: time.Now(),
		guesses: ration.Rate[struct{}]{Every: guessEvery, Burst: guessBurst}, byCaller: ration.Rate[string]{Every: callerEvery, Burst: callerBurst},
	}
}

var (
	errTaken    = errors.New("a leg of that id was asked for with another body")
	errTooMany  = fmt.Errorf("there are %d PINs or %d legs already", mostPINs, mostLegs)
	errWrongPIN = errors.New("the PIN is wrong")
	errGuessing = errors.New("too many PINs have been wrong")
)

// add returns the leg that has the same id already, if there is one. Otherwise it calls admit, and unless that fails takes the new one.
func (all *legs) add(l *leg, admit func() error) (_ Leg, isNew bool, _ error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.sweep(); all.byID[l.ID] != nil {
		if l.asked != all.byID[l.ID].asked {
			return Leg{}, false, errTaken
		}
		return all.byID[l.ID].Leg, false, nil
	}
	if len(all.byID) >= mostLegs || l.State == waiting && len(all.byPIN) >= mostPINs {
		return Leg{}, false, errTooMany
	} else if err := admit(); err != nil {
		return Leg{}, false, err
	}
	if all.byID[l.ID] = l; l.State == waiting {
		for l.PIN == "" || all.byPIN[l.PIN] != nil {
			l.PIN = drawPIN()
		}
		all.byPIN[l.PIN] = l
	}
	return l.Leg, true, nil
}

func drawPIN() string {
	n, _ := rand.Int(rand.Reader, new(big.Int).Exp(big.NewInt(10), big.NewInt(pinDigits), nil)) // the reader never fails
	return fmt.Sprintf("%0*d", pinDigits, n)
}

// sweep ends the legs whose PINs have expired, and forgets old ones.
func (all *legs) sweep() {
	now := time.Now()
	for _, l := range all.byPIN {
		if l.State == waiting && !now.Before(l.Expires) {
			all.end(l, expired)
		}
	}
	keep := keptFor
	if len(all.byID) >= mostLegs {
		keep = time.Minute
	}
	if now.Sub(all.swept) >= time.Second {
		all.swept = now
		maps.DeleteFunc(all.byID, func(_ string, l *leg) bool { return l.State == ended && now.Sub(l.endedAt) > keep })
	}
}

func (all *legs) end(l *leg, e ending) {
	delete(all.byPIN, l.PIN)
	l.cancel(e)
	l.State, l.Why, l.Detail, l.PIN, l.endedAt = ended, e.why, e.detail, "", time.Now()
}

// with calls f on a leg, if there is one of that id, and returns it as it then is.
func (all *legs) with(id string, f func(*leg)) (_ Leg, found bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.sweep(); all.byID[id] == nil {
		return Leg{}, false
	}
	f(all.byID[id])
	return all.byID[id].Leg, true
}

// claim takes a waiting leg for a caller. While guesses have run out it looks at no PIN, or those would be guesses too.
func (all *legs) claim(caller, pin string) (*leg, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	now := time.Since(all.began)
	if all.byCaller.Wait(now, caller) > 0 || all.guesses.Wait(now, struct{}{}) > 0 {
		return nil, errGuessing
	}
	all.sweep()
	l := all.byPIN[pin]
	if l == nil || l.State != waiting {
		all.byCaller.Spend(now, caller)
		all.guesses.Spend(now, struct{}{})
		return nil, errWrongPIN
	}
	l.State, l.Why, l.Detail = ringing, "", ""
	return l, nil
}

func (all *legs) talk(l *leg, by *line.Line) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if l.State == ringing {
		l.State, l.line = talking, by
	}
}

func (all *legs) press(l *leg, key byte) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l.Keys = l.Keys[max(len(l.Keys)-mostPressed+1, 0):] + string(key)
}

// finish follows a telephone call. Its PIN works again, for a line that dropped, unless the party is no longer let in.
func (all *legs) finish(l *leg, e ending) {
	all.mu.Lock()
	defer all.mu.Unlock()
	barred := map[string]bool{"removed": true, "call_ended": true, "token_expired": true, "token_refused": true}
	switch l.line = nil; {
	case l.State == ended:
	case l.PIN != "" && !barred[e.why]:
		l.State, l.Why, l.Detail = waiting, e.why, e.detail
	default:
		all.end(l, e)
	}
}
