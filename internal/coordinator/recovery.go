package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A roster that has been founded anew settles its gap here: see roster/gap.go. What it needs to know of the rosters
// before it is in the store, as open stays under names that no call can have. So they are in every backup, and expire with the reports.

const (
	// filedPrefix comes before the id of a report whose leave may be owed.
	filedPrefix = "*filed/"
	// checkpointEvery is the most that a gap is widened by, if no disk of the roster is left.
	checkpointEvery = 10 * time.Minute
	// handInWithin is how long after the store has opened a coordinator may take to hand in its disk's events.
	handInWithin = 10 * time.Second
	// oldestOwed is how long webhooks wait for a receiver.
	oldestOwed = 7 * 24 * time.Hour
	// recoverAtOnce events are about 150 kB.
	recoverAtOnce = 1000
)

// unknownHistory stands for any that the cluster had after a backup which has no checkpoint.
const unknownHistory = 1

// restoredFrom reads the open stay in which a restore notes its backup's date.
func restoredFrom(id string) (time.Duration, bool) {
	var ms time.Duration
	_, err := fmt.Sscanf(id, reports.RestoredFormat, &ms)
	return ms * time.Millisecond, err == nil
}

// recoverRoster runs on every coordinator, since the leader's store may be shut.
func (s *server) recoverRoster(ctx context.Context) {
	opened, checked := time.Now(), time.Time{}
	var noting sync.WaitGroup
	defer noting.Wait()
	noting.Go(func() { s.noteLastOut(ctx) })
	for wait.For(ctx, roster.TellEvery) {
		if s.group.Err() != nil {
			opened = time.Now()
			continue
		}
		if found := s.cell.Salvaged(); found != nil && s.handIn(ctx, *found) == nil {
			s.cell.HandedIn(found)
			os.Remove(inRoster(s.dir, resizedFile))
		}
		var unseeded, unsettled bool
		var missing roster.Missing
		s.cell.With(func(d *registrar.Registrar, _ time.Duration) {
			all := d.Roster()
			unseeded, unsettled, missing = all.Unseeded, all.Unsettled(), all.Missing
		})
		switch _, leads := s.cell.Leading(); {
		case unseeded, unsettled && !s.storeAnswers(ctx):
			opened = time.Now()
		case unsettled:
			heard := missing.AllHeard(len(s.peers)) || time.Since(opened) >= handInWithin
			if heard || missing.Earlier == 0 {
				s.settle(ctx, heard) // or at the next look
			}
		case leads && time.Since(checked) >= min(checkpointEvery, s.retention/2):
			if s.checkpoint(ctx) == nil {
				checked = time.Now()
			}
		}
	}
}

func (s *server) storeAnswers(ctx context.Context) bool {
	_, err := s.store.Page(ctx, pastTheEnd)
	return err == nil
}

func (s *server) handIn(ctx context.Context, found cell.Salvage) error {
	found = found.Without(s.cell.Events(0, math.MaxInt))
	for page := range slices.Chunk(found.Events, recoverAtOnce) {
		if err := s.recoverEvents(ctx, slices.Clone(page)); err != nil {
			return err
		}
		// The store has had those from before the gap, but the backend may not.
		older := cell.Read(s.cell, func(all *roster.State) []roster.Event {
			return slices.DeleteFunc(slices.Clone(page), func(e roster.Event) bool { return all.InGap(e.At) })
		})
		if err := s.hooks.Keep(ctx, older); err != nil { // the gap's events.lost reaches back to them
			s.log.Warn("webhooks that waited on this disk cannot be given to the others", "err", err)
		}
	}
	found.By, found.Of, found.Whole = s.id, len(s.peers), s.whole
	return s.cell.Commit(ctx, roster.Entry{Handed: &found.Handed})
}

// recoverEvents gives the roster those of some events that it may have lost.
func (s *server) recoverEvents(ctx context.Context, events []roster.Event) error {
	events = cell.Read(s.cell, func(all *roster.State) []roster.Event {
		return slices.DeleteFunc(events, func(e roster.Event) bool { return !all.InGap(e.At) || e.Left == "" && all.Knows(e) })
	})
	if len(events) == 0 {
		return nil
	}
	return s.cell.Commit(ctx, roster.Entry{Recovered: events})
}

