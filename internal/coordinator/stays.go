package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

// If both ends of a stream crash, no ledger is left to miss them by. So every stay that is given a place is recorded
// in the store until its report comes. The roster's leader copies it there from the outbox, and ends the stays of stored reports.

const (
	// copyEvery batches the stays, and copyAtOnce events are four of the store's batches.
	copyEvery, copyAtOnce, stayBatch = 100 * time.Millisecond, 2048, 512
	// followEvery is how soon a stay ends whose coordinator stored its report and then failed.
	followEvery = time.Second
	// handOnPatience outlasts the other store's own, or a slow one would be sent the same stays again and again.
	handOnPatience = 4 * time.Second
	// endPatience is the most that the roster adds to a report's acknowledgement.
	endPatience = time.Second
	// pastTheEnd is after any report's position.
	pastTheEnd = math.MaxInt64
)

// stayLine returns what the store should know of an event, if anything.
func stayLine(e roster.Event) string {
	switch {
	case e.Claim == roster.Withdrawn:
		return e.ReportID() + archive.Withdrawn
	case e.Claim == roster.Claimed && e.Left != roster.Filed:
		return e.ReportID() + archive.Shown
	case e.Left == "":
		return e.ReportID()
	}
	return ""
}

func spillLine(call string) string { return archive.Overflow(call) + "spilled" + archive.Shown }

// copyStays runs on every coordinator, and works on the leader.
func (s *server) copyStays(ctx context.Context) {
	var followed time.Time
	for pause := copyEvery; wait.For(ctx, pause); {
		term, leads := s.cell.Leading()
		if pause = copyEvery; !leads {
			continue
		}
		was := cell.Read(s.cell, (*roster.State).Copied)
		next, events := was, s.cell.Events(was.UpTo, copyAtOnce)
		if s.storeEvents(ctx, events, was.Spilled) != nil {
			continue
		} else if len(events) > 0 {
			next.UpTo = events[len(events)-1].Position
		}
		more := len(events) == copyAtOnce
		if time.Since(followed) >= followEvery {
			var behind bool
			if next.Reports, behind = s.followReports(ctx, was.Reports); !behind {
				followed = time.Now()
			}
			more = more || behind
		}
		changed := len(events)+len(was.Spilled) > 0 || next.Reports != was.Reports
		if changed && s.cell.ProposeInTerm(ctx, term, roster.Entry{Copied: &next}) == nil && more {
			pause = 0
		}
	}
}

func (s *server) storeEvents(ctx context.Context, events []roster.Event, spilled []string) error {
	var lines, joined []string
	for _, e := range events {
		if line := stayLine(e); line != "" {
			lines = append(lines, line)
		}
		if e.Left == "" {
			joined = append(joined, e.ReportID())
		}
	}
	for _, call := range spilled {
		lines = append(lines, spillLine(call))
	}
	var storing errgroup.Group
	storing.SetLimit(copyAtOnce / stayBatch)
	for some := range slices.Chunk(lines, stayBatch) {
		storing.Go(func() error { return s.storeStays(ctx, []byte(strings.Join(some, "\n")+"\n")) })
	}
	if len(joined) > 0 { // a party may file before it joins
		searching, cancel := context.WithTimeout(ctx, endPatience)
		defer cancel()
		held, _ := s.store.Holds(searching, joined)
		s.endStays(ctx, held...)
	}
	return storing.Wait()
}

// followReports ends the stays of a page of reports. Its cursor is one more than a position, or 0 to begin with the next to be stored.
func (s *server) followReports(ctx context.Context, cursor uint64) (next uint64, behind bool) {
	after := archive.Position(cmp.Or(cursor, pastTheEnd+1) - 1)
	page, err := s.store.Follow(ctx, after)
	if err != nil {
		return cursor, false
	} else if len(page.Records) == 0 {
		return uint64(page.Last) + 1, false
	}
	var ids []string
	for _, r := range page.Records {
		ids, after = append(ids, r.ID), r.Position
	}
	if s.endStays(ctx, ids...) != nil {
		return cursor, false
	}
	return uint64(after) + 1, !page.Final()
}

// endStays ends those of some stored reports that are not yet over.
func (s *server) endStays(ctx context.Context, ids ...string) error {
	entries := cell.Read(s.cell, func(all *roster.State) (entries []roster.Entry) {
		for _, id := range ids {
			if all.Unfiled(id) != nil {
				entries = append(entries, roster.Entry{Filed: id})
			}
		}
		return entries
	})
	ctx, cancel := context.WithTimeout(ctx, endPatience)
	defer cancel()
	return s.cell.Commit(ctx, entries...)
}

// endLostStay tells of the leave of a stay that has filed, if the roster may never have had it: it began before an upgrade or a restore.
// Its stub, or the store, proves that it had a place. If its leave was told of after all, the event only comes again, with the same id.
func (s *server) endLostStay(ctx context.Context, who filer, id string) {
	stay, last := report.StayOf(id) // a part is not the end
	if id == last && (who.recorded || s.keys.IsStubOf(who.token, who.Signer, stay)) {
		s.tellFiled(ctx, id)
	}
}

// storeWithdrawal records a stay's word that its place never reached it. The roster has no event for that once the place has gone to another.
func (s *server) storeWithdrawal(ctx context.Context, c auth.Claims, stay uint64) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), handOnPatience) // the party does not wait long
	defer cancel()
	id := report.Prefix(c.Call, c.Party, c.Issued.Unix()) + report.StayName(stay)
	had, err := s.hadPlace(ctx, id) // any line in the store would pass for a place
	if had {
		err = s.storeStays(ctx, []byte(id+archive.Withdrawn+"\n"))
	}
	if err != nil {
		s.log.Debug("a withdrawal was not stored, so its call may never be reconciled", "stay", id, "err", err)
	}
}

// storeStays goes through another coordinator if it must, since the roster's leader may have a store that is shut.
func (s *server) storeStays(ctx context.Context, lines []byte) error {
	err := s.store.OpenStays(ctx, lines)
	if err != nil && !s.store.IsOpen() && len(s.peers) > 1 {
		ctx, cancel := context.WithTimeout(ctx, handOnPatience)
		defer cancel()
		return s.asker.AskPeer(ctx, s.anyPeer(), "open-stays", lines, new(bool))
	}
	return err
}

func (s *server) serveOpenStays(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var lines []byte
	if refused := readJSON(w, r, maxPeerBytes, &lines); refused != nil {
		return nil, refused
	}
	if err := s.store.OpenStays(r.Context(), lines); err != nil {
		return nil, unavailable(err)
	}
	return true, nil
}

// storeQueued gives the store the stays that the first release left queued in a data folder.
func (s *server) storeQueued(ctx context.Context, dir string) {
	files, _ := filepath.Glob(filepath.Join(dir, "stays", "*"))
	for _, name := range files {
		text, err := os.ReadFile(name)
		var lines []byte
		for line := range bytes.Lines(text) {
			if id := durable.ReadLine(line); id != nil { // the last may be torn
				lines = append(append(lines, id...), '\n')
			}
		}
		for len(lines) > 0 && s.storeStays(ctx, lines) != nil {
			if !wait.For(ctx, followEvery) {
				return
			}
		}
		if err == nil {
			err = os.Remove(name)
		}
		if err != nil {
			s.log.Warn("cannot move a file of stays to the store", "file", name, "err", err)
		}
	}
}
