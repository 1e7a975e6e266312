package cellmap

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/textfile"
)

// recordFile is in a data folder. One that has data and no record is cell 0's.
const recordFile = "cell.json"

// A record is what a data folder remembers, so that a file which is lost or wrong moves no call.
type record struct {
	Cell string           `json:"cell"`
	Map  *backend.CellMap `json:"map,omitempty"`
	// Homes has the cells of every label that it has known, and under "" those of the plain names.
	Homes map[string][]string `json:"homes,omitempty"`
}

func readRecord(dir string) (r record, err error) {
	text, err := os.ReadFile(filepath.Join(dir, recordFile))
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	} else if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if err != nil {
		return r, fmt.Errorf("%s in %s: %w", recordFile, dir, err)
	}
	return r, nil
}

func (r record) save(dir string) error {
	text, _ := json.Marshal(r)
	if err := durable.MakeDir(dir); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, recordFile), text)
}

// CellOf returns the cell of a data folder that has been used.
func CellOf(dir string) (string, error) {
	r, err := readRecord(dir)
	return cmp.Or(r.Cell, backend.FirstCell), err
}

// Forget is for a data folder that has not.
func Forget(dir string) error { return os.RemoveAll(filepath.Join(dir, recordFile)) }

// ForBackup yields the file by which a backup names its cell. One of a coordinator with no map has none.
func (k *Keeper) ForBackup(yield func(name string, text []byte) bool) {
	if r := k.current.Load(); r.Map != nil {
		text, _ := json.Marshal(r)
		yield(recordFile, text)
	}
}

// A Keeper has one coordinator's map. Only one goroutine may call Reload.
type Keeper struct {
	file, dir string
	current   atomic.Pointer[record]
	// taken is the text of the map.
	taken []byte
}

// Open takes the name of the coordinator's cell, or none for cell 0, and whether its data folder has been used.
// If the file is wrong but an earlier map is remembered, it succeeds, and Reload says what is wrong.
func Open(name, file, dir string, used bool) (*Keeper, error) {
	name = cmp.Or(name, backend.FirstCell)
	r, err := readRecord(dir)
	if err = cmp.Or(backend.CheckCellName(name), err); err != nil {
		return nil, err
	}
	if r.Cell == "" && used {
		r.Cell = backend.FirstCell
	}
	if r.Cell = cmp.Or(r.Cell, name); r.Cell != name {
		return nil, fmt.Errorf("the folder %s is of cell %q, and this coordinator is of cell %q: mend --cell or --data", dir, r.Cell, name)
	}
	k := &Keeper{file: file, dir: dir}
	k.current.Store(&r)
	if _, err := k.Reload(); err != nil && k.Map() == nil {
		return nil, err
	}
	return k, nil
}

// Cell is the name of the coordinator's own.
func (k *Keeper) Cell() string { return k.current.Load().Cell }

// Map returns nil if the coordinator has never had one. It must not be changed.
func (k *Keeper) Map() *backend.CellMap { return k.current.Load().Map }

// Reload takes the file if it has changed. After an error the last map still holds.
func (k *Keeper) Reload() (changed bool, err error) {
	text, err := textfile.Read(k.file)
	switch {
	case errors.Is(err, fs.ErrNotExist) && k.Map() == nil && k.Cell() == backend.FirstCell:
		return false, nil
	case errors.Is(err, fs.ErrNotExist):
		return false, fmt.Errorf("cell %q needs its map, at %s", k.Cell(), k.file)
	case err != nil:
		return false, err
	case k.taken != nil && bytes.Equal(text, k.taken):
		return false, nil
	}
	m, err := Parse(text)
	if err == nil {
		changed, err = k.take(m)
	}
	if err != nil {
		return false, fmt.Errorf("%s: %w", k.file, err)
	}
	k.taken = text
	return changed, nil
}

func (k *Keeper) take(m *backend.CellMap) (changed bool, _ error) {
	if Digest(m) == Digest(k.Map()) {
		return false, nil
	} else if _, has := m.Cells[k.Cell()]; !has {
		return false, fmt.Errorf("it lacks this coordinator's cell, %q: add that, or mend --cell", k.Cell())
	}
	homes := map[string][]string{"": m.Plain}
	maps.Copy(homes, m.Labels)
	known := k.current.Load().Homes
	for _, label := range slices.Sorted(maps.Keys(known)) {
		was := known[label]
		if is, has := homes[label]; has && !slices.Equal(is, was) {
			return false, fmt.Errorf("the cells of %q were %v, and cannot change, since its calls are there: add a new label", cmp.Or(label, "plain"), was)
		}
		homes[label] = was
	}
	next := record{k.Cell(), m, homes}
	if err := next.save(k.dir); err != nil {
		return false, err
	}
	k.current.Store(&next)
	return true, nil
}
