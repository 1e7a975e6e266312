// Package diary is the audit's own record: what clients sent and got back, and what was done to the nodes.
package diary

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// A Line is one thing that happened. Which fields it has depends on Ev.
type Line struct {
	T  time.Duration `json:"t"`
	Ev string        `json:"ev"`
	// Began is when the request was made whose answer came at T.
	Began time.Duration `json:"began,omitempty"`

	Who  string `json:"who,omitempty"` // a sender, a node, or a report's id
	What string `json:"what,omitempty"`
	// Sham is set on a fault that was written down, and not done.
	Sham bool `json:"sham,omitempty"`

	Kind  string `json:"kind,omitempty"`
	Frame int    `json:"n,omitempty"`
	Stay  int    `json:"stay,omitempty"`
	Layer int    `json:"layer,omitempty"`
	Key   bool   `json:"key,omitempty"`
	Ref   int    `json:"ref,omitempty"`
	Sum   string `json:"sum,omitempty"`
	// Stamped is when the SDK says that it handed the frame over.
	Stamped time.Duration `json:"stamped,omitempty"`

	Node    int                `json:"node,omitempty"`
	Status  int                `json:"status,omitempty"`
	RetryMs int                `json:"retry_ms,omitempty"`
	Ledgers []Ledger           `json:"ledgers,omitempty"`
	Gauges  map[string]float64 `json:"gauges,omitempty"`
	Count   int                `json:"count,omitempty"`
	Failed  string             `json:"failed,omitempty"`
}

// A Ledger is the one of docs/openapi.yaml.
type Ledger struct {
	From      string `json:"from"`
	To        string `json:"to"`
	Kind      string `json:"kind"`
	First     int    `json:"first,omitempty"`
	Captured  int    `json:"captured"`
	Played    int    `json:"played"`
	Lost      int    `json:"lost"`
	Confirmed bool   `json:"confirmed"`
	Meeting   uint32 `json:"meeting,omitempty"`
	State     string `json:"state,omitempty"`
}

// A Diary is one file. It is not buffered, so a writer that is killed loses nothing.
type Diary struct{ *os.File }

// Open appends to a file under dir. An audit that cannot record has no use, so it exits on failure.
func Open(dir, name string) Diary {
	path := filepath.Join(dir, name+".jsonl")
	os.MkdirAll(filepath.Dir(path), 0o755)
	f, err := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		log.Fatal(err)
	}
	return Diary{f}
}

// Add writes a line, stamped now unless it has a time.
func (d Diary) Add(l Line) {
	if l.T == 0 {
		l.T = Now()
	}
	if err := json.NewEncoder(d).Encode(l); err != nil {
		log.Fatal(err)
	}
}

// Read returns a file's lines. The file may be gzipped.
func Read[T any](path string) (lines []T, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var r io.Reader = bufio.NewReader(f)
	if strings.HasSuffix(path, ".gz") {
		if r, err = gzip.NewReader(r); err != nil {
			return nil, err
		}
	}
	for d := json.NewDecoder(r); d.More(); {
		var l T
		if err := d.Decode(&l); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, len(lines)+1, err)
		}
		lines = append(lines, l)
	}
	return lines, nil
}

// Text is an error's text, and empty for none.
func Text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
