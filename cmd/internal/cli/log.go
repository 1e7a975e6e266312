package cli

import (
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// logLines is far more than the log of a long call, and the statement at its end.
	logLines = 10_000
	// lineWait is how long a line waits for a reader that has kept up, so that it is out before any crash that follows.
	lineWait = 10 * time.Millisecond
	// closeWait is how long a finished command waits for its log's reader.
	closeWait = 5 * time.Second
)

// A Log is a writer of lines, whose reader cannot hold up a call. It is safe for concurrent use.
type Log struct {
	lines            chan line
	waiting, dropped atomic.Int64
}

type line struct {
	text    string
	written chan struct{}
}

// NewLog writes to w until Close.
func NewLog(w io.Writer) *Log {
	l := &Log{lines: make(chan line, logLines+1)} // one more for Close
	go func() {
		for more := true; more; {
			next := <-l.lines
			if n := l.dropped.Swap(0); n > 0 {
				fmt.Fprintf(w, "%d lines are missing from this log, which was not being read.\n", n)
			}
			if more = next.text != ""; more {
				io.WriteString(w, next.text)
			}
			l.waiting.Add(-1)
			close(next.written)
		}
	}()
	return l
}

func (l *Log) Write(text []byte) (int, error) {
	if len(text) == 0 {
		return 0, nil
	}
	switch waiting := l.waiting.Add(1); {
	case waiting > logLines:
		l.waiting.Add(-1)
		l.dropped.Add(1)
	case waiting > 1:
		l.put(string(text), 0)
	default:
		l.put(string(text), lineWait)
	}
	return len(text), nil
}

func (l *Log) put(text string, patience time.Duration) {
	written := make(chan struct{})
	l.lines <- line{text, written}
	select {
	case <-written:
	case <-time.After(patience):
	}
}

// Close gives the reader a while to take what is left.
func (l *Log) Close() {
	l.waiting.Add(1)
	l.put("", closeWait)
}
