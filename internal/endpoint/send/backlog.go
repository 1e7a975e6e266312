package send

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/plan"
)

// backlogMemory outlasts the 2 s by which feedback may be late.
const backlogMemory = 2500 * time.Millisecond

// A backlog follows the queue on the way to a peer across changes of path. Each path's forecast starts
// afresh, so without it every move would send at the old rate into a link that has since shrunk.
type backlog struct {
	// total is the bytes sent so far, by all paths.
	total float64
	// clear is the last packet that met no queue.
	clear mark
	// The newest packet to arrive came by on, and had waited. If that was long, the link served it at rate.
	mark
	on     *path
	waited time.Duration
	rate   float64
}

// A mark is when a packet left, and the total with it.
type mark struct {
	at    time.Duration
	bytes float64
}

func (b *backlog) arrived(s sentPacket) {
	least, known := s.on.forecast.Least()
	if !known || s.on.spoiled || s.Sent < b.at {
		return
	}
	if b.on == nil || !b.on.sameLinks(s.on) {
		b.clear = mark{s.Sent, s.total}
	}
	b.mark, b.on, b.waited, b.rate = mark{s.Sent, s.total}, s.on, s.Arrival-s.Sent-least, 0
	if b.waited < ownQueue {
		b.clear = b.mark
	} else if b.waited > stallQueue && b.bytes > b.clear.bytes {
		b.rate = (b.bytes - b.clear.bytes) / (b.at - b.clear.at + b.waited).Seconds()
	}
}

// temper holds a path's outlook to what the queue has shown, if the path goes through it.
func (b *backlog) temper(now time.Duration, c *path, o *plan.Outlook) {
	if b.rate == 0 || now-b.at > backlogMemory || !b.on.sameLinks(c) {
		return
	}
	rate := b.rate
	if o.Held() {
		rate = max(rate, (rate+o.Train)/2) // few dips last as long as that news has taken
	}
	left := b.waited + time.Duration((b.total-b.bytes)/rate*float64(time.Second)) - (now - b.at)
	o.Queue, o.QueueAtBest = max(o.Queue, left), max(o.QueueAtBest, left/2)
	o.Rate, o.Low, o.Train = min(o.Rate, rate), min(o.Low, rate), min(o.Train, rate)
}
