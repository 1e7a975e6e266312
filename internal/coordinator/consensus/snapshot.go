package consensus

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/harborline/internal/sys/durable"
)

// A snapshot's file is a line with its header, and then what the machine wrote, in one Zstandard frame. Both have checksums.
const (
	snapshotFile = "snapshot"
	// groupFormat covers that file and the log's entries. Every history begins with a snapshot, so it versions the folder.
	groupFormat = 1
	// pieceBytes takes under two seconds on one lossy connection, and piecesAtOnce of them fill a link.
	pieceBytes, piecesAtOnce = 128 << 10, 32
)

type header struct {
	Format int `json:"format"`
	position
}

// A piece is part of a snapshot's file, on its way to a peer.
type piece struct {
	Size int64
	Data []byte
}

func (r *replica) path() string { return r.group.disk.FS.PathJoin(r.group.config.Dir, snapshotFile) }

// load reads the snapshot, if there is one.
func (r *replica) load() error {
	file, err := r.group.disk.FS.Open(r.path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	packed, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	at, state, err := unpack(packed)
	if err == nil {
		err = r.restore(at, state)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", r.path(), err)
	}
	r.saved = at
	r.size.Store(int64(len(state)))
	// A crash may have come between a new history's snapshot and its log. A log that is blank stays so, for the vote guard to see.
	if logged := r.group.disk.Log.Standing().Cluster; logged != 0 && logged != at.Cluster {
		return r.beginLog()
	}
	return nil
}

// beginLog replaces the log with that of the state's history, as it was founded.
func (r *replica) beginLog() error {
	at := r.at.Load()
	return r.group.disk.Log.Found(at.Cluster, at.Began, AllOf(at.Size))
}

func readHeader(packed []byte) (h header, rest []byte, _ error) {
	end := bytes.IndexByte(packed, '\n') + 1
	if err := json.Unmarshal(durable.ReadLine(packed[:end]), &h); err != nil {
		return h, nil, errors.New("the snapshot's header is corrupt")
	} else if h.Format != groupFormat {
		return h, nil, fmt.Errorf("%w: it has format %d, from a newer release, and this one reads format %d", ErrUnusableDir, h.Format, groupFormat)
	}
	return h, packed[end:], nil
}

// unpack checks all of a snapshot, so that the machine is never given part of one.
func unpack(packed []byte) (_ position, state []byte, _ error) {
	h, frame, err := readHeader(packed)
	if err != nil {
		return position{}, nil, err
	}
	if state, err = unpacker.DecodeAll(frame, nil); err != nil || len(frame) == 0 {
		return position{}, nil, errors.Join(errors.New("the snapshot is corrupt"), err)
	}
	return h.position, state, nil
}

func (r *replica) restore(at position, state []byte) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.machine.Restore(bytes.NewReader(state)); err != nil {
		return err
	}
	r.at.Store(&at)
	return nil
}

// Sync writes the snapshot, unless the file is up to date.
func (r *replica) Sync() error {
	r.saving.Lock()
	defer r.saving.Unlock()
	r.mu.Lock()
	at, write := *r.at.Load(), func(io.Writer) error { return nil }
	if at != r.saved {
		write = r.machine.Snapshot()
		r.logged.Store(0)
	}
	if r.mu.Unlock(); at == r.saved {
		return nil
	}
	if err := r.group.disk.Note(r.save(at, write)); err != nil {
		return err
	}
	r.saved = at
	return nil
}

func (r *replica) save(at position, write func(io.Writer) error) error {
	defer r.watch()()
	files, draft := r.group.disk.FS, r.path()+".new"
	file, err := files.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	line, _ := json.Marshal(header{groupFormat, at})
	out := bufio.NewWriter(file)
	out.Write(durable.AppendLine(nil, line)) // Flush returns its error
	frame, _ := zstd.NewWriter(out, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithZeroFrames(true))
	state := countingWriter{Writer: frame, move: r.move}
	if err := errors.Join(write(&state), frame.Close(), out.Flush(), file.Sync(), file.Close()); err != nil {
		return err
	} else if err := files.Rename(draft, r.path()); err != nil {
		return err
	}
	r.size.Store(state.n)
	dir, err := files.OpenDir(r.group.config.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// check reads the whole file, and keeps none of it.
func (r *replica) check() error {
	file, err := r.group.disk.FS.Open(r.path())
	if err != nil {
		return err
	}
	defer file.Close()
	in := bufio.NewReader(io.NewSectionReader(file, 0, math.MaxInt64))
	line, err := in.ReadSlice('\n')
	if err != nil {
		return err
	} else if _, _, err := readHeader(line); err != nil {
		return err
	} else if _, err := in.Peek(1); err != nil {
		return err
	}
	frame, _ := zstd.NewReader(in, zstd.WithDecoderConcurrency(1))
	defer frame.Close()
	_, err = frame.WriteTo(io.Discard)
	return err
}

// mend writes the file again if it is damaged or gone. If that does not help, the disk has failed.
func (r *replica) mend() {
	g, damage := r.group, r.check()
	if damage == nil {
		return
	}
	g.changing.Lock() // in the middle of a step, the state is of no history
	defer g.changing.Unlock()
	if r.at.Load().Cluster == 0 {
		return
	}
	g.config.Log.Warn("writing the "+g.config.Name+"'s snapshot again, as it cannot be read", "why", damage.Error())
	r.saving.Lock()
	r.saved = position{}
	r.saving.Unlock()
	if r.Sync() == nil {
		g.disk.Note(r.check())
	}
}

type countingWriter struct {
	io.Writer
	n    int64
	move func()
}

func (w *countingWriter) Write(b []byte) (int, error) {
	w.move()
	w.n += int64(len(b))
	return w.Writer.Write(b)
}

// servePiece answers from the file as it is now. If that changes between two pieces, the copy fails its checksum.
func (r *replica) servePiece(query string) ([]byte, error) {
	offset, err := strconv.ParseUint(query, 10, 63)
	if err != nil {
		return nil, err
	}
	r.asked.CompareAndSwap(false, offset == 0)
	file, err := r.group.disk.FS.Open(r.path())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, int64(offset), pieceBytes))
	return encode(piece{info.Size(), data}), err
}

// copyFrom replaces the state with a peer's snapshot, if that is wanted. The caller must Sync.
func (r *replica) copyFrom(ctx context.Context, peer int, wanted func(position) bool) error {
	fetch := func(ctx context.Context, offset int64) (p piece, _ error) {
		b, err := r.group.peers.Links[peer].Download(ctx, fmt.Sprint("snapshot?", offset))
		if err == nil {
			err = decode(b, &p)
		}
		return p, err
	}
	first, err := fetch(ctx, 0)
	if err != nil {
		return err
	} else if h, _, err := readHeader(first.Data); err != nil || !wanted(h.position) {
		return errors.Join(err, ErrBehind)
	}
	r.copying.Store(true)
	defer r.copying.Store(false)
	packed := make([]byte, first.Size)
	copy(packed, first.Data)
	fetching, ctx := errgroup.WithContext(ctx)
	fetching.SetLimit(piecesAtOnce)
	for offset := int64(pieceBytes); offset < first.Size; offset += pieceBytes {
		fetching.Go(func() error {
			p, err := fetch(ctx, offset)
			copy(packed[offset:], p.Data)
			return err
		})
	}
	if err := fetching.Wait(); err != nil {
		return err
	}
	defer r.watch()()
	at, state, err := unpack(packed)
	if err != nil {
		return err
	} else if at.Cluster != r.at.Load().Cluster {
		r.abandon()
	}
	return r.restore(at, state)
}
