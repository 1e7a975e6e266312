package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/harborline/harborline/internal/sys/kv"
)

// This file reads what earlier releases wrote, into an archive of today's format that no cluster uses yet.

// firstPacked starts a compressed command of the FirstFormat.
const firstPacked = 2

// stateFormats tells a state's format by how many numbers it has, since it does not name one.
var stateFormats = map[int]uint64{5: FirstFormat, 12: SealingFormat, 20: Format}

// formatOf returns 0 for a state that no release wrote.
func formatOf(state []byte) uint64 {
	count := 0
	for d := (decoder{rest: state}); len(d.rest) > 0; count++ {
		d.number()
	}
	return stateFormats[count]
}

// A firstState is the State of the FirstFormat. While need is above applied, a refill is under way.
type firstState struct {
	applied       uint64
	forgotten     int64
	expired, last Position
	need          uint64
}

func (d *decoder) firstState() firstState {
	return firstState{d.number(), int64(d.number()), d.position(), d.position(), d.number()}
}

func (d *decoder) sealingSummary() Summary {
	return Summary{
		Cluster: d.number(), Applied: d.number(), Now: int64(d.number()), Forgotten: int64(d.number()),
		Expired: d.position(), Sealed: d.position(), Last: d.position(),
	}
}

func (d *decoder) sealingState() State {
	return State{Summary: d.sealingSummary(), Files: d.position(), Records: d.position(), Until: int64(d.number()), Dropped: d.position(), Indexed: d.position()}
}

// An Older is the archive in a database of any release's.
type Older struct {
	// Format is 0 if the database is empty. Applied is the last entry that it reflects, and Whole is false in the middle of a refill.
	Format, Applied uint64
	Whole           bool

	db    pebble.Reader
	state []byte
}

// OpenOlder changes nothing in db.
func OpenOlder(db pebble.Reader) (Older, error) {
	state, err := kv.Get(db, stateKey)
	if state == nil {
		return Older{}, err
	}
	o, d := Older{Format: formatOf(state), db: db, state: state}, decoder{rest: state}
	switch o.Format {
	case FirstFormat:
		s := d.firstState()
		o.Applied, o.Whole = s.applied, s.applied >= s.need
	case SealingFormat:
		s := d.sealingState()
		o.Applied, o.Whole = s.Applied, s.Whole()
	default:
		s := d.state()
		o.Applied, o.Whole = s.Applied, s.Whole()
	}
	return o, d.finish()
}

// CopyTo fills an empty archive. That has no index of the files, which it can load from the bucket.
func (o Older) CopyTo(ctx context.Context, a *Archive) error {
	d := decoder{rest: o.state}
	if o.Format == SealingFormat {
		return eachPage(o.db, d.sealingState(), func(p Page) error { return errors.Join(ctx.Err(), a.Absorb(p.renewed())) })
	}
	s := d.firstState()
	for after := s.expired; ctx.Err() == nil; {
		found, err := records(o.db, after, s.last, PageBytes)
		if err := errors.Join(err, a.appendFirst(s, found)); err != nil || after == s.last {
			return err
		} else if len(found) == 0 {
			return fmt.Errorf("the last report is missing: %w", ErrCorrupt)
		}
		after = found[len(found)-1].Position
	}
	return ctx.Err()
}

