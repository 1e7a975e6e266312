package main

import (
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// asideLines is far more than the log of a long call, and the statement at its end.
	asideLines = 10_000
	// asideWait is how long a finished command waits for its log's reader.
	asideWait = 5 * time.Second
)

// An aside is a log whose reader cannot hold up its writers. It is safe for concurrent use.
type aside struct {
	lines   chan string // an empty one ends the log
	written chan struct{}
	dropped atomic.Int64
}

func newAside(w io.Writer) *aside {
	a := &aside{lines: make(chan string, asideLines), written: make(chan struct{})}
	go func() {
		defer close(a.written)
		for line := <-a.lines; line != ""; line = <-a.lines {
			fmt.Fprintln(w, line)
		}
		if n := a.dropped.Load(); n > 0 {
			fmt.Fprintf(w, "%d lines are missing from this log, which was not being read.\n", n)
		}
	}()
	return a
}

func (a *aside) say(format string, args ...any) {
	select {
	case a.lines <- time.Now().Format(time.TimeOnly) + " " + fmt.Sprintf(format, args...):
	default:
		a.dropped.Add(1)
	}
}

func (a *aside) close() {
	go func() { a.lines <- "" }()
	select {
	case <-a.written:
	case <-time.After(asideWait):
	}
}
