// Package cpu finds out how much computing a process can count on.
package cpu

import (
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
)

// Quota returns the cores' worth of time that Linux's control groups allow this process, or 0 if they set no limit.
// GOMAXPROCS will not do, as it rounds up, and to two at least.
func Quota() float64 { return quotaIn(os.DirFS("/")) }

// quotaIn takes the least along the way up from the process's own group. A container may see its group's name, and yet have it mounted at the top.
func quotaIn(root fs.FS) (least float64) {
	read := func(name ...string) string {
		text, _ := fs.ReadFile(root, path.Join(name...))
		return string(text)
	}
	for line := range strings.Lines(read("proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) != 3 {
			continue
		}
		for group, below := path.Join("/", fields[2]), ""; group != below; group, below = path.Dir(group), group {
			dir := path.Join("sys/fs/cgroup", fields[1], group)
			// Version 2 has the two numbers in one file, and version 1 has a file for each.
			cores := ratio(read(dir, "cpu.max") + read(dir, "cpu.cfs_quota_us") + read(dir, "cpu.cfs_period_us"))
			if cores > 0 && (least == 0 || cores < least) {
				least = cores
			}
		}
	}
	return least
}

// ratio divides the first two numbers of a text. It is not positive unless both are.
func ratio(text string) float64 {
	fields := strings.Fields(text)
	if len(fields) < 2 {
		return 0
	}
	quota, _ := strconv.ParseUint(fields[0], 10, 64) // "max" and -1 are for no limit
	period, _ := strconv.ParseUint(fields[1], 10, 64)
	if period == 0 {
		return 0
	}
	return float64(quota) / float64(period)
}
