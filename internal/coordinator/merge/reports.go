// Package merge makes one listing of several cells' own. It has no I/O, and needs no clock. See journal/cells-listing.md.
package merge

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
)

// A Cursor has each cell's own, by its name. A cell that it lacks is listed from the start.
type Cursor map[string]string

// Neither mark is in a cell's name or its cursor, or needs escaping in a URL.
const nameMark, cellMark = ".", "_"

// IsMerged tells a Cursor's text from one cell's own.
func IsMerged(text string) bool { return strings.Contains(text, nameMark) }

// ParseCursor takes one from before there were several cells for that of the cell which was alone.
func ParseCursor(text, alone string) (Cursor, error) {
	if !IsMerged(text) {
		return Cursor{alone: text}, nil
	}
	c := Cursor{}
	for part := range strings.SplitSeq(text, cellMark) {
		cell, own, ok := strings.Cut(part, nameMark)
		if _, again := c[cell]; !ok || again || backend.CheckCellName(cell) != nil {
			return nil, errors.New("after must be another page's next")
		}
		c[cell] = own
	}
	return c, nil
}

func (c Cursor) String() string {
	var parts []string
	for _, cell := range slices.Sorted(maps.Keys(c)) {
		parts = append(parts, cell+nameMark+c[cell])
	}
	return strings.Join(parts, cellMark)
}

// Reports merges the page that follows a cursor in each cell, whose lines must have their own Next. It takes the oldest of their first
// lines for as long as it knows every cell's first. So each cell's order is kept, whatever its clock does, and nothing is skipped or repeated.
func Reports(after Cursor, pages map[string]client.Page) client.Page {
	cells, next := slices.Sorted(maps.Keys(pages)), maps.Clone(after)
	merged, left := client.Page{Reports: []client.Listed{}}, make([][]client.Listed, len(cells))
	for i, cell := range cells {
		left[i] = pages[cell].Reports
	}
	for {
		oldest := -1
		for i, cell := range cells {
			if len(left[i]) == 0 {
				next[cell], merged.More = pages[cell].Next, merged.More || pages[cell].More
			} else if oldest < 0 || left[i][0].Stored.Before(left[oldest][0].Stored) {
				oldest = i
			}
		}
		if merged.More || oldest < 0 {
			merged.Next = next.String()
			return merged
		}
		line := left[oldest][0]
		next[cells[oldest]], line.Next, left[oldest] = line.Next, "", left[oldest][1:]
		merged.Reports = append(merged.Reports, line)
	}
}
