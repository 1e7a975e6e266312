package cpu

import "github.com/prometheus/procfs"

// A Theft watches how much time a virtual machine's host keeps from it. The zero Theft is ready.
type Theft struct{ stolen, all float64 }

// Share returns the part of all the cores' time since the last call in which they had work and were not run. It is 0 where the system does not say.
func (t *Theft) Share() float64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0
	}
	return t.follow(stat.CPUTotal)
}

func (t *Theft) follow(c procfs.CPUStat) float64 {
	was := *t
	*t = Theft{c.Steal, c.User + c.Nice + c.System + c.Idle + c.Iowait + c.IRQ + c.SoftIRQ + c.Steal}
	if was.all == 0 || t.all <= was.all {
		return 0
	}
	return max(t.stolen-was.stolen, 0) / (t.all - was.all)
}
