package reports

import (
	"bytes"
	"context"
	"errors"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

const (
	// pageReports is about 70 kB, packed: under a second on one lossy connection.
	pageReports = 400
	// farFetches make 20 MB a second at 2% loss and 120 ms, if the link has room. nearFetches keep a disk busy.
	farFetches, nearFetches = 224, 8
	// pagesAhead of each fetch may wait their turn, so that one unlucky connection does not hold up the rest.
	pagesAhead = 4
)

// copyFrom absorbs one peer's pages until the archive is as that peer's was at the start, or until it fails.
func (s *Store) copyFrom(peer int) (copied int) {
	for {
		before := s.disk.archive.State()
		want := archive.Want{Files: before.Files, Records: before.Records, Count: pageReports, Removals: before.Removals, Stays: before.Stays}
		n, err := s.absorb(unpack(s.peers.page(s.ctx, peer, want)))
		copied += n
		after := s.disk.archive.State()
		if err != nil || after.Whole() || after == before {
			return copied
		}
		if after.Files >= after.Sealed && after.Removals >= after.Removed && after.Stays >= after.Opened {
			// A short page means large reports, and the next may be larger still.
			if n < pageReports {
				n = n/2 + 1
			}
			if copied += s.copyRecords(peer, archive.Position(n)); s.disk.archive.State().Whole() {
				return copied
			}
		}
	}
}

// copyRecords fetches many pages at once, and absorbs them in order.
func (s *Store) copyRecords(peer int, count archive.Position) (copied int) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	state := s.disk.archive.State()
	fetch := func(after, count archive.Position) ([]byte, error) {
		return s.peers.page(ctx, peer, archive.Want{Files: state.Last, Records: after, Count: count, Removals: state.Removed, Stays: state.Opened})
	}
	atOnce := nearFetches
	if s.peers.Links[peer].Far() {
		atOnce = farFetches
	}
	end := state.Records
	for page := range fetchInOrder(ctx, int((state.Last-state.Records+count-1)/count), atOnce, func(n int) ([]byte, error) {
		return fetch(state.Records+archive.Position(n)*count, count)
	}) {
		end = min(end+count, state.Last)
		n, _ := s.absorb(page)
		// A page that failed, or was cut short by its size, is made up at once.
		for copied += n; s.disk.archive.State().Records < end; copied += n {
			have := s.disk.archive.State().Records
			if n, _ = s.absorb(unpack(fetch(have, end-have))); n == 0 {
				return copied
			}
		}
		if s.disk.archive.State().Whole() {
			break
		}
	}
	return copied
}

// A fetched is a page, or why there is none.
type fetched struct {
	archive.Page
	err error
}

func unpack(frame []byte, err error) (f fetched) {
	if f.err = err; err == nil {
		f.Page, f.err = archive.ReadPage(bytes.NewReader(frame))
	}
	return f
}

// fetchInOrder yields some pages, until ctx ends. They wait their turn packed, and are unpacked just ahead of it.
func fetchInOrder(ctx context.Context, pages, atOnce int, fetch func(n int) ([]byte, error)) <-chan fetched {
	fetching, turns, unpacked := make(chan struct{}, atOnce), make(chan chan func() fetched, atOnce*pagesAhead), make(chan fetched, 2)
	go func() {
		defer close(turns)
		for n := 0; n < pages && ctx.Err() == nil; n++ {
			turn := make(chan func() fetched, 1)
			turns <- turn
			fetching <- struct{}{}
			go func() {
				frame, err := fetch(n)
				<-fetching
				turn <- func() fetched { return unpack(frame, err) }
			}()
		}
	}()
	go func() {
		defer close(unpacked)
		for turn := range turns {
			if page := <-turn; ctx.Err() == nil {
				select {
				case unpacked <- page():
				case <-ctx.Done():
				}
			}
		}
	}()
	return unpacked
}

// absorb returns how many records the page held.
func (s *Store) absorb(page fetched) (int, error) {
	if _, other := errors.AsType[*archive.FormatError](page.err); other {
		s.fail(page.err) // no retry would help
	}
	if page.err != nil {
		return 0, page.err
	} else if page.Cluster != s.disk.log.Standing().Cluster {
		return 0, consensus.ErrStranger
	}
	if err := s.disk.Change(func() error { return s.disk.archive.Absorb(page.Page) }); errors.Is(err, archive.ErrBehind) || s.disk.note(err) != nil {
		return 0, err
	}
	return len(page.Records), nil
}
