package sealed

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

const (
	// blockBytes is what one checksum covers, and the least that is fetched. Parquet's own leave out its headers and footer.
	blockBytes = 512 << 10
	// mostBytes ends a file of unusually large reports early, since it is made in memory.
	mostBytes = 48 << 20
	// mostGroups does so too, if they pack well, since the manifest lists its groups.
	mostGroups = 256
)

// A Draft is a file being made. The same records always make the same file, with the same name.
type Draft struct {
	// Repeats, if set, reports whether the store has all of some other file's reports.
	Repeats func(name string) bool

	file   archive.File
	oldest int64
	data   bytes.Buffer
	writer *parquet.GenericWriter[row]
	index  archive.FileIndex
	// content is a digest of the records, to verify the file by.
	content []byte
	rows    int
	// groupBytes is the size of the reports in the last group.
	groupBytes int
}

// NewDraft returns an empty one.
func NewDraft() *Draft {
	d := new(Draft)
	// The default level leaves random names as they are, where this one halves them.
	codec := &zstd.Codec{Level: zstd.SpeedBetterCompression}
	d.writer = parquet.NewGenericWriter[row](&d.data, schema, parquet.Compression(codec))
	return d
}

// Full reports whether the file takes no more.
func (d *Draft) Full() bool {
	return d.rows == archive.FileRows || d.data.Len() >= mostBytes || len(d.file.Rows) == mostGroups
}

// Add appends the next record.
func (d *Draft) Add(r archive.Record) error {
	if d.rows == 0 {
		d.file.First, d.file.Rows, d.oldest = r.Position, []int{0}, r.Stored
	} else if r.Position != d.file.Last+1 {
		return fmt.Errorf("report %d does not follow %d", r.Position, d.file.Last)
	}
	// A group is read whole, so no report may make its neighbours' large.
	if d.file.Rows[len(d.file.Rows)-1] == archive.GroupRows || d.groupBytes >= archive.GroupBytes {
		if err := d.writer.Flush(); err != nil {
			return err
		}
		d.file.Rows, d.groupBytes = append(d.file.Rows, 0), 0
	}
	d.file.Rows[len(d.file.Rows)-1]++
	d.groupBytes += len(r.Body)
	d.index.Add(d.rows, r.ID)
	d.rows, d.file.Last, d.file.Newest, d.content = d.rows+1, r.Position, max(d.file.Newest, r.Stored), digest(d.content, r)
	_, err := d.writer.Write([]row{rowOf(r)})
	return err
}

func digest(before []byte, r archive.Record) []byte {
	h := sha256.New()
	fmt.Fprintf(h, "%s %d %d %q ", before, r.Position, r.Stored, r.ID)
	h.Write(r.Body)
	return h.Sum(before[:0])
}

// Put uploads a draft and its index, reads both back, and returns the manifest if every report came back as it was.
func (b *Bucket) Put(ctx context.Context, d *Draft, cluster uint64) (archive.File, error) {
	if err := d.writer.Close(); err != nil {
		return archive.File{}, err
	}
	f, data, index := d.file, d.data.Bytes(), d.index.Encode()
	f.Size, f.Sums, f.IndexSum = int64(len(data)), sumsOf(data), crc32.ChecksumIEEE(index)
	// The digest in the name keeps a deposed leader from writing other bytes over a committed file.
	sum := sha256.Sum256(data)
	folder, base := time.UnixMilli(d.oldest).UTC().Format("day=2006-01-02/hour=15/"), fmt.Sprintf(nameFormat, cluster, f.First, f.Last, sum[:6])
	f.Name = folder + base
	// The cluster may have sealed these reports before it was restored. They must not be there twice.
	earlier, err := b.filesOf(ctx, folder, cluster)
	if err != nil {
		return f, err
	} else if i := slices.IndexFunc(earlier, func(name string) bool { return strings.HasSuffix(name, base[clusterDigits:]) }); i >= 0 {
		f.Name = earlier[i]
	} else if longer, ok := b.startOf(ctx, earlier, f, d); ok {
		return longer, nil
	}
	if err := b.put(ctx, indexName(f.Name), index); err != nil {
		return f, err
	}
	if err := b.put(ctx, f.Name, data); err != nil {
		return f, err
	}
	if err := b.verify(ctx, f, d.content); err != nil {
		return f, err
	}
	_, err = b.Index(ctx, f)
	return f, err
}

