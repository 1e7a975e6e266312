package sealed

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"math"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// A Copy is a whole file in memory, with a manifest and an index that were made from it.
type Copy struct {
	archive.File
	Index []byte
	// Oldest is the earliest of its dates, and Setback the most that any is before an earlier row's.
	Oldest, Setback int64

	file *parquet.File
}

// Each visits the records, a part at a time.
func (c *Copy) Each(visit func([]archive.Record) error) error { return eachPart(c.file, c.File, visit) }

// Inspect reads a file that no manifest vouches for, and visits its records as Each does.
func (b *Bucket) Inspect(ctx context.Context, name Name, visit func([]archive.Record) error) (*Copy, error) {
	data, err := b.get(ctx, name.Path, 0, 0)
	if err != nil {
		return nil, err
	} else if !strings.HasPrefix(name.digest, fmt.Sprintf("%.*x", digestBytes, sha256.Sum256(data))) {
		return nil, fmt.Errorf("%s is %w", name.Path, errCorrupt) // Parquet's reader may panic or spin on damaged bytes
	}
	c := &Copy{File: archive.File{Name: name.Path, First: name.First, Size: int64(len(data)), Sums: sumsOf(data)}, Oldest: math.MaxInt64}
	if c.file, err = open(c.Name, bytes.NewReader(data), c.Size); err != nil {
		return nil, err
	}
	c.Last = c.First + archive.Position(c.file.NumRows()) - 1
	for _, group := range c.file.RowGroups() {
		c.Rows = append(c.Rows, int(group.NumRows()))
	}
	var lines archive.FileIndex
	err = c.Each(func(run []archive.Record) error {
		for _, r := range run {
			lines.Add(int(r.Position-c.First), r.ID)
			c.Oldest, c.Newest, c.Setback = min(c.Oldest, r.Stored), max(c.Newest, r.Stored), max(c.Setback, c.Newest-r.Stored)
		}
		return visit(run)
	})
	c.Index = lines.Encode()
	c.IndexSum = crc32.ChecksumIEEE(c.Index)
	return c, err
}

// PutIndex writes the index of a file whose maker may not have got that far.
func (b *Bucket) PutIndex(ctx context.Context, c *Copy) error {
	return b.put(ctx, indexName(c.Name), c.Index)
}

// InspectIndex reads an index that no manifest vouches for. Only its form can be checked.
func (b *Bucket) InspectIndex(ctx context.Context, name Name) (archive.Hashes, error) {
	index, err := b.get(ctx, indexName(name.Path), 0, 0)
	if err != nil {
		return nil, err
	}
	return archive.ParseIndex(index, name.Last-name.First+1)
}
