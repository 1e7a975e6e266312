package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Joins and leaves are nowhere but in the spools, and a coordinator hears only of those whose parties reach it.
// So each gives the others what it hears, before the party is answered. In case that failed,
// each also copies what waits at the others: when it starts, and for as long as the receiver fails them.
// One that stops gives the others what they have not copied, since its disk may be replaced next.

// copyEvery is short, since a coordinator that starts is not ready until another has answered.
const copyEvery = 250 * time.Millisecond

// giveWithin is how long a coordinator may take to give some events away.
const giveWithin = 2 * time.Second

// answersAtOnce is all that a hung disk can hold for good. It is a few for each of four others.
const answersAtOnce = 16

// A Want asks for the joins and leaves that were put in a spool after a file. Unless it says All, it gets none while the receiver takes them.
type Want struct {
	After string `json:"after"`
	All   bool   `json:"all"`
	// Given, if there are any, are events for the asked one to keep instead.
	Given []event `json:"given,omitempty"`
}

// A Handover answers a Want. Last is what to ask after next: at once, if there is More.
type Handover struct {
	Events []event `json:"events"`
	Last   string  `json:"last"`
	More   bool    `json:"more"`
	// Kept says that what was given is on the disk.
	Kept bool `json:"kept,omitempty"`
}

// A Peer asks another coordinator's Answer.
type Peer func(context.Context, Want) (Handover, error)

// Answer is HandOver for a request from the network. Once ctx ends, one that is still in line leaves it.
func (s *Sender) Answer(ctx context.Context, w Want) (Handover, error) {
	select {
	case s.answering <- struct{}{}:
		defer func() { <-s.answering }()
		return s.HandOver(w), nil
	case <-ctx.Done():
		return Handover{}, ctx.Err()
	}
}

// HandOver reads on in the spool. What a round leaves goes to the spool's end, so an event may come twice, but is not missed.
func (s *Sender) HandOver(w Want) Handover {
	if len(w.Given) > 0 {
		return Handover{Kept: s.spool.size() <= mostSpooled && s.keep(w.Given) == nil}
	}
	if s.spool.precedes(w.After) { // that file is from before a restart, when the date was ahead
		w.After = ""
	}
	s.mu.Lock()
	s.taken = max(s.taken, w.After)
	s.mu.Unlock()
	if w.All {
		s.save()
	} else if !s.failing.Load() {
		return Handover{Last: w.After}
	}
	return s.readOn(w.After)
}

func (s *Sender) readOn(after string) Handover {
	h, size := Handover{Last: after}, int64(0)
	for _, b := range s.spool.after(after) {
		if h.More = size > roundBytes; h.More {
			break
		}
		events, err := s.spool.read(b)
		h.Events = append(h.Events, slices.DeleteFunc(events, func(e event) bool { return e.Position > 0 })...)
		h.Last, size = b.name, size+b.bytes
		if h.More = errors.Is(err, fs.ErrNotExist); h.More { // it has just been moved
			break
		}
	}
	return h
}

// waiting yields the joins and leaves in the spool that are not in seen, and adds them to it.
func (s *Sender) waiting(seen *idSet, yield func([]event) bool) {
	s.save()
	for h := (Handover{More: true}); h.More; {
		h = s.readOn(h.Last)
		if !yield(seen.add(h.Events)) {
			return
		}
	}
}

// Files yields the joins and leaves that wait, as the files of another Sender's Dir.
func (s *Sender) Files(yield func(name string, text []byte) bool) {
	number := 0
	s.waiting(new(idSet), func(events []event) bool {
		text, _ := json.Marshal(events) // they were read from JSON
		number++
		return len(events) == 0 || yield(fmt.Sprintf(nameFormat, number, 0), durable.AppendLine(nil, text))
	})
}

// Ready reports whether the spool holds the joins and leaves that waited at another coordinator when this one started.
func (s *Sender) Ready() bool { return s.copied.Load() || len(s.config.Others) == 0 }

