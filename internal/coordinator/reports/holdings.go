package reports

import (
	"context"
	"math"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
)

// holdings tell where an archive has each of many reports. They are for one pass through a file.
type holdings struct {
	disk   *disk
	bucket *sealed.Bucket
	// parts are the ids of those that were last read. The next report is likely to be in one of them.
	parts map[archive.Position]map[string]archive.Position
}

const (
	// partsKept is about 10 MB.
	partsKept = 64
	// inLostFile is the position of a report whose hash is in the index of a lost file.
	inLostFile = math.MaxUint64
)

func (s *Store) holdings() *holdings { return &holdings{disk: s.disk, bucket: s.config.Bucket} }

// positionOf returns 0 for a report that the archive lacks.
func (h *holdings) positionOf(ctx context.Context, id string) (archive.Position, error) {
	found, err := h.disk.archive.Find(id)
	if h.disk.note(err) != nil {
		return 0, err
	} else if len(found.Records) > 0 {
		return found.Records[0].Position, nil
	}
	return h.positionIn(ctx, found.Parts, id)
}

func (h *holdings) positionIn(ctx context.Context, parts []archive.Part, id string) (at archive.Position, _ error) {
	for _, part := range parts {
		ids, err := h.idsOf(ctx, part)
		if err != nil || ids[id] != 0 {
			return ids[id], err
		} else if ids == nil {
			at = inLostFile
		}
	}
	return at, nil
}

// idsOf returns nil for a part of a lost file.
func (h *holdings) idsOf(ctx context.Context, part archive.Part) (map[string]archive.Position, error) {
	ids, kept := h.parts[part.First]
	if kept {
		return ids, nil
	}
	records, err := h.bucket.Read(ctx, part, "")
	if err == nil {
		ids = map[string]archive.Position{}
	} else if !sealed.Lost(err) {
		return nil, err
	}
	for _, r := range records {
		ids[r.ID] = r.Position
	}
	if len(h.parts)%partsKept == 0 {
		h.parts = map[archive.Position]map[string]archive.Position{}
	}
	h.parts[part.First] = ids
	return ids, nil
}
