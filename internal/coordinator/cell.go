package coordinator

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/mirror"
	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/sys/ration"
	"github.com/harborline/harborline/internal/sys/wait"
)

// The largest bodies, with room for JSON and base64.
const (
	maxHello = 2 * registrar.MaxNote
	maxEntry = 4 << 10
	// maxPublication has room for 150,000 seats.
	maxPublication = 2 << 20
)

// A cell gives the registrar a clock, a lock, and somewhere for Hellos to wait.
type cell struct {
	born      time.Time
	tokenLife time.Duration
	// forgetting is the second up to which the store has been told that removals are kept only for that.
	forgetting atomic.Int64
	// date is the coordinators', and stepped is how far it has been found to be from the clock that began at born.
	date    func() time.Time
	stepped atomic.Int64

	// parties queue for this first, so that the log, the other registrars and the relays wait behind only one of them.
	parties   sync.Mutex
	mu        sync.Mutex
	registrar *registrar.Registrar
	held      map[place]*hold
	// unreadable is set once the log has had an entry that this release cannot apply.
	unreadable atomic.Pointer[error]
	// misfitAt is when a relay of another protocol last reported, by steady.
	misfitAt    atomic.Int64
	misfitCalls [1 << 14]atomic.Int64
	// joins are counted from the log, so they are the whole cluster's.
	joins ration.Rate[holder]

	watches udpWatches
	// queued says, for each coordinator, that the registrar has a batch for it.
	queued []chan struct{}
}

// A hold is shared by a party's waiting Hellos, of which it has one for each network.
type hold struct {
	woken   chan struct{}
	waiters int
}

// A place with no party is where a call's watches wait.
type place struct {
	call, party string
}

func newCell(c Config) *cell {
	l, keys := &cell{born: time.Now(), tokenLife: c.TokenLife, date: time.Now, held: map[place]*hold{}}, c.Keys
	l.registrar = registrar.New(registrar.Config{
		ID: c.Store.ID, Coordinators: len(c.Store.Peers), Started: l.now(), Queued: l.markQueued, TokenLife: c.TokenLife,
		Secret: keys.Secret, Fleet: keys.FleetKey(), Distances: c.Distances,
	})
	for range c.Store.Peers {
		l.queued = append(l.queued, make(chan struct{}, 1))
	}
	l.joins.Every, l.joins.Burst = joinEvery, joinsAtOnce
	l.watches.Watches = mirror.NewWatches(registrar.WatchSecret(keys.Secret))
	return l
}

// steady never steps, whatever is done to the date.
func (l *cell) steady() time.Duration { return time.Duration(l.born.UnixNano()) + time.Since(l.born) }

// now is the registrar's time. It steps only when the registrar is replaced.
func (l *cell) now() time.Duration { return l.steady() + time.Duration(l.stepped.Load()) }

// mostDrift is how wrong the registrar's date may be: no more than parties allow each other's tokens.
const mostDrift = 10 * time.Second

// keepDate starts the registrar again if the date has been put right, since all that it remembers is dated wrongly. It needs the lock.
func (l *cell) keepDate() {
	before := l.now()
	if date := time.Duration(l.date().UnixNano()); date < before-mostDrift || date > l.now()+mostDrift {
		l.stepped.Add(int64(date - before))
		l.registrar.Restart(l.now())
		l.wakeAll()
	}
}

func (l *cell) lockForParty() {
	l.parties.Lock()
	defer l.parties.Unlock()
	l.mu.Lock()
}

// with runs a function on the registrar, at the registrar's time.
func (l *cell) with(f func(d *registrar.Registrar, now time.Duration)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f(l.registrar, l.now())
}

// read returns what a function makes of the roster.
func read[T any](l *cell, f func(*roster.State) T) T {
	l.mu.Lock()
	defer l.mu.Unlock()
	return f(l.registrar.Roster())
}

// enter takes a Hello. If its answer should wait, it returns a hold, which the caller must leave.
func (l *cell) enter(who registrar.Caller, h meet.Hello) (*hold, registrar.Answer, error) {
	l.lockForParty()
	defer l.mu.Unlock()
	l.keepDate()
	answer, err := l.registrar.Hello(l.now(), who, h)
	for _, party := range answer.Wake {
		l.wake(place{who.Call, party})
	}
	if err != nil || answer.Hold == 0 {
		return nil, answer, err
	}
	return l.await(place{who.Call, who.Party}), answer, nil
}

// await needs the lock.
func (l *cell) await(here place) *hold {
	if l.held[here] == nil {
		l.held[here] = &hold{woken: make(chan struct{})}
	}
	l.held[here].waiters++
	return l.held[here]
}

