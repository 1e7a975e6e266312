package load

import (
	"context"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/harborline/harborline/internal/proving/record"
)

// linuxTick is the unit of the times in /proc.
const linuxTick = 10 * time.Millisecond

// takePulse gives tell what read returns each second, with the use of the CPU added, until ctx ends. used is the process's so far.
func takePulse(ctx context.Context, used func() time.Duration, read func() record.Pulse, tell func(record.Pulse)) {
	was := readCPU(used)
	for tick := time.Tick(time.Second); tell != nil; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		p, is := read(), readCPU(used)
		p.Cores = rounded(float64(is.own-was.own) / float64(is.at.Sub(was.at)))
		cores := func(ticks int64) float64 {
			return rounded(float64(is.cores) * float64(ticks) / float64(max(is.all()-was.all(), 1)))
		}
		p.Machine = record.Machine{
			User: cores(is.user - was.user), System: cores(is.system - was.system), Stolen: cores(is.stolen - was.stolen),
			Disk: cores(is.disk - was.disk), Idle: cores(is.idle - was.idle),
		}
		tell(p)
		was = is
	}
}

// Watch takes the pulse of another process of this machine, until ctx ends. It needs Linux.
func Watch(ctx context.Context, pid int, role record.Role, tell func(record.Pulse)) {
	var last time.Duration
	used := func() time.Duration {
		const user, system = 11, 12 // among the fields after the name
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		if fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:])); len(fields) > system {
			u, _ := strconv.Atoi(fields[user])
			s, _ := strconv.Atoi(fields[system])
			last = time.Duration(u+s) * linuxTick
		}
		return last
	}
	takePulse(ctx, used, func() record.Pulse { return record.Pulse{Role: role} }, tell)
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type cpuTimes struct {
	at  time.Time
	own time.Duration
	// These are the machine's, in ticks. They are 0 except on Linux.
	user, system, stolen, disk, idle int64
	cores                            int
}

func (t cpuTimes) all() int64 { return t.user + t.system + t.stolen + t.disk + t.idle }

func readCPU(used func() time.Duration) cpuTimes {
	var user, nice, system, idle, disk, irq, softirq, stolen int64
	stat, _ := os.ReadFile("/proc/stat")
	_, _ = fmt.Sscanf(string(stat), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &disk, &irq, &softirq, &stolen)
	return cpuTimes{time.Now(), used(), user + nice, system + irq + softirq, stolen, disk, idle, strings.Count(string(stat), "\ncpu")}
}

func rounded(cores float64) float64 { return math.Round(100*cores) / 100 }
