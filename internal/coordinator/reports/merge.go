package reports

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/sys/durable"
)

// mergingFile has reports and removals that the cluster acknowledged outside this store, until a majority has them.
const mergingFile = "MERGING"

// KeptFolder is where an upgrade leaves the old files. While a node has one, so may the others, and have something to merge from it.
const KeptFolder = "before-upgrade"

var errMerging = errors.New("taking in any reports that the old release has stored since the upgrade")

// LeaveForMerging has the node of a folder, when it next runs, store whatever another archive has and it lacks. Files are left to the keeper.
func LeaveForMerging(dir string, other *archive.Archive) error {
	return durable.Replace(filepath.Join(dir, mergingFile), func(f *os.File) error { return other.Export(f) })
}

func (s *Store) keepMerging() {
	for s.merging.Load() != nil && s.sleep(watchEvery/4) {
		if s.shut() != nil {
			continue
		} else if err := cmp.Or(s.merge(), s.othersMerge()); err != nil {
			s.merging.Store(new(fmt.Errorf("%w: %v", errMerging, err)))
			s.sleep(watchEvery)
		} else {
			s.merging.Store(nil)
		}
	}
}

// unmerged is an error until then.
func (s *Store) unmerged() error { return *cmp.Or(s.merging.Load(), new(error)) }

func (s *Store) merge() error {
	file, err := os.Open(filepath.Join(s.config.Dir, mergingFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	removals, err := s.disk.archive.RemovalSet()
	for pages, held := bufio.NewReader(file), s.holdings(); err == nil; {
		if _, err := pages.Peek(1); err == io.EOF {
			return errors.Join(os.Remove(file.Name()), durable.SyncDir(s.config.Dir))
		}
		var page archive.Page
		if page, err = archive.ReadPage(pages); err == nil {
			err = errors.Join(s.mergeRecords(held, page.Records), s.mergeRemovals(slices.DeleteFunc(page.Removals, removals)))
		}
	}
	return err
}

// othersMerge names a peer that says that it has a mergingFile. A majority had each report, so one that is up does.
func (s *Store) othersMerge() error {
	for _, a := range s.node.Answers() {
		if a.ID == s.config.ID || !a.Fit {
			continue
		}
		answer, err := s.peers.Links[a.ID].Download(s.ctx, "merging")
		if _, unheard := errors.AsType[net.Error](err); len(answer) > 0 || unheard { // release d32179ec refuses the question
			return fmt.Errorf("waiting for coordinator %d", a.ID)
		}
	}
	return nil
}

func (s *Store) serveMerging() []byte {
	if exists(s.config.Dir, mergingFile) {
		return []byte(mergingFile)
	}
	return nil
}

// mergedAtOnce reports take the leader about a second between continents.
const mergedAtOnce = 2 * mostBatches

func (s *Store) mergeRecords(held *holdings, records []archive.Record) error {
	var lacked []archive.Record
	for _, r := range records {
		if at, err := held.positionOf(s.ctx, r.ID); err != nil {
			return err
		} else if at == 0 && r.ID != "" { // or it is a run of the index
			lacked = append(lacked, r)
		}
	}
	for run := range slices.Chunk(lacked, mergedAtOnce) {
		err := consensus.ErrNoLeader
		if leader := s.leader(); leader == s.config.ID {
			err = s.regain(held, run)
		} else if leader != consensus.Nobody {
			page := archive.Page{Summary: s.disk.archive.State().Summary, Records: run}
			_, err = s.peers.Links[leader].Send(s.ctx, "regain", page.Encode())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) mergeRemovals(lacked []archive.Record) error {
	if len(lacked) == 0 {
		return nil
	}
	var all []archive.Submission
	for _, r := range lacked {
		all = append(all, archive.Removal(r.Body, r.Stored))
	}
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	_, _, err := s.propose(ctx, archive.Pack(all))
	return err
}

func (s *Store) serveRegain(message []byte) ([]byte, error) {
	page, err := archive.ReadPage(bytes.NewReader(message))
	if err = cmp.Or(err, s.shut()); err != nil {
		return nil, err
	} else if page.Cluster != s.disk.archive.State().Cluster {
		return nil, consensus.ErrStranger
	}
	return nil, s.regain(s.holdings(), page.Records)
}
