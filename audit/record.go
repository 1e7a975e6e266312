//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// True time is the machine's monotonic clock, in microseconds, which every process shares.
var base, baseMicros = pair()

func pair() (t time.Time, micros int64) {
	for best := time.Hour; best > 20*time.Microsecond; {
		var ts syscall.Timespec
		t = time.Now()
		syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, 1, uintptr(unsafe.Pointer(&ts)), 0)
		best, micros = time.Since(t), ts.Nano()/1000
	}
	return t, micros
}

func micros(t time.Time) int64 { return baseMicros + ahead.Load() + t.Sub(base).Microseconds() }
func now() int64               { return micros(time.Now()) }

// A record is a file of lines, each a time and some words. It is not buffered, so a kill loses nothing.
type record struct{ *os.File }

func open(path string) record {
	check(os.MkdirAll(filepath.Dir(path), 0o755))
	return record{must(os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))}
}

func (r record) at(t int64, words ...any) { r.Write(fmt.Appendln(nil, append([]any{t}, words...)...)) }
func (r record) put(words ...any)         { r.at(now(), words...) }

// watchStalls notes each time that this process was kept from running.
func (r record) watchStalls() {
	for {
		began := now()
		if time.Sleep(20 * time.Millisecond); now()-began > 100_000 {
			r.put("stall", began)
		}
	}
}

func word(v any) string {
	if v == nil || v == "" {
		return "-"
	}
	return strings.Join(strings.Fields(fmt.Sprint(v)), "_")
}

func compact(v any) string { return strings.ReplaceAll(string(must(json.Marshal(v))), " ", `\u0020`) }

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
