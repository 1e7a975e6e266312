package forecast

import (
	"testing"
	"time"
)

func TestAPathFirstMeasuredBehindOurOwnQueueIsNotTakenForALongOne(t *testing.T) {
	const length, queue, apart = 100 * time.Millisecond, 200 * time.Millisecond, 10 * time.Millisecond
	p := New(false)
	p.Expect(length)
	// Packets that exactly fill the link keep the queue as it was.
	now := time.Second
	for range 30 {
		now += apart
		p.Sent(&Packet{Sent: now, Size: 500, Fate: Arrived, Arrival: now + length + queue})
	}
	p.Report(now+length+queue, now+length+queue, 0)
	if base := p.Forecast(now + length + queue).Base; base > length {
		t.Errorf("the path is thought to be %v long, want %v", base, length)
	}
}
