package load

import (
	"context"
	"fmt"
	"math"
	"os"
	"syscall"
	"time"

	"github.com/harborline/harborline/internal/proving/record"
)

// takePulse gives tell what read returns each second, with the use of the CPU added, until ctx ends.
func takePulse(ctx context.Context, read func() record.Pulse, tell func(record.Pulse)) {
	was := readCPU()
	for tick := time.Tick(time.Second); tell != nil; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		p, is := read(), readCPU()
		p.Cores = math.Round(100*(is.own-was.own).Seconds()) / 100
		p.BusyPct = 100 * (is.busy - was.busy) / max(is.busy+is.idle-was.busy-was.idle, 1)
		tell(p)
		was = is
	}
}

type cpuTimes struct {
	own time.Duration
	// These are the machine's, in ticks. They are 0 except on Linux.
	busy, idle int64
}

func readCPU() cpuTimes {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	var user, nice, system, idle, disk, irq, softirq, stolen int64
	stat, _ := os.ReadFile("/proc/stat")
	_, _ = fmt.Sscanf(string(stat), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &disk, &irq, &softirq, &stolen)
	return cpuTimes{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), user + nice + system + irq + softirq + stolen, idle + disk}
}
