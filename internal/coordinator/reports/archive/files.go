package archive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// A file is read a group of rows at a time: about 200 kB. A group of large reports ends early, once they come to GroupBytes.
const (
	GroupRows  = 2048
	GroupBytes = 4 << 20
	FileRows   = 128 * GroupRows
)

// A File is the manifest of a run of reports in object storage.
type File struct {
	Name  string   `json:"name"`
	First Position `json:"first"`
	Last  Position `json:"last"`
	// Newest is when the last of them was stored.
	Newest int64 `json:"newest"`
	Size   int64 `json:"size"`
	// Rows has how many each group holds. Any that it leaves out hold GroupRows, or what is left.
	Rows []int `json:"rows,omitempty"`
	// Sums are the checksums of its blocks, and IndexSum is that of its index.
	Sums     []byte `json:"sums"`
	IndexSum uint32 `json:"index_sum"`
}

// A gap is a manifest with no file, for positions that a restore had to pass over. It has one of these names.
const (
	// Missing stands for files of which there was no trace, so it may have held any report.
	Missing = "missing"
	// Vacant stands for reports that are known: they have expired, or have other positions, or their files will be accounted for.
	Vacant = "vacant"
)

// IsGap reports whether there is no such file.
func (f File) IsGap() bool { return f.Name == Missing || f.Name == Vacant }

// Manifests returns all of them, in order.
func (a *Archive) Manifests() ([]File, error) {
	return view(a, func(r pebble.Reader, s State) ([]File, error) { return files(r, s.Expired, math.MaxInt) })
}

// A Part is one of a file's groups of rows.
type Part struct {
	File        File
	Group       int
	First, Last Position
}

// PartAt returns the part that holds a position.
func (f File) PartAt(p Position) Part {
	for group, first := 0, f.First; ; group++ {
		next := first + GroupRows
		if group < len(f.Rows) {
			next = first + Position(f.Rows[group])
		}
		if p < next {
			return Part{f, group, first, min(next-1, f.Last)}
		}
		first = next
	}
}

func (c *change) addFile(f File) error {
	c.Files = f.Last
	value, err := json.Marshal(f)
	return errors.Join(err, c.batch.Set(fileKey(f.Last), value, nil))
}

// files returns up to most of the manifests that end after a position.
func files(r pebble.Reader, after Position, most int) (found []File, err error) {
	err = each(r, append(fileKey(after), 0), []byte("g"), func(_, value []byte) (bool, error) {
		found = append(found, File{})
		return len(found) < most, json.Unmarshal(value, &found[len(found)-1])
	})
	return found, err
}

func fileAt(r pebble.Reader, p Position) (File, error) {
	found, err := files(r, p-1, 1)
	if err == nil && (len(found) == 0 || found[0].First > p) {
		err = fmt.Errorf("no manifest for report %d: %w", p, ErrCorrupt)
	}
	if err != nil {
		return File{}, err
	}
	return found[0], nil
}

// FileAt returns the manifest of the file that holds a position, or a zero one if it has expired.
// It returns ErrIncomplete for a position that is not known to be sealed.
func (a *Archive) FileAt(p Position) (File, error) {
	return view(a, func(r pebble.Reader, s State) (File, error) {
		if p <= s.Expired {
			return File{}, nil
		} else if p > s.Files {
			return File{}, ErrIncomplete
		}
		return fileAt(r, p)
	})
}

// A hash stands for a report in the index of sealed ones, and its first callBytes for the report's call. Among 30 days of calls,
// one in 100,000 is looked for in a file in vain. The rest keep a call of many reports from being read whole to find one.
type hash [callBytes + 2]byte

const callBytes = 6

// anyReport follows a call's hash in an index that does not tell its reports apart. It sorts first.
const anyReport = "\x00\x00"

func hashOf(id string) hash {
	call, report := sha256.Sum256([]byte(CallOf(id))), sha256.Sum256([]byte(id))
	copy(call[callBytes:], report[:])
	return hash(call[:])
}

// CallOf returns the call that a report's id names.
func CallOf(id string) string {
	call, _, _ := strings.Cut(id, "/")
	return call
}

const positionAt = 1 + len(hash{})

func indexKey(h hash, part Position) []byte {
	return binary.AppendUvarint(append(append(make([]byte, 0, 16), 'x'), h[:]...), uint64(part))
}

func partOf(key []byte) Position {
	p, _ := binary.Uvarint(key[positionAt:])
	return Position(p)
}

// A FileIndex says which report is in which row of a file. It is kept beside the file, for a node that never had the records.
type FileIndex struct{ lines [][lineBytes]byte }

// A line is a hash, and a row in three bytes.
const lineBytes = len(hash{}) + 3

// Add notes that a report is the file's nth, from 0.
func (x *FileIndex) Add(n int, id string) {
	h := hashOf(id)
	x.lines = append(x.lines, [lineBytes]byte(append(h[:], byte(n>>16), byte(n>>8), byte(n))))
}

// Encode returns the index in the order that is quickest to load.
func (x *FileIndex) Encode() (b []byte) {
	slices.SortFunc(x.lines, func(a, b [lineBytes]byte) int { return bytes.Compare(a[:], b[:]) })
	for _, line := range x.lines {
		b = append(b, line[:]...)
	}
	return b
}

// LostIndex stands in for the index of a file that is lost with it. Its one line goes into backups and to peers as any other does.
var LostIndex = make([]byte, lineBytes)

