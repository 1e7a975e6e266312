// Package distances reads an operator's table of round trips between regions, such as deploy/distances.yaml.
// The table decides where a region's calls go when it is full or lost, so one that makes no sense is refused.
package distances

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/sys/textfile"
)

const (
	// A round trip between two regions, in ms, is at least shortest, and longest is three times round the Earth.
	shortest, longest = 1, 1000
	// The two directions of one pair may differ by this share, and by a few ms.
	leeway, leewayMs = 0.2, 5
)

// Load reads a file. An error names its line.
func Load(path string) (table.Distances, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// Parse reads {eu: {us: 90}}. Each pair of regions is needed, in either order. A region's distance to itself is ignored.
func Parse(name string, text []byte) (table.Distances, error) {
	root, err := textfile.YAML(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	r := reader{distances: table.Distances{}}
	if root == nil {
		return nil, fmt.Errorf("%s:1: there are no distances in it", name)
	}
	if at, err := r.read(root); err != nil {
		return nil, fmt.Errorf("%s:%d: %w", name, at.Line, err)
	}
	return r.distances, nil
}

type reader struct {
	distances table.Distances
	// regions are where each was first named.
	regions []*yaml.Node
}

func (r *reader) read(rows *yaml.Node) (at *yaml.Node, err error) {
	shape := errors.New("want regions and their round trips in ms, as {eu: {us: 90}}")
	if rows.Kind != yaml.MappingNode {
		return rows, shape
	}
	for row := range slices.Chunk(rows.Content, 2) {
		if r.meet(row[0]); row[1].Kind != yaml.MappingNode {
			return row[1], shape
		}
		for cell := range slices.Chunk(row[1].Content, 2) {
			r.meet(cell[0])
			if err := r.set(row[0].Value, cell[0].Value, cell[1]); err != nil {
				return cell[1], err
			}
		}
	}
	for i, later := range r.regions {
		for _, earlier := range r.regions[:i] {
			if r.distances.Between(earlier.Value, later.Value) == 0 {
				return later, fmt.Errorf("%s has no distance to %s", later.Value, earlier.Value)
			}
		}
	}
	return nil, nil
}

func (r *reader) meet(region *yaml.Node) {
	if r.distances[region.Value] == nil {
		r.distances[region.Value], r.regions = map[string]time.Duration{}, append(r.regions, region)
	}
}

func (r *reader) set(from, to string, value *yaml.Node) error {
	ms, err := strconv.ParseFloat(value.Value, 64)
	if err != nil || !(ms <= longest && (ms >= shortest || from == to && ms >= 0)) {
		return fmt.Errorf("%s to %s is %q, want %d to %d ms", from, to, value.Value, shortest, longest)
	}
	if from == to {
		return nil
	}
	if known := 1000 * r.distances.Between(from, to).Seconds(); known != 0 && math.Abs(known-ms) > leeway*min(known, ms)+leewayMs {
		return fmt.Errorf("%s to %s is %g ms here, and %g earlier", from, to, ms, known)
	}
	r.distances[from][to] = time.Duration(ms * float64(time.Millisecond))
	return nil
}