func seconds(t time.Duration) int64 { return int64(t / time.Second) }

func (l *cell) wake(p place) {
	if h := l.held[p]; h != nil {
		close(h.woken)
		delete(l.held, p)
	}
}

func (l *cell) wakeAll() {
	for p := range l.held {
		l.wake(p)
	}
}

func (l *cell) leave(who registrar.Caller, h *hold) {
	l.lockForParty()
	defer l.mu.Unlock()
	here := place{who.Call, who.Party}
	if h.waiters--; h.waiters == 0 && l.held[here] == h {
		delete(l.held, here)
	}
}

func (l *cell) welcome(who registrar.Caller, h meet.Hello) meet.Welcome {
	l.lockForParty()
	defer l.mu.Unlock()
	w := l.registrar.Welcome(l.now(), who, h)
	if w.Seat != 0 && !h.Trial {
		w.WatchKey = l.registrar.WatchKey(who, w.Seat)
	}
	return w
}

func (l *cell) defers(who registrar.Caller, h meet.Hello) error {
	l.lockForParty()
	defer l.mu.Unlock()
	return l.registrar.Defers(l.now(), who, h)
}

func (l *cell) excludes(signer string) bool {
	l.lockForParty()
	defer l.mu.Unlock()
	return l.registrar.Roster().Keys().Excludes(signer)
}

func (l *cell) table() []table.Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	return append([]table.Entry{}, l.registrar.Table(l.now())...)
}

func (s *server) greet(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	if refused := s.turns.pass(r.Context()); refused != nil {
		return nil, refused
	}
	claims, err := s.claims(r)
	untrusted, retired := errors.Is(err, auth.ErrForged), errors.Is(err, auth.ErrRetired) // perhaps only since its party joined
	if untrusted {
		claims, _ = auth.Peek(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
	} else if err != nil && !retired && !errors.Is(err, auth.ErrExpired) { // the registrar knows whether it joined in time
		return nil, refuseToken(err)
	} else if claims.Scope != backend.Join {
		return nil, refuse(http.StatusForbidden, "forbidden", "this needs a join token")
	}
	var h meet.Hello
	if refused := readJSON(w, r, maxHello, &h); refused != nil && (untrusted || retired) {
		return nil, refuseToken(err)
	} else if refused != nil {
		return nil, refused
	}
	if mismatch := meet.CheckProtocol(h.Protocol); mismatch != nil && err != nil {
		return nil, refuseToken(err)
	} else if mismatch != nil {
		if h.InTouch {
			s.cell.misfitIn(claims.Call).Store(int64(s.cell.steady()))
		}
		return misfit(r.Context(), h, mismatch)
	}
	issued := claims.Issued.Sub(time.Unix(0, 0))
	who := registrar.Caller{Call: claims.Call, Party: claims.Party, Issued: issued, Signer: claims.Signer, Profile: claims.Profile}
	who.Expires = min(claims.Expires.Sub(time.Unix(0, 0)), issued+cmp.Or(s.cell.tokenLife, MaxTokenLife)) // or its certificate and ticket would outlast the memory of its removal
	if !claims.Since.IsZero() {
		who.Since = max(claims.Since.Sub(time.Unix(0, 0)), time.Second)
	}
	if untrusted && s.ofFormerKeys(r, who, h) {
		return meet.Welcome{Answers: h.Note.Version, InTouch: h.InTouch, Refused: meet.Removed}, nil
	} else if h.Watch != 0 {
		return s.watch(w, r, who, h)
	} else if untrusted {
		return s.removalsOr(r, err, who, h)
	}
	if retired {
		if _, joined := s.cell.removals(who, h); !joined || h.Trial {
			return nil, refuseToken(err)
		} else if refused := s.admit(r, claims); refused != nil {
			return nil, refused
		}
	}
	if s.passesOn(r) {
		return s.passOn(r, h)
	}
	if wait := s.cell.joins.Wait(s.cell.steady(), holderOf(claims)); wait > 0 && !h.Left && !h.Trial {
		if _, joined := s.cell.removals(who, h); !joined {
			return nil, tooMany(wait, "this token has joined too often")
		}
	}
	if h.Place == nil && !h.Left {
		if refused := doubtExpiry(dateOf(who.Expires), s.group.Dates()); refused != nil {
			return nil, refused
		}
	}
	if err := s.mayGrant(r.Context(), h); err != nil {
		return nil, unavailable(err)
	}
	if h.Trial && s.cell.excludes(who.Signer) {
		return nil, unavailable(roster.ErrUntrusted)
	}
	held, answer, err := s.cell.enter(who, h)
	switch s.propose(answer.Propose); {
	case errors.Is(err, registrar.ErrExpired):
		if w := s.cell.displaced(who, h); w.Refused != "" {
			return w, nil
		}
		return s.removalsOr(r, auth.ErrExpired, who, h)
	case errors.Is(err, registrar.ErrCrowded):
		crowded := busy()
		crowded.Message = err.Error()
		return nil, crowded
	case err != nil:
		return nil, malformed(err)
	}
	newcomer := h.Place == nil && !h.Left
	if newcomer && held != nil && s.whyNoPlace(who, h) != nil {
		answer.Hold = min(answer.Hold, leaderlessHold)
	}
	if held != nil && len(s.cell.unrecorded(h.Met)) > 0 {
		s.cell.leave(who, held)
	} else if held != nil && !newcomer && s.listener.crowded() {
		s.cell.leave(who, held)
		return nil, busy() // its note has been taken all the same
	} else if held != nil {
		select {
		case <-held.woken:
		case <-time.After(answer.Hold):
		case <-r.Context().Done():
		case <-s.stopping:
		}
		s.cell.leave(who, held)
	}
	s.storeWithdrawal(r.Context(), claims, h)
	welcome := s.cell.welcome(who, h)
	if newcomer && welcome.Pending && welcome.Replaces == 0 {
		if refused := s.whyNoPlace(who, h); refused != nil {
			return nil, refused
		}
	}
	welcome.Partial = welcome.Partial || s.group.Err() != nil
	if welcome.Place != nil {
		welcome.Stub = s.keys.StubMark(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), claims.Signer, h.Stay)
	}
	if refused := s.tellForgotten(r.Context(), &welcome, h.Met); refused != nil {
		return nil, refused
	}
	welcome.RevokedRelays = s.keys.Revoked()
	return fitFor(r, s.offerWatch(welcome)), nil
}

