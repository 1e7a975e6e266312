//go:build linux

package main

import (
	"fmt"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// rehearse says when and on which cores each job starts, if each takes as long as expected.
func rehearse(t *testing.T, lanes []*lane, jobs []*job, cores ...int) map[string]string {
	starts := map[string]string{}
	synctest.Test(t, func(*testing.T) {
		var mu sync.Mutex
		began := time.Now()
		schedule(lanes, jobs, cores, func(j *job, own []int) {
			mu.Lock()
			starts[j.name] = fmt.Sprint(time.Since(began), own)
			mu.Unlock()
			time.Sleep(j.expected)
		})
		starts["end"] = fmt.Sprint(time.Since(began))
	})
	return starts
}

func TestLanesNeverShareCoresAndTakeTurnsOnASmallMachine(t *testing.T) {
	all, wide, narrow, last := &lane{atOnce: one}, &lane{cores: 3, atOnce: one}, &lane{cores: 1, atOnce: one}, &lane{cores: 2, atOnce: one}
	lanes := []*lane{all, {cores: 4}, wide, narrow, last}
	jobs := []*job{
		{name: "all", lane: all, expected: time.Second}, {name: "wide", lane: wide, expected: 4 * time.Second},
		{name: "narrow", lane: narrow, expected: 2 * time.Second}, {name: "last", lane: last, expected: time.Second},
	}
	want := map[string]string{"all": "0s [4 5 6 7]", "wide": "1s [4 5 6]", "narrow": "1s [7]", "last": "5s [4 5]", "end": "6s"}
	if got := rehearse(t, lanes, jobs, 4, 5, 6, 7); !maps.Equal(got, want) {
		t.Errorf("on four cores: %v, want %v", got, want)
	}
	want = map[string]string{"all": "0s [0 1]", "wide": "1s [0 1]", "narrow": "5s [0]", "last": "7s [0 1]", "end": "8s"}
	if got := rehearse(t, lanes, jobs, 0, 1); !maps.Equal(got, want) {
		t.Errorf("on two cores: %v, want %v", got, want)
	}
}

func TestTheLongestStartFirstButNoTimedPackageRunsBesideItself(t *testing.T) {
	for virtual, want := range map[bool]map[string]string{
		true:  {"long": "0s [0 1]", "race": "0s [0 1]", "other": "2s [0 1]", "end": "3s"},
		false: {"long": "0s [0 1]", "race": "3s [0 1]", "other": "0s [0 1]", "end": "5s"},
	} {
		l, s := &lane{atOnce: eachCore, virtual: virtual}, &suite{mode: modes[0], pkg: &pkg{dir: "p"}}
		turns := s.job(l, "").turns
		jobs := []*job{
			{name: "other", lane: l, expected: time.Second},
			{name: "race", lane: l, expected: 2 * time.Second, turns: turns},
			{name: "long", lane: l, expected: 3 * time.Second, turns: turns},
		}
		if got := rehearse(t, []*lane{l}, jobs, 0, 1); !maps.Equal(got, want) {
			t.Errorf("virtual is %v: %v, want %v", virtual, got, want)
		}
	}
}