func (s *Sender) copyFromOthers(ctx context.Context) {
	s.waiting(&s.held, func([]event) bool { return ctx.Err() == nil })
	var copying sync.WaitGroup
	for _, peer := range s.config.Others {
		copying.Go(func() { s.copyFrom(ctx, peer) })
	}
	copying.Wait()
}

func (s *Sender) copyFrom(ctx context.Context, peer Peer) {
	for w, pause := (Want{All: true}), time.Duration(0); wait.For(ctx, pause); {
		if pause = copyEvery; s.spool.size() > mostSpooled {
			s.copied.Store(true) // it has all that it can take
			continue
		}
		patient, cancel := context.WithTimeout(ctx, answerPatience)
		h, err := peer(patient, w)
		cancel()
		if err != nil || s.keep(h.Events) != nil {
			continue
		}
		if w.After = h.Last; h.More {
			pause = 0
		} else {
			w.All = false
			s.copied.Store(true)
		}
	}
}

// give offers the others what has been told since it was last called. It waits for no disk of its own, which may have hung.
func (s *Sender) give(giving *sync.WaitGroup) {
	s.mu.Lock()
	events, done := s.ungiven, s.nextGive
	if len(events) > 0 {
		s.ungiven, s.nextGive = nil, make(chan struct{})
	}
	s.mu.Unlock()
	if len(events) == 0 {
		return
	}
	answers := make(chan bool, len(s.config.Others))
	for _, peer := range s.config.Others {
		giving.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), giveWithin)
			defer cancel()
			h, err := peer(ctx, Want{Given: events})
			answers <- err == nil && h.Kept
		})
	}
	giving.Go(func() {
		defer close(done)
		lacking := (len(s.config.Others) + 1) / 2 // of a majority
		for n := 0; n < len(s.config.Others) && lacking > 0; n++ {
			if <-answers {
				lacking--
			}
		}
		s.alone.Store(lacking > 0)
	})
}

// part gives every other coordinator the joins and leaves that none has copied.
func (s *Sender) part() {
	ctx, cancel := context.WithTimeout(context.Background(), giveWithin)
	defer cancel()
	s.mu.Lock()
	taken := s.taken
	s.mu.Unlock()
	var giving sync.WaitGroup
	for _, peer := range s.config.Others {
		giving.Go(func() {
			for h := (Handover{Last: taken, More: true}); h.More && ctx.Err() == nil; {
				if h = s.readOn(h.Last); len(h.Events) > 0 {
					peer(ctx, Want{Given: h.Events}) // if it is down, they are still on this disk
				}
			}
		})
	}
	giving.Wait()
}

// keep puts joins and leaves in the spool, unless they are there or have been delivered.
func (s *Sender) keep(events []event) error {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	events = s.held.add(slices.DeleteFunc(slices.Clone(events), func(e event) bool { return len(s.Known([]string{e.ID})) > 0 }))
	err := s.spool.add(events, time.Now().Add(s.config.Delay), 0)
	if err != nil {
		s.held.remove(events...)
	}
	return err
}

// An idSet takes about 100 MB for a full spool's events. It is safe for concurrent use.
type idSet struct {
	mu     sync.Mutex
	hashes map[uint64]struct{}
}

var idSeed = maphash.MakeSeed()

// add returns those of the events that are new to it.
func (s *idSet) add(events []event) (fresh []event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hashes == nil {
		s.hashes = map[uint64]struct{}{}
	}
	for _, e := range events {
		before := len(s.hashes)
		if s.hashes[maphash.String(idSeed, e.ID)] = struct{}{}; len(s.hashes) > before {
			fresh = append(fresh, e)
		}
	}
	return fresh
}

func (s *idSet) remove(events ...event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range events {
		delete(s.hashes, maphash.String(idSeed, e.ID))
	}
}