// appendFirst numbers some records of the FirstFormat afresh.
func (a *Archive) appendFirst(s firstState, records []Record) error {
	err := a.update(a.db.NewIndexedBatch(), func(c *change) error {
		c.Forgotten = max(c.Forgotten, s.forgotten)
		for _, r := range records {
			// A backup was not of one moment. A report may have expired while it was made, and its id have been used again.
			held, err := find(c.batch, r.ID)
			if held.Position > 0 {
				err = errors.Join(c.batch.Delete(recordKey(held.Position), nil), c.forget(max(c.Expired, held.Position)))
			}
			c.Last, c.Now = c.Last+1, r.Stored
			if err := errors.Join(err, c.add(Record{c.Last, r.Stored, r.ID, r.Body})); err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(err, a.tidyAll())
}

// importFirst takes one page of a backup, and reports whether it was the last.
func (a *Archive) importFirst(d *decoder) (last bool, _ error) {
	s, found, last, err := d.firstPage()
	if err != nil {
		return false, err
	}
	return last, a.appendFirst(s, found)
}

func (d *decoder) firstPage() (s firstState, found []Record, last bool, _ error) {
	s, found = d.firstState(), d.records()
	return s, found, len(found) == 0 || found[len(found)-1].Position == s.last, d.finish()
}

func (d *decoder) sealingPage() (Page, error) {
	d.unpack()
	p := Page{Summary: d.sealingSummary()}
	d.json(&p.Files)
	p.Records = d.records()
	return p.renewed(), d.finish()
}

func (p Page) renewed() Page {
	for i, r := range p.Records {
		p.Records[i].Body = Renew(r.Body)
	}
	return p
}

// numberedStay matches the start of a report of the SealingFormat that was not its party's first in the call.
var numberedStay = regexp.MustCompile(`^(\{"call":"[^"]*","party":"[^"]*","stay":)(\d{1,3}),`)

// Renew returns a stored report as today's API gives it: a stay that was a number is written as a stay's id.
func Renew(body []byte) []byte {
	found := numberedStay.FindSubmatch(body)
	if found == nil {
		return body
	}
	n, _ := strconv.Atoi(string(found[2]))
	return fmt.Appendf(nil, `%s"%016x",%s`, found[1], n, body[len(found[0]):])
}

// WasNumbered reports whether a record is this report, as the SealingFormat stored it under a later stay's number.
func (s Submission) WasNumbered(r Record) bool {
	number, ok := strings.CutPrefix(r.ID, s.ID+".")
	n, err := strconv.Atoi(number)
	return ok && err == nil && bytes.Equal(bytes.Replace(r.Body, fmt.Appendf(nil, `"stay":"%016x",`, n), nil, 1), s.Body)
}

// EntryFormat returns the format of a log entry's command.
func EntryFormat(entry []byte) uint64 {
	format, _ := binary.Uvarint(entry)
	if format == firstPacked {
		return FirstFormat
	}
	return format
}

// Replay applies the next entry of an earlier release's log.
func (a *Archive) Replay(entry []byte) error {
	d := decoder{rest: entry}
	if bytes.HasPrefix(entry, []byte{firstPacked}) {
		d.number()
		d.unpack()
	}
	format := d.number()
	c := Command{Now: int64(d.number()), Horizon: int64(d.number()), Expire: d.number() == 1}
	if format == SealingFormat {
		d.json(&c.Seal)
		d.unpack()
	} else if format != FirstFormat {
		return &FormatError{"an entry of the log", format}
	}
	for len(d.rest) > 0 {
		s := Submission{Born: int64(d.number())}
		if format == SealingFormat {
			s.Checked = d.position()
		}
		s.ID, s.Body = string(d.bytes()), Renew(d.bytes())
		c.Reports = append(c.Reports, s)
	}
	if d.finish() != nil || c.Now == 0 { // it only marked a point in the log
		return d.finish()
	}
	for {
		// The first release expired more at once, and a later entry may use one of those ids again.
		out, err := a.Apply(a.State().Applied+1, c)
		if err != nil || !out.MoreExpired || format != FirstFormat {
			return err
		}
	}
}

// RenewIndex takes a file's index of the SealingFormat, whose lines were a call's hash and a group.
func RenewIndex(index []byte) (renewed []byte) {
	for line := range slices.Chunk(index, callBytes+1) {
		row := int(line[callBytes]) * GroupRows
		renewed = append(append(append(renewed, line[:callBytes]...), anyReport...), byte(row>>16), byte(row>>8), byte(row))
	}
	return renewed
}