// Unindexed returns the first parts of the files that were given LostIndex.
func (a *Archive) Unindexed() ([]Part, error) { return a.partsOf(hash{}) }

// SealedParts returns the parts that may hold a report, of the files that are indexed so far.
func (a *Archive) SealedParts(id string) ([]Part, error) { return a.partsOf(hashOf(id)) }

func (a *Archive) partsOf(h hash) ([]Part, error) {
	return view(a, func(r pebble.Reader, s State) ([]Part, error) {
		s.Indexed = s.Dropped
		found, err := partsUnder(r, s, h[:callBytes], h[callBytes:])
		return found.Parts, err
	})
}

// Index loads the encoded index of the first file that is not indexed, or of one that was given LostIndex.
func (a *Archive) Index(f File, index []byte) error {
	batch := a.db.NewBatch()
	defer batch.Close()
	if err := batch.Delete(indexKey(hash{}, f.First), nil); err != nil {
		return err
	}
	for line := range slices.Chunk(index, lineBytes) {
		if err := batch.Set(indexKey(hash(line), f.PartAt(f.First+rowOf(line)).First), nil, nil); err != nil {
			return err
		}
	}
	if err := a.commit(batch); err != nil {
		return err
	}
	return a.update(a.db.NewBatch(), func(c *change) error {
		if f.First <= c.Indexed+1 {
			c.Indexed = max(c.Indexed, f.Last)
		}
		return nil
	})
}

// An IndexRun is some lines of a file's index, and the key to go on from, or nil at the end.
type IndexRun struct{ Lines, Next []byte }

// A run ends after runKeys, which are under a second's work, or at runBytes, which one lossy connection carries in time.
const runKeys, runBytes = 1 << 20, 64 << 10

// IndexOf makes a run of the index of the file that starts at a position, for a copy that can get it nowhere else.
// The keys are in the order of their hashes, so one file's take a pass through all. A line has the first row of its report's part.
func (a *Archive) IndexOf(first Position, from []byte) (IndexRun, error) {
	return view(a, func(r pebble.Reader, s State) (run IndexRun, err error) {
		if first <= s.Expired || first > min(s.Files, s.Indexed) {
			return run, ErrIncomplete
		}
		f, err := fileAt(r, first)
		if err != nil || f.Last > s.Indexed {
			return run, cmp.Or(err, ErrIncomplete)
		}
		left := runKeys
		err = each(r, append([]byte("x"), from...), []byte("y"), func(key, _ []byte) (bool, error) {
			if left--; left < 0 || len(run.Lines) >= runBytes {
				run.Next = bytes.Clone(key[1:])
			} else if part := partOf(key); f.First <= part && part <= f.Last {
				row := part - f.First
				run.Lines = append(append(run.Lines, key[1:positionAt]...), byte(row>>16), byte(row>>8), byte(row))
			}
			return run.Next == nil, nil
		})
		return run, err
	})
}

// exportIndex writes the index's keys, in pages of no cluster with one record of no name. Its position is how far they all reach.
// Without them, a file that the bucket had lost with its index might hold any report, and a restored store could take none.
func exportIndex(r pebble.Reader, s State, to io.Writer) (err error) {
	run, untidied := Record{Position: s.Indexed}, s.Indexed >= s.Dropped
	if untidied {
		run.Position = s.Sealed
	}
	flush := func() {
		if len(run.Body) > 0 && err == nil {
			_, err = to.Write(Page{Records: []Record{run}}.Encode())
		}
		run.Body = run.Body[:0]
	}
	add := func(key []byte) bool {
		if run.Body = append(append(run.Body, byte(len(key))), key...); len(run.Body) >= PageBytes {
			flush()
		}
		return err == nil
	}
	failed := each(r, []byte("x"), []byte("y"), func(key, _ []byte) (bool, error) { return partOf(key) <= s.Expired || add(key), nil })
	if untidied && failed == nil {
		var file File
		failed = scan(r, s.Indexed, s.Sealed, func(rec Record) bool {
			if rec.Position > file.Last && err == nil {
				file, err = fileAt(r, rec.Position)
			}
			return err == nil && add(indexKey(hashOf(rec.ID), file.PartAt(rec.Position).First))
		})
	}
	flush()
	return errors.Join(failed, err)
}

// absorbIndex takes a record of exportIndex's. The archive is of no use until it has had them all.
func (a *Archive) absorbIndex(run Record) error {
	return a.update(a.db.NewBatch(), func(c *change) (err error) {
		c.Indexed = run.Position
		for d := (decoder{rest: run.Body}); len(d.rest) > 0 && err == nil; {
			key := d.bytes()
			if len(key) <= positionAt || key[0] != 'x' {
				return ErrCorrupt
			}
			err = c.batch.Set(key, nil, nil)
		}
		return err
	})
}

// SweepIndex deletes what has expired from one 65,536th of the index.
func (a *Archive) SweepIndex(slice uint16) error {
	from, expired, batch := binary.BigEndian.AppendUint16([]byte("x"), slice), a.State().Expired, a.db.NewBatch()
	defer batch.Close()
	err := each(a.db, from, above(from), func(key, _ []byte) (bool, error) {
		if partOf(key) > expired {
			return true, nil
		}
		return true, batch.Delete(key, nil)
	})
	if err != nil || batch.Empty() {
		return err
	}
	return a.commit(batch)
}

// above returns a key above all that start with a prefix. No key is that much longer.
func above(prefix []byte) []byte {
	return append(bytes.Clone(prefix), bytes.Repeat([]byte{0xff}, 16)...)
}
