package webhooks

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// Each coordinator asks after each other one every watchEvery, and believes the answer for heardFor.
	watchEvery, heardFor = time.Second, 5 * time.Second
	// filePatience carries a whole file at 2 Mbit/s.
	filePatience = 30 * time.Second
)

// A Question is from another coordinator's Sender. With only Seen, it asks which files there are.
type Question struct {
	// Seen is the Version of the last answer.
	Seen uint64 `json:"seen,omitempty"`
	// Post is to be sent to the receiver.
	Post *backend.Event `json:"post,omitempty"`
	// File is to be kept if it comes with its Text, and otherwise to be read.
	File string `json:"file,omitempty"`
	Text []byte `json:"text,omitempty"`
}

// An Answer has the fields that its Question calls for.
type Answer struct {
	// Receives says that the coordinator has a receiver, and Receiver stands for its URL.
	Receiver uint32   `json:"receiver,omitempty"`
	Receives bool     `json:"receives,omitempty"`
	Version  uint64   `json:"version,omitempty"`
	Held     []string `json:"held,omitempty"`
	Finished []string `json:"finished,omitempty"`
	// Refusal is why the receiver did not take the event, and Pause how long it asked to be left alone.
	Refusal string        `json:"refusal,omitempty"`
	Pause   time.Duration `json:"pause,omitempty"`
	// Text is empty if it has no sound copy of the file.
	Text []byte `json:"text,omitempty"`
}

var errNoRoom = errors.New("this coordinator's disk can spare no more room for webhooks")

// Answer answers a coordinator, which may be this one.
func (s *Sender) Answer(ctx context.Context, q Question) (a Answer, err error) {
	if _, ok := parseLabel(q.File); !ok && q.File != "" {
		return a, fmt.Errorf("%.70q is not the name of a file of webhooks", q.File)
	}
	switch _, finished := s.spool.state(q.File); {
	case q.Post != nil:
		if a.Pause, err = s.request(ctx, *q.Post); err != nil {
			a.Refusal, err = withoutURL(err).Error(), nil
		}
	case q.File == "":
		a = s.spool.describe(q.Seen)
		a.Receives, a.Receiver = s.config.URL != "", s.receiver()
	case finished:
		a.Finished = []string{q.File}
	case len(q.Text) == 0:
		if a.Text, err = s.spool.read(q.File); err == errNoCopy {
			err = nil
		}
	case !s.hasRoom():
		err = errNoRoom
	default:
		err = s.spool.write(q.File, q.Text)
	}
	return a, err
}

func (s *Sender) ask(ctx context.Context, id int, patience time.Duration, q Question) (Answer, error) {
	if id == s.config.ID {
		return s.Answer(ctx, q)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.config.Ask(ctx, id, q)
}

// others yields the ids of the other coordinators.
func (s *Sender) others(yield func(int) bool) {
	for id := range s.config.Coordinators {
		if id != s.config.ID && !yield(id) {
			return
		}
	}
}

// atMost tries something at every coordinator, and returns as soon as it has worked at a majority.
func (s *Sender) atMost(ctx context.Context, try func(id int) error) (failed error) {
	results := make(chan error, s.config.Coordinators)
	for id := range s.config.Coordinators {
		go func() { results <- try(id) }()
	}
	lacking := s.config.Coordinators/2 + 1
	for range s.config.Coordinators {
		select {
		case err := <-results:
			if err != nil {
				failed = err
			} else if lacking--; lacking == 0 {
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return failed
}

// peers has what each coordinator last said of itself, by id.
type peers struct {
	mu  sync.Mutex
	all []peer
}

type peer struct {
	Answer
	heard, failed time.Time
}

func (p *peers) list() []peer {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.all)
}

func (s *Sender) watch(ctx context.Context, id int) {
	for pause := time.Duration(0); wait.For(ctx, pause); pause = watchEvery {
		s.askAfter(ctx, id) // or it is soon no longer believed
	}
}

// askAfterAll waits a moment for every coordinator's answer.
func (s *Sender) askAfterAll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, watchEvery)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	for id := range s.others {
		asking.Go(func() { s.askAfter(ctx, id) })
	}
}

func (s *Sender) askAfter(ctx context.Context, id int) error {
	if id == s.config.ID {
		return nil
	}
	last := s.peers.list()[id].Answer
	a, err := s.ask(ctx, id, heardFor, Question{Seen: last.Version})
	s.peers.mu.Lock()
	defer s.peers.mu.Unlock()
	if err != nil {
		s.peers.all[id].failed = time.Now()
		return err
	} else if a.Version == last.Version {
		a = last
	}
	s.peers.all[id] = peer{Answer: a, heard: time.Now()}
	return nil
}

// receivers returns the coordinators that are known to have one, and counts those that are known not to.
func (s *Sender) receivers() (with []int, without int) {
	for id, p := range s.peers.list() {
		if id == s.config.ID {
			p.Receives = s.config.URL != ""
		} else if time.Since(p.heard) > heardFor {
			continue
		}
		if p.Receives {
			with = append(with, id)
		} else {
			without++
		}
	}
	return with, without
}

func (s *Sender) receiver() uint32 { return crc32.ChecksumIEEE([]byte(s.config.URL)) }

// votes counts the coordinators that have each URL. One that has yet to be heard is taken to have that which most last had.
func (s *Sender) votes() (all []peer, votes map[uint32]int) {
	all, votes = s.peers.list(), map[uint32]int{}
	all[s.config.ID] = peer{Answer: Answer{Receives: s.config.URL != "", Receiver: s.receiver()}, heard: s.began}
	for _, p := range all {
		if last := s.agreed.Load(); p.heard.IsZero() && last != 0 {
			votes[last]++
		} else if p.Receives {
			votes[p.Receiver]++
		}
	}
	return all, votes
}

// agree notes and returns the URL that most have, or 0.
func (s *Sender) agree() (receiver uint32) {
	_, votes := s.votes()
	for url, n := range votes {
		if n > s.config.Coordinators/2 {
			receiver = url
		}
	}
	s.agreed.Store(receiver)
	return receiver
}

// routes returns the coordinators in reach whose URL is not outvoted, and whether any is. A wrong receiver may take events too.
// If each has its own way to the receiver, all count.
func (s *Sender) routes() (with []int, differ bool) {
	all, votes := s.votes()
	most, least := 0, len(all)
	for _, n := range votes {
		most, least = max(most, n), min(least, n)
	}
	with, _ = s.receivers()
	return slices.DeleteFunc(with, func(id int) bool { return votes[all[id].Receiver] < most }), least < most
}