// leaderlessHold is the most that a newcomer waits to be told that there is no majority.
const leaderlessHold = 500 * time.Millisecond

// mayGrant keeps a coordinator that cannot give a good ticket from giving any. It learns that only from the others.
func (s *server) mayGrant(ctx context.Context, h meet.Hello) error {
	if h.Place == nil && !h.Left && !h.Trial {
		select {
		case <-s.vetted:
		case <-time.After(leaderlessHold):
			return noMajority(s.group.Err())
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return s.unfit()
}

// whyNoPlace says why a newcomer waits, unless that is only for a roll or a commit.
func (s *server) whyNoPlace(who registrar.Caller, h meet.Hello) *refusal {
	err := s.group.Err()
	if err != nil {
		err = noMajority(err)
	} else {
		err = s.cell.defers(who, h)
	}
	if err == nil {
		return nil
	}
	return unavailable(err)
}

// removalsOr refuses a token that is no longer good. A party that joined while it was must still hear of removals.
func (s *server) removalsOr(r *http.Request, why error, who registrar.Caller, h meet.Hello) (any, *refusal) {
	w, ok := s.cell.removals(who, h)
	if !ok {
		return nil, refuseToken(why)
	} else if refused := s.admit(r, auth.Claims{Call: who.Call, Party: who.Party, Issued: time.Unix(0, int64(who.Issued))}); refused != nil {
		return nil, refused // the place has proved whose it is
	} else if h.Left {
		h.Wait = false
		held, answer, _ := s.cell.enter(who, h) // or it would stay listed
		if s.propose(answer.Propose); held != nil {
			s.cell.leave(who, held)
		}
	} else if h.Wait && w.Refused == "" && len(w.Removals) == 0 && wait.For(r.Context(), bareHold) {
		w, _ = s.cell.removals(who, h)
	}
	if refused := s.tellForgotten(r.Context(), &w, h.Met); refused != nil {
		return nil, refused
	}
	return s.offerWatch(w), nil
}

func (l *cell) displaced(who registrar.Caller, h meet.Hello) meet.Welcome {
	l.lockForParty()
	defer l.mu.Unlock()
	w := meet.Welcome{Answers: h.Note.Version, InTouch: h.InTouch}
	if l.registrar.Removed(who) == "" {
		w.Refused = l.registrar.Displaced(who, h)
	}
	return w
}

// bareHold paces a waiting Hello that no news will wake.
const bareHold = time.Second

func (l *cell) removals(who registrar.Caller, h meet.Hello) (meet.Welcome, bool) {
	l.lockForParty()
	defer l.mu.Unlock()
	return l.registrar.Removals(who, h)
}
