// Package cellmap reads cells.yaml, and keeps a coordinator from taking a map or a name that would give any call a second home.
package cellmap

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
)

// File is the map's name in a coordinator's folder of keys.
const File = "cells.yaml"

// MostCells carry several million calls. Each coordinator has a connection to every other.
const MostCells = 64

// Parse reads and checks a map, and fills in what it leaves out.
func Parse(text []byte) (*backend.CellMap, error) {
	m, decoder := new(backend.CellMap), yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(m); err != nil && err != io.EOF {
		return nil, err
	} else if len(m.Cells) == 0 || len(m.Cells) > MostCells {
		return nil, fmt.Errorf("list 1 to %d cells, under `cells:`", MostCells)
	}
	cellOf := map[string]string{}
	for _, name := range Names(m) {
		c, err := complete(m.Cells[name])
		if err = errors.Join(backend.CheckCellName(name), err); err != nil {
			return nil, fmt.Errorf("cell %.40q: %w", name, err)
		}
		for _, addr := range slices.Concat(c.Peers, c.URL) {
			if other, taken := cellOf[addr]; taken && other != name {
				return nil, fmt.Errorf("%s is in both cell %q and cell %q", addr, other, name)
			}
			cellOf[addr] = name
		}
		m.Cells[name] = c
	}
	if _, has := m.Cells[backend.FirstCell]; has && len(m.Plain) == 0 {
		m.Plain = []string{backend.FirstCell}
	} else if has && !slices.Equal(m.Plain, []string{backend.FirstCell}) {
		return nil, errors.New("the names with no label are cell 0's alone: leave out `plain`, and give new calls a label")
	}
	if err := checkList(m, m.Plain); err != nil {
		return nil, fmt.Errorf("plain: %w", err)
	}
	for _, label := range slices.Sorted(maps.Keys(m.Labels)) {
		if err := errors.Join(backend.CheckCellName(label), checkList(m, m.Labels[label])); err != nil {
			return nil, fmt.Errorf("label %.40q: %w", label, err)
		}
	}
	return m, nil
}

func complete(c backend.Cell) (_ backend.Cell, err error) {
	if len(c.Peers) == 0 {
		return c, errors.New("list its coordinators, under `peers:`")
	} else if len(c.URL) == 0 {
		c.URL = c.Peers
	}
	if c.Peers, err = client.ParseURL(strings.Join(c.Peers, ",")); err != nil {
		return c, err
	}
	for _, web := range c.Web {
		if u, err := url.Parse(web); err != nil || u.Host == "" || !slices.Contains([]string{"https", "http"}, u.Scheme) {
			return c, fmt.Errorf("web %.70q: want https://HOST", web)
		}
	}
	c.URL, err = client.ParseURL(strings.Join(c.URL, ","))
	return c, err
}

// checkList allows a cell twice, which gives it a double share.
func checkList(m *backend.CellMap, cells []string) error {
	if len(cells) == 0 {
		return errors.New("list the cells that share its names")
	}
	for _, name := range cells {
		if _, has := m.Cells[name]; !has {
			return fmt.Errorf("there is no cell %.40q", name)
		}
	}
	return nil
}

// Names returns the cells' in order.
func Names(m *backend.CellMap) []string { return slices.Sorted(maps.Keys(m.Cells)) }

// Digest stands for a map, however its file was laid out. It is empty for none.
func Digest(m *backend.CellMap) string {
	if m == nil {
		return ""
	}
	text, _ := json.Marshal(m)
	sum := sha256.Sum256(text)
	return fmt.Sprintf("%x", sum[:6])
}