// settle gives the roster the store's open stays, and decides whether a gap remains. None does until all have been heard, or have had time to be.
func (s *server) settle(ctx context.Context, heard bool) error {
	if err := s.cell.CatchUp(ctx); err != nil { // or a coordinator that was paused would store a gap that has closed
		return err
	} else if err := s.recallForgotten(ctx); err != nil {
		return err
	}
	var as roster.Settled
	missing := cell.Read(s.cell, func(all *roster.State) roster.Missing { as.History = all.Founded; return all.Missing })
	var last cell.Checkpoint
	untold := false // a history since Earlier stored its gap, and may have ended before it told the backend
	store, err := s.store.EachOpenStay(ctx, func(page []archive.Record) error {
		var events []roster.Event
		for _, open := range page {
			if e, ok := eventOf(open); ok && e.At > as.History-oldestOwed {
				events = append(events, e)
			} else if at, ok := restoredFrom(open.ID); ok && last.Roster == 0 {
				last = cell.Checkpoint{Roster: unknownHistory, Gap: roster.Gap{From: at}, Unsent: at}
			} else if c, ok := cell.ParseCheckpoint(open.ID); !ok || c.Roster == as.History {
				continue
			} else if c.Until == 0 {
				last = c
			} else {
				as.Gaps, untold = append(as.Gaps, c.Gap), untold || c.Roster > missing.Earlier || missing.From == 0
			}
		}
		return s.recoverEvents(ctx, events)
	})
	if err != nil || missing == (roster.Missing{}) {
		return err
	}
	first, _ := s.progress(store)
	lines := first.Line()
	as.First = last.Roster == 0 && missing.From == 0
	if closed := missing.Closed(len(s.peers)) && last.BearsOut(missing, store) && !untold; !closed && !as.First {
		if !heard {
			return nil
		}
		until := min(missing.Until, time.Duration(s.store.Dates().Latest.UnixNano())) // more clocks may have been heard since
		as.Lost = &roster.Gap{From: min(max(missing.From, last.From), until), Until: until}
		as.Unsent = max(missing.From, last.Unsent)
		lines = append(cell.Checkpoint{Roster: as.History, Store: store, Gap: *as.Lost, Unsent: as.Unsent}.Line(), lines...)
		s.log.Warn("joins and leaves may have been lost", "from", dateOf(as.Lost.From), "until", dateOf(as.Lost.Until))
	}
	if first.Roster != as.History {
		return errRefounded
	} else if err := s.storeStays(ctx, lines); err != nil {
		return err
	}
	return s.cell.Commit(ctx, roster.Entry{Settled: &as})
}

// eventOf returns the join or the leave that one of the store's open stays stands for. A withdrawal is neither.
func eventOf(open archive.Record) (roster.Event, bool) {
	id, kind := archive.SplitStay(open.ID)
	id, filed := strings.CutPrefix(id, filedPrefix)
	e, ok := roster.JoinOf(id)
	if e.At, e.Claim, e.Unsure = time.Duration(open.Stored)*time.Millisecond, roster.Unclaimed, true; filed {
		e.Left = roster.Filed
	}
	return e, ok && (kind == "" || kind == archive.Shown)
}

var errRefounded = errors.New("the roster has been founded anew")

// progress returns the roster's checkpoint, which holds only once its gap has been settled.
func (s *server) progress(store uint64) (c cell.Checkpoint, settled bool) {
	s.cell.With(func(d *registrar.Registrar, _ time.Duration) {
		c.Roster, c.Store, settled = d.Roster().Founded, store, d.Roster().Founded != 0 && !d.Roster().Unsettled()
		c.From, c.Unsent = d.Roster().OwedSince()
	})
	if oldest, ok := s.hooks.OldestFiled(); ok {
		c.Unsent = min(c.Unsent, oldest)
	}
	return c, settled
}

func (s *server) checkpoint(ctx context.Context) error {
	page, err := s.store.Follow(ctx, pastTheEnd)
	if err != nil {
		return err
	}
	c, settled := s.progress(page.Cluster)
	if !settled {
		return errRefounded
	}
	return s.storeStays(ctx, append(c.Line(), s.forgottenLine()...))
}

func dateOf(t time.Duration) time.Time { return time.Unix(0, int64(t)).UTC() }

// tellFiled is given the report of a stay that is proved to have had a place, and tells of its leave if the roster may never have had it.
// It goes on though the party hangs up, since that one need not ask again.
func (s *server) tellFiled(ctx context.Context, id string) {
	e, ok := roster.JoinOf(id)
	var early, older bool
	known := cell.Read(s.cell, func(all *roster.State) bool {
		early, older = all.Founded == 0 || all.Unsettled(), e.Issued <= seconds(all.CompleteSince())
		return all.Knows(e)
	})
	if !ok || known {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endPatience)
	defer cancel()
	if !older && !s.predatesRoster(ctx, id) {
		return
	} else if early && s.group.Err() != nil { // as it is while the first coordinators are upgraded
		s.storeStays(ctx, []byte(filedPrefix+id+"\n"))
		return
	}
	// This copy may only have been behind.
	if s.cell.CatchUp(ctx) != nil || cell.Read(s.cell, func(all *roster.State) bool { return all.Knows(e) }) {
		return
	}
	lost := &roster.Lost{Party: e.Party, Issued: e.Issued}
	s.cell.Commit(ctx, roster.Entry{Leave: &roster.Leave{Call: e.Call, Stay: roster.Stay{Number: e.Stay}, Why: roster.Filed, Lost: lost}})
}

// predatesRoster reports whether a stored report is of a release that had none. Its last coordinator gives places until it is upgraded.
func (s *server) predatesRoster(ctx context.Context, id string) bool {
	var r report.Report
	body, _ := s.store.Get(ctx, id)
	return json.Unmarshal(body, &r) == nil && r.Format == 0
}

func seconds(t time.Duration) int64 { return int64(t / time.Second) }