func sumsOf(data []byte) (sums []byte) {
	for block := range slices.Chunk(data, blockBytes) {
		sums = binary.BigEndian.AppendUint32(sums, crc32.ChecksumIEEE(block))
	}
	return sums
}

// startOf looks for a file from before a restore that starts with f's reports, and goes on past the backup's moment.
// Its manifest then names only those. The file's index has more, so whoever needs one makes it from the file.
func (b *Bucket) startOf(ctx context.Context, names []string, f archive.File, d *Draft) (archive.File, bool) {
	for _, name := range names {
		var first, last archive.Position
		if _, err := fmt.Sscanf(path.Base(name), nameFormat, new(uint64), &first, &last, new([]byte)); err != nil || first != f.First || last <= f.Last || d.Repeats != nil && d.Repeats(name) {
			continue
		}
		if data, err := b.getWhole(ctx, name); err == nil {
			if f.Name, f.Size, f.Sums = name, int64(len(data)), sumsOf(data); b.verify(ctx, f, d.content) == nil {
				return f, true
			}
		}
	}
	return f, false
}

func (b *Bucket) verify(ctx context.Context, f archive.File, want []byte) error {
	blocks := b.blocksOf(ctx, f)
	if err := blocks.fetch(0, f.Size); err != nil {
		return err
	}
	file, err := open(blocks)
	var content []byte
	for first := f.First; first <= f.Last && err == nil; first = f.PartAt(first).Last + 1 {
		var records []archive.Record
		records, err = readPart(file, f.PartAt(first), "")
		for _, r := range records {
			content = digest(content, r)
		}
	}
	if err == nil && !bytes.Equal(content, want) {
		err = fmt.Errorf("%s does not hold what was put in it", f.Name)
	}
	return err
}

// Index returns a file's index.
func (b *Bucket) Index(ctx context.Context, f archive.File) ([]byte, error) {
	index, err := b.get(ctx, indexName(f.Name), 0, 0)
	if err == nil && crc32.ChecksumIEEE(index) != f.IndexSum {
		err = fmt.Errorf("%s is corrupt", indexName(f.Name))
	}
	return index, err
}

// Reindex makes a file's index from the file itself.
func (b *Bucket) Reindex(ctx context.Context, f archive.File) ([]byte, error) {
	blocks := b.blocksOf(ctx, f)
	if err := blocks.fetch(0, f.Size); err != nil {
		return nil, err
	}
	file, err := open(blocks)
	var index archive.FileIndex
	for first := f.First; first <= f.Last && err == nil; first = f.PartAt(first).Last + 1 {
		var records []archive.Record
		records, err = readPart(file, f.PartAt(first), "")
		for _, r := range records {
			index.Add(int(r.Position-f.First), r.ID)
		}
	}
	return index.Encode(), err
}

// getWhole returns a file that no manifest vouches for, if it has the digest in its name. Parquet's reader may panic or spin on damaged bytes.
func (b *Bucket) getWhole(ctx context.Context, name string) ([]byte, error) {
	data, err := b.get(ctx, name, 0, 0)
	if sum := sha256.Sum256(data); err == nil && !strings.Contains(name, fmt.Sprintf("-%x", sum[:6])) {
		return nil, fmt.Errorf("%s is %w", name, errCorrupt)
	}
	return data, err
}

// Last returns the last record of a file that no manifest vouches for.
func (b *Bucket) Last(ctx context.Context, name string) (archive.Record, error) {
	data, err := b.getWhole(ctx, name)
	if err != nil {
		return archive.Record{}, err
	}
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil || file.NumRows() == 0 {
		return archive.Record{}, errors.Join(err, fmt.Errorf("%s holds no report", name))
	}
	group := file.RowGroups()[len(file.RowGroups())-1]
	rows, err := readRows[row](group, int(group.NumRows())-1, int(group.NumRows()))
	if err != nil {
		return archive.Record{}, err
	}
	return rows[0].record(), nil
}

