package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// This machine's clocks have stood still for an hour. Of its peers, one is right and one is down.
func TestAMachineThatWasPausedTakesTheDateOfAPeerThatRanOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Calendar
		c.Hear(1, time.Now(), 0, 0)
		c.Hear(2, time.Now(), 0, 0)
		c.dates(time.Now(), 3)
		time.Sleep(freshFor)
		right := time.Now().Add(time.Hour)
		c.recall(right)
		c.Hear(1, right, 0, 0)
		if d := c.dates(time.Now(), 3); !d.Now.Equal(right) || !d.agreed.Equal(right) {
			t.Errorf("it is out by %v, and passes on a date that is out by %v", right.Sub(d.Now), right.Sub(d.agreed))
		}
	})
}

func TestAMachineThatWasPausedDatesNoReportByADeadPeersReading(t *testing.T) {
	for died, after := range map[string]func(*Calendar){
		"long before": func(*Calendar) { time.Sleep(freshFor) },
		"just before": func(c *Calendar) { c.miss(2) },
	} {
		synctest.Test(t, func(t *testing.T) {
			var c Calendar
			c.Hear(1, time.Now(), time.Hour, 0)
			c.Hear(2, time.Now(), time.Hour, 0)
			c.dates(time.Now(), 3)
			after(&c)
			right := time.Now().Add(2 * time.Hour)
			c.recall(right)
			c.Hear(1, right, time.Minute, 0)
			c.dates(time.Now(), 3)
			now, horizon := c.Times(time.Hour)
			if kept := right.Sub(time.UnixMilli(horizon)); now != right.UnixMilli() || kept < time.Hour {
				t.Errorf("if it died %s, a report is dated %v early, and kept for %v", died, right.Sub(time.UnixMilli(now)), kept)
			}
		})
	}
}

func TestOneClockThatIsAheadDatesNoReportThoughADeadPeersReadingIsBehind(t *testing.T) {
	var c Calendar
	c.Hear(1, time.Now(), 0, 0)
	c.Hear(2, time.Now().Add(-2*time.Minute), 0, 0)
	c.dates(time.Now(), 3)
	c.miss(2)
	c.Hear(1, time.Now().Add(24*time.Hour), 0, 0)
	now, _ := c.Times(0)
	if ahead := time.Until(time.UnixMilli(now)); ahead.Abs() > time.Minute {
		t.Errorf("a report is dated %v ahead", ahead)
	}
}

func TestARestartedNodeIsNotSetBackByAPeerThatWasPaused(t *testing.T) {
	var c Calendar
	right := time.Now()
	c.recall(right.Add(-time.Hour))
	c.Hear(1, right.Add(-time.Hour), 0, 0)
	if d := c.dates(right, 3); !d.Now.Equal(right) {
		t.Errorf("it is out by %v", right.Sub(d.Now))
	}
}

// Its peer has lost the agreed date, and has only its own clock to offer.
func TestAMachineThatWasPausedWhileItsPeerRestartedDoubtsItsOwnDate(t *testing.T) {
	need.Fix(t, "GX3")
	synctest.Test(t, func(t *testing.T) {
		var c Calendar
		c.Hear(1, time.Now(), 0, 0)
		c.Hear(2, time.Now(), 0, 0)
		c.dates(time.Now(), 3)
		time.Sleep(freshFor)
		right := time.Now().Add(time.Hour)
		c.Hear(1, right, 0, 0)
		if d := c.dates(time.Now(), 3); d.Latest.Before(right) {
			t.Errorf("it is sure of a date that is out by %v", right.Sub(d.Latest))
		}
	})
}

func TestOneOfTwoClocksThatLeapsAheadDatesNoReport(t *testing.T) {
	need.Fix(t, "YX3")
	synctest.Test(t, func(t *testing.T) {
		var c Calendar
		c.recall(time.Now()) // it has restarted, and the third is down
		c.Hear(1, time.Now().Add(2*time.Hour), 0, 0)
		now, _ := c.Times(0)
		if ahead := time.Until(time.UnixMilli(now)); ahead.Abs() > time.Minute {
			t.Errorf("a report is dated %v ahead", ahead)
		}
	})
}

// The third is down. This clock and its peer's were a day ahead together, and this one has been put right.
func TestADateThatTwoWrongClocksAgreedOnDatesNoReportOnceOneIsRight(t *testing.T) {
	need.Fix(t, "TF3")
	var c Calendar
	ahead := time.Now().Add(24 * time.Hour).Round(0)
	c.Hear(2, time.Now(), 0, 0)
	c.miss(2)
	c.Hear(1, ahead, 0, 0)
	c.dates(ahead, 3)
	c.dates(time.Now(), 3)
	now, _ := c.Times(0)
	if off := time.Until(time.UnixMilli(now)); off.Abs() > time.Minute {
		t.Errorf("a report is dated %v ahead", off)
	}
}
