package main

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const groupAt, userAt, systemAt, ticksASecond = 2, 11, 12, 100

// stats returns the fields of proc_pid_stat(5) that follow the name, for each process of a group, by its folder in /proc.
func stats(group int) map[string][]string {
	found := map[string][]string{}
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		stat, _ := os.ReadFile(path)
		fields := strings.Fields(string(stat[strings.LastIndex(string(stat), ")")+1:]))
		if len(fields) > systemAt && fields[groupAt] == strconv.Itoa(group) {
			found[filepath.Dir(path)] = fields
		}
	}
	return found
}

// cpuSeconds is what a process group has used, with its threads that have ended.
func cpuSeconds(group int) (seconds float64) {
	for _, fields := range stats(group) {
		user, _ := strconv.Atoi(fields[userAt])
		system, _ := strconv.Atoi(fields[systemAt])
		seconds += float64(user+system) / ticksASecond
	}
	return seconds
}

type thread struct {
	name        string
	ran, waited time.Duration
	slices      int64
}

var processKind = regexp.MustCompile(`--utility-sub-type=(\w+)|--type=(renderer|gpu|zygote)`)

// threadTimes names each thread of a browser after its process and itself, such as renderer/DedicatedWorker.
func threadTimes(group int) map[string]thread {
	threads := map[string]thread{}
	for dir := range stats(group) {
		kind := "browser"
		line, _ := os.ReadFile(dir + "/cmdline")
		if m := processKind.FindSubmatch(line); m != nil {
			kind = string(m[1]) + string(m[2])
		}
		tasks, _ := filepath.Glob(dir + "/task/*")
		for _, task := range tasks {
			name, _ := os.ReadFile(task + "/comm")
			times, _ := os.ReadFile(task + "/schedstat")
			t := thread{name: kind + "/" + strings.ReplaceAll(strings.TrimSpace(string(name)), " ", "_")}
			fmt.Sscan(string(times), &t.ran, &t.waited, &t.slices)
			threads[task] = t
		}
	}
	return threads
}

// writeThreads writes, for each name, the cores used, the cores waited for, and how often a second it was given one.
func writeThreads(path string, before, after map[string]thread, span time.Duration) error {
	sums := map[string]thread{}
	for id, t := range after {
		sum, was := sums[t.name], before[id]
		sums[t.name] = thread{t.name, sum.ran + t.ran - was.ran, sum.waited + t.waited - was.waited, sum.slices + t.slices - was.slices}
	}
	var text []byte
	for _, t := range slices.SortedFunc(maps.Values(sums), func(a, b thread) int { return cmp.Compare(b.ran, a.ran) }) {
		text = fmt.Appendf(text, "%s %.4f %.4f %.0f\n", t.name, t.ran.Seconds()/span.Seconds(), t.waited.Seconds()/span.Seconds(), float64(t.slices)/span.Seconds())
	}
	return os.WriteFile(path, text, 0o644)
}

// ration holds a browser to its quota from the start of the call. The period is short, so that it is slow and not stopped in turns.
// Sound's real-time threads are outside the quota, and could not enter the group without an allowance of their own.
func (c *call) ration(group int, begun <-chan struct{}) error {
	const period = 10_000
	dir := fmt.Sprint("/sys/fs/cgroup/cpu/harborline-quality-", group)
	set := func(name string, value any) error {
		return os.WriteFile(filepath.Join(dir, name), fmt.Append(nil, value), 0o644)
	}
	if err := errors.Join(os.Mkdir(dir, 0o755), set("cpu.rt_runtime_us", 400_000), set("cpu.cfs_period_us", period), set("cpu.cfs_quota_us", int(c.fieldQuota*period))); err != nil {
		return err
	}
	c.atExit = slices.Insert(c.atExit, 0, func() { time.Sleep(300 * time.Millisecond); os.Remove(dir) })
	go func() {
		<-begun
		for member := range stats(group) {
			if err := set("cgroup.procs", filepath.Base(member)); err != nil {
				log.Print(err)
			}
		}
	}()
	return nil
}