// Read returns a part's records of one call, or with none all of them. A file that is missing or corrupt is an error.
func (b *Bucket) Read(ctx context.Context, p archive.Part, call string) ([]archive.Record, error) {
	if b == nil {
		return nil, errNoBucket
	}
	select {
	case b.readers <- struct{}{}:
		defer func() { <-b.readers }()
	case <-ctx.Done():
		return nil, errors.New("too many sealed reports are being read")
	}
	blocks := b.blocksOf(ctx, p.File)
	file, err := open(blocks)
	if err != nil {
		return nil, err
	}
	// A part of large reports is many blocks, and would take a round trip for each.
	if n, groups := p.Group, file.Metadata().RowGroups; n < len(groups) && groups[n].TotalCompressedSize > blockBytes {
		end := (groups[n].FileOffset + groups[n].TotalCompressedSize + blockBytes - 1) / blockBytes * blockBytes
		if err := blocks.fetch(groups[n].FileOffset/blockBytes, min(end, p.File.Size)); err != nil {
			return nil, err
		}
	}
	return readPart(file, p, call)
}

func open(b *blocks) (*parquet.File, error) {
	file, err := parquet.OpenFile(b, b.file.Size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.SkipMagicBytes(true))
	if err != nil {
		return nil, err
	}
	for _, path := range file.Schema().Columns() {
		if _, known := schema.Lookup(path...); !known {
			return nil, fmt.Errorf("%s has a column %v that this coordinator would leave out; upgrade it", b.file.Name, path)
		}
	}
	return file, nil
}

func readPart(file *parquet.File, p archive.Part, call string) (found []archive.Record, err error) {
	group, groups := p.Group, file.RowGroups()
	if group >= len(groups) {
		return nil, fmt.Errorf("%s has no report %d", p.File.Name, p.First)
	}
	// Whole rows cost twenty times as much as their calls alone.
	count := int(p.Last - p.First + 1)
	from, to := 0, count
	if call != "" {
		calls, err := readRows[onlyCall](groups[group], 0, count)
		if from = slices.Index(calls, onlyCall{call}); from < 0 {
			return nil, err
		}
		for calls[to-1].Call != call {
			to--
		}
	}
	rows, err := readRows[row](groups[group], from, to)
	for i := range rows {
		if want := int64(p.First) + int64(from+i); rows[i].Position != want {
			return nil, fmt.Errorf("%s has no report %d", p.File.Name, want)
		} else if call == "" || rows[i].Call == call {
			found = append(found, rows[i].record())
		}
	}
	return found, err
}

type onlyCall struct {
	Call string `parquet:"call"`
}

func readRows[T any](group parquet.RowGroup, from, to int) ([]T, error) {
	reader, rows := parquet.NewGenericRowGroupReader[T](group), make([]T, to-from)
	defer reader.Close()
	err, read := reader.SeekToRow(int64(from)), 0
	for n := 0; read < len(rows) && err == nil; read += n {
		n, err = reader.Read(rows[read:])
	}
	if read < len(rows) {
		return nil, fmt.Errorf("reading a sealed file: %w", err)
	}
	return rows, nil
}

// blocks reads a file a block at a time, and lets no byte through that its manifest does not vouch for.
type blocks struct {
	ctx    context.Context
	bucket *Bucket
	file   archive.File
	held   map[int64][]byte
}

func (b *Bucket) blocksOf(ctx context.Context, f archive.File) *blocks {
	return &blocks{ctx, b, f, map[int64][]byte{}}
}

// fetch gets the blocks from one up to a byte.
func (b *blocks) fetch(n, end int64) error {
	data, err := b.bucket.get(b.ctx, b.file.Name, n*blockBytes, end)
	if err != nil {
		return err
	}
	for block := range slices.Chunk(data, blockBytes) {
		if crc32.ChecksumIEEE(block) != binary.BigEndian.Uint32(b.file.Sums[4*n:]) {
			return fmt.Errorf("%s is %w", b.file.Name, errCorrupt)
		}
		b.held[n], n = block, n+1
	}
	return nil
}

func (b *blocks) ReadAt(into []byte, at int64) (copied int, err error) {
	for copied < len(into) && at+int64(copied) < b.file.Size {
		n, within := (at+int64(copied))/blockBytes, (at+int64(copied))%blockBytes
		if b.held[n] == nil {
			if err := b.fetch(n, min((n+1)*blockBytes, b.file.Size)); err != nil {
				return copied, err
			}
		}
		copied += copy(into[copied:], b.held[n][within:])
	}
	if copied < len(into) {
		return copied, io.EOF
	}
	return copied, nil
}
