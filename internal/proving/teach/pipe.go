package teach

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/proving/sim"
)

// tick is the time between frames, in seconds.
const tick = 1.0 / media.VideoRate

// A pipe is a link as a fluid queue. For each tick it has the bytes that it could carry, that
// joined it and that were then in it, its delay, and how far that was over the recent least.
type pipe struct {
	carries, joined, held, delay, extra []float64
	depth                               float64
}

func newPipe(l *sim.Load) *pipe {
	const recent = 8 * window
	n := len(l.Bytes)
	p := &pipe{make([]float64, n), l.Bytes, make([]float64, n), make([]float64, n), make([]float64, n), float64(l.Spec.QueueBytes)}
	left := 0.0
	for k := range n {
		for at, to := media.VideoTick(uint32(k)), media.VideoTick(uint32(k+1)); at < to; {
			row, until := l.Spec.At(at)
			until = min(until, to)
			p.carries[k] += row.Kbps * 125 * float64(until-at) / float64(time.Second)
			p.delay[k], at = row.Delay.Seconds(), until
		}
		if k > 0 { // no packet overtakes another
			p.delay[k] = max(p.delay[k], p.delay[k-1]-tick)
		}
		p.extra[k] = p.delay[k] - slices.Min(p.delay[max(k-recent, 0):k+1])
		p.held[k] = left + p.joined[k]
		left = max(p.held[k]-p.carries[k], 0)
	}
	return p
}

// takes is how long so many bytes need from tick k on, up to a second.
func (p *pipe) takes(k int, bytes float64) float64 {
	if bytes = max(bytes, 100); bytes > p.depth+p.carries[k] {
		return 1
	}
	for i := k; i < min(k+window, len(p.carries)); i++ {
		if bytes <= p.carries[i] {
			return (float64(i-k)+bytes/p.carries[i])*tick + p.extra[i]
		}
		bytes -= p.carries[i]
	}
	return 1
}

// change fills by with how much more is held at each tick from k on, if so many more bytes join then. It returns for how many ticks that differs.
func (p *pipe) change(k int, bytes float64, by []float64) (n int) {
	for ; n < len(by) && k+n < len(p.held) && math.Abs(bytes) > 1; n++ {
		by[n] = max(bytes, -p.held[k+n])
		over := p.held[k+n] - p.carries[k+n]
		bytes = max(over+by[n], 0) - max(over, 0)
	}
	return n
}

// busy is the bytes that joined it about tick k.
func (p *pipe) busy(k int) (sum float64) {
	for _, bytes := range p.joined[max(k-5, 0):min(k+10, len(p.joined))] {
		sum += bytes
	}
	return sum
}
