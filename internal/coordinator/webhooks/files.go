package webhooks

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Events wait in files once a log can keep them no longer, and so do those of a backup or of a release before the roster.
// Every coordinator copies the files that it lacks from the others. The leader sends them.

const (
	// A file has about fileBytes, if an event is eventBytes besides its report. So mostFiles are 130 GB.
	fileBytes, eventBytes, mostFiles = 4 << 20, 256, 1 << 15
	// filesAtOnce bounds the memory that sending them takes.
	filesAtOnce = 8
)

func (s *Sender) hasRoom() bool { return len(s.spool.list()) < mostFiles && s.config.HasRoom() }

func (s *Sender) filedEvents() int64 { return s.spool.sum().count }

// OldestFiled returns the date of the oldest event that waits in this coordinator's files, since the Unix epoch.
func (s *Sender) OldestFiled() (_ time.Duration, ok bool) {
	all := s.spool.sum()
	return time.Duration(all.from) * time.Second, all.count > 0
}

// file returns once some events are on the disks of a majority.
func (s *Sender) file(ctx context.Context, events []filed) error {
	if len(events) == 0 {
		return nil
	}
	q := Question{File: labelOf(events).String(), Text: encodeFile(events)}
	err := s.atMost(ctx, func(id int) error {
		_, err := s.ask(ctx, id, filePatience, q)
		return err
	})
	if err != nil {
		s.spool.finish(q.File) // their log still has them
	}
	return err
}

// Keep returns once some events that are in no log are on the disks of a majority, unless the cluster has no receiver.
func (s *Sender) Keep(ctx context.Context, events []roster.Event) error {
	if s.unwanted() {
		return nil
	}
	var all []filed
	for _, e := range events {
		all = append(all, filed{Event: stayEvent(e), Told: s.config.Dates().Latest.Unix()})
	}
	return s.file(ctx, all)
}

// fileNames lists the files that any coordinator is known to have: those that are still owed, oldest first, and the rest.
func (s *Sender) fileNames() (owed, finished []string) {
	all, done := map[string]bool{}, map[string]bool{}
	for _, p := range append(s.peers.list(), peer{Answer: s.spool.describe(0)}) {
		for _, name := range p.Held {
			all[name] = true
		}
		for _, name := range p.Finished {
			done[name] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if _, ok := parseLabel(name); !ok {
			continue
		} else if done[name] {
			finished = append(finished, name)
		} else {
			owed = append(owed, name)
		}
	}
	return owed, finished
}

// fetch returns a sound copy of a file from wherever there is one, or nothing if it is done with.
// It returns errNoCopy only if every coordinator has said that it has none.
func (s *Sender) fetch(ctx context.Context, name string) (text []byte, failed error) {
	failed = errNoCopy
	peers := s.peers.list()
	ids := slices.SortedFunc(s.others, func(a, b int) int { return peers[b].heard.Compare(peers[a].heard) })
	for _, id := range slices.Insert(ids, 0, s.config.ID) {
		if a, err := s.ask(ctx, id, filePatience, Question{File: name}); err != nil {
			failed = err
		} else if len(a.Text)+len(a.Finished) > 0 {
			return a.Text, nil
		}
	}
	return nil, failed
}

// Files yields every event which may still have to be sent and is not in the store, as files for Dir.
// The roster must be current. It is read first, since events move from there to the files.
func (s *Sender) Files(ctx context.Context, yield func(name string, text []byte) bool) error {
	events, p, now := s.config.Outbox.Events(0, math.MaxInt), s.committed(), s.config.Dates().Latest.Unix()
	s.askAfterAll(ctx) // just after a restore, a file is on only one
	if err := s.atMost(ctx, func(id int) error { return s.askAfter(ctx, id) }); err != nil {
		return fmt.Errorf("a majority of the coordinators have not said which webhooks wait: %w", err)
	}
	names, _ := s.fileNames()
	findings := s.config.Findings()
	cursors := map[string]*cursor{backend.PartyJoined: &p.Joined, backend.PartyLeft: &p.Left}
	if notice := []filed{{Event: p.Lost.event(), Told: now}}; p.Lost.Owed && !yield(labelOf(notice).String(), encodeFile(notice)) {
		return nil
	}
	for _, name := range names {
		text, err := s.fetch(ctx, name)
		if err != nil && err != errNoCopy {
			return err
		} else if text == nil && err == nil {
			continue
		} else if !yield(name, text) { // an empty one is told of as lost
			return nil
		}
	}
	for some := range slices.Chunk(events, fileBytes/eventBytes) {
		var owed []filed
		for _, e := range some {
			if e, _ = findings.Review(e); cursors[kindOf(e)].needs(e.Position) {
				owed = append(owed, filed{Event: stayEvent(e), Told: now})
			}
		}
		if len(owed) > 0 && !yield(labelOf(owed).String(), encodeFile(owed)) {
			break
		}
	}
	return nil
}

// sendFiles tries them all, in rounds.
func (l *leader) sendFiles(ctx context.Context, h *headway) {
	for pause := commitEvery; wait.For(ctx, pause); {
		before := h.at.Load()
		names, _ := l.fileNames()
		if len(names) == 0 {
			h.note()
		}
		var files, requests errgroup.Group
		files.SetLimit(filesAtOnce)
		requests.SetLimit(retriesAtOnce)
		for _, name := range names {
			if ctx.Err() == nil {
				files.Go(func() error { l.sendFile(ctx, name, &requests, h); return nil })
			}
		}
		files.Wait()
		if pause = min(2*pause, lastRetry); h.at.Load() != before {
			pause = firstRetry
		}
	}
}

// sendFile leaves in a file what was refused. It gives that up once all of it is too old.
func (l *leader) sendFile(ctx context.Context, name string, requests *errgroup.Group, h *headway) {
	var events []filed
	text, err := l.fetch(ctx, name)
	if text != nil {
		events, err = decodeFile(text)
	}
	if err != nil {
		if f, _ := parseLabel(name); err == errNoCopy {
			l.config.Log.Error("no coordinator has a sound copy of a file of webhooks", "file", name)
			l.abandon(name, f)
		}
		return
	}
	var sent sync.WaitGroup
	refused := make([]bool, len(events))
	for i, e := range events {
		sent.Add(1)
		requests.Go(func() error {
			defer sent.Done()
			if refused[i] = e.Position == 0 && !l.post(ctx, e.Event); refused[i] {
				wait.For(ctx, refusedPause)
			} else {
				h.note()
			}
			return nil
		})
	}
	sent.Wait()
	var left []filed
	young := ctx.Err() != nil
	for i, e := range events {
		if refused[i] {
			left, young = append(left, e), young || !l.tooOld(e.Event, e.Told)
		}
	}
	switch {
	case len(left) == 0:
		l.spool.finish(name)
	case !young:
		l.abandon(name, labelOf(left))
	case len(left) < len(events):
		l.spool.write(name, encodeFile(left)) // or some are only sent again
	}
}
