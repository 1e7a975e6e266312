package record

import (
	"bytes"
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"
)

// A Run is the lines of each file, by the file's name without its extension.
type Run map[string][]Entry

// An Entry is a line and its true time.
type Entry struct {
	Micros int64
	Line   Line
}

// All yields the lines of one type, in order, each with its time in microseconds.
func All[T Line](entries []Entry) iter.Seq2[int64, T] {
	return func(yield func(int64, T) bool) {
		for _, e := range entries {
			if line, ok := e.Line.(T); ok && !yield(e.Micros, line) {
				return
			}
		}
	}
}

// Read reads the run in dir.
func Read(dir string) (Run, error) {
	names, err := fileNames(dir)
	if err != nil {
		return nil, err
	}
	files := make([][]Entry, len(names))
	var group errgroup.Group
	group.SetLimit(8)
	for i, name := range names {
		group.Go(func() error {
			path := filepath.Join(dir, name+extension)
			text, err := os.ReadFile(path)
			if err == nil {
				files[i], err = Parse(path, text)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	run := Run{}
	for i, name := range names {
		run[name] = files[i]
	}
	return run, nil
}

func fileNames(dir string) (names []string, err error) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if name, ok := strings.CutSuffix(file.Name(), extension); ok {
			names = append(names, name)
		}
	}
	return names, err
}

// Parse reads the text of the file at path. It skips kinds of line that it does
// not know, and the half line that a killed writer may leave at the end.
func Parse(path string, text []byte) (entries []Entry, err error) {
	name, number := strings.TrimSuffix(filepath.Base(path), extension), 0
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		if number++; len(line) == 1 {
			continue
		}
		entry, err := parseLine(name, line)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, number, err)
		}
		if entry.Line != nil {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

func parseLine(file string, text []byte) (entry Entry, err error) {
	isCalls := file == CallsFile || strings.HasPrefix(file, CallsFile+"-") // a load generator writes one for each region
	var head struct {
		Micros *int64 `json:"t_us"`
		Ev     string `json:"ev"`
	}
	if err := json.Unmarshal(text, &head); err != nil {
		return entry, err
	}
	if head.Micros != nil {
		entry.Micros = *head.Micros
	} else if !isCalls {
		return entry, fmt.Errorf("the line has no t_us")
	}
	switch parse := parsers[head.Ev]; {
	case file == LinksFile:
		entry.Line, err = parseAs[Link](text)
	case isCalls && head.Ev == "":
		entry.Line, err = parseAs[Call](text)
	case parse != nil:
		entry.Line, err = parse(text)
	}
	return entry, err
}

var parsers = map[string]func([]byte) (Line, error){
	"join": parseAs[Join], "capture": parseAs[Capture], "play": parseAs[Play], "decode": parseAs[Decode],
	"lost": parseAs[Lost], "want": parseAs[Want], "forecast": parseAs[Forecast], "decision": parseAs[Decision], "path": parseAs[Path],
	"refused": parseAs[Refused], "ledger": parseAs[Ledger], "report": parseAs[Report], "unproven": parseAs[Unproven], "file": parseAs[File],
	"start": parseAs[Start], "event": parseAs[Event], "listing": parseAs[Listing], "pulse": parseAs[Pulse],
	"up": parseAs[Up], "admit": parseAs[Admit], "release": parseAs[Release], "refuse": parseAs[Refuse],
}

func parseAs[T Line](text []byte) (Line, error) {
	var line T
	err := json.Unmarshal(text, &line)
	return line, err
}
