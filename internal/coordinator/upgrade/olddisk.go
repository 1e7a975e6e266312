package upgrade

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/consensus/counted"
	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// Every release so far has had these two databases. Their names and the log's keys are spelt out here, since those that were written cannot change.
const logFolder, archiveFolder = "log", "reports"

// An oldDisk is the databases of any release, opened for reading. Its Format is 0 if they are empty or cannot be read.
type oldDisk struct {
	Answer
	log, reports *pebble.DB
	archive      archive.Older
	// members is 0 if the log has no mark yet.
	members int
}

// openOldDisk takes any error for damage. Whatever opens the folder next will tell of it.
func openOldDisk(dir string) *oldDisk {
	d := new(oldDisk)
	var dropped uint64
	logErr := guarded(func() (err error) {
		if d.log, err = openDB(dir, logFolder); err == nil {
			dropped, err = d.readLog()
		}
		return err
	})
	archiveErr := guarded(func() (err error) {
		if d.reports, err = openDB(dir, archiveFolder); err == nil {
			d.archive, err = archive.OpenOlder(d.reports)
		}
		return err
	})
	d.Format, d.Applied = cmp.Or(d.archive.Format, d.Format), d.archive.Applied
	readable := errors.Join(logErr, archiveErr) == nil && !d.Last.Empty()
	d.Whole = readable && d.archive.Whole && d.Applied >= dropped
	return d
}

// guarded is for Pebble, which panics at some damage.
func guarded(read func() error) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("reading the old folder: %v", p)
		}
	}()
	return read()
}

type quiet struct{}

func (quiet) Infof(string, ...any)              {}
func (quiet) Errorf(string, ...any)             {}
func (quiet) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

func openDB(dir, name string) (*pebble.DB, error) {
	return pebble.Open(filepath.Join(dir, name), &pebble.Options{
		ReadOnly: true, Logger: quiet{}, Merger: counted.Merger,
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // the read returns it
	})
}

func (d *oldDisk) close() {
	for _, db := range []*pebble.DB{d.log, d.reports} {
		if db != nil {
			db.Close()
		}
	}
	d.log, d.reports = nil, nil
}

// readAll returns the first error in reading every block.
func (d *oldDisk) readAll(ctx context.Context) error {
	return guarded(func() error {
		for _, db := range []*pebble.DB{d.log, d.reports} {
			if db == nil {
				continue
			}
			it, err := db.NewIter(nil)
			if err != nil {
				return err
			}
			for it.First(); it.Valid() && cmp.Or(err, ctx.Err()) == nil; it.Next() {
				_, err = it.ValueAndErr()
			}
			if err := errors.Join(err, it.Close()); err != nil {
				return err
			}
		}
		return nil
	})
}

// readLog returns the entry up to which the reports must stand in for the log.
func (d *oldDisk) readLog() (dropped uint64, err error) {
	var mark raft.SnapshotMeta
	err = d.each([]byte("s"), []byte("t"), func(key, value []byte) error {
		switch string(key[1:]) {
		case "Cluster":
			d.Cluster = binary.BigEndian.Uint64(value)
		case "Snapshot":
			return json.Unmarshal(value, &mark)
		case "Tally":
			return json.Unmarshal(value, &d.Tally)
		}
		return nil
	})
	d.Last, d.members = raftlog.Point{Term: mark.Term, Index: mark.Index}, len(mark.Configuration.Servers)
	return mark.Index, errors.Join(err, d.entries(0, func(at raftlog.Point, command []byte) error {
		if d.Last.Before(at) {
			d.Last = at
		}
		d.Format = cmp.Or(archive.EntryFormat(command), d.Format)
		return nil
	}))
}

// entries visits those after an index. Raft's own have no command.
func (d *oldDisk) entries(after uint64, visit func(at raftlog.Point, command []byte) error) error {
	return d.each(binary.BigEndian.AppendUint64([]byte("e"), after+1), []byte("f"), func(key, value []byte) error {
		at := raftlog.Point{Term: binary.BigEndian.Uint64(value), Index: binary.BigEndian.Uint64(key[1:])}
		if raft.LogType(value[8]) != raft.LogCommand {
			return visit(at, nil)
		}
		return visit(at, bytes.Clone(value[9:]))
	})
}

func (d *oldDisk) each(from, below []byte, visit func(key, value []byte) error) error {
	it, err := d.log.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: below})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		err = visit(it.Key(), it.Value())
	}
	return errors.Join(err, it.Close())
}

// copyTo fills an empty archive with the reports, and then with those that are only in the log.
// Entries that were never committed do no harm: their senders were told neither yes nor no.
func (d *oldDisk) copyTo(ctx context.Context, a *archive.Archive) error {
	if err := d.archive.CopyTo(ctx, a); err != nil {
		return err
	}
	next := d.Applied + 1
	return d.entries(d.Applied, func(at raftlog.Point, command []byte) error {
		if at.Index != next {
			return fmt.Errorf("entry %d of the log is missing: %w", next, archive.ErrCorrupt)
		} else if next++; command == nil {
			return nil
		}
		return a.Replay(command)
	})
}
