package steady

import (
	"slices"
	"testing"
	"time"
)

func TestAnInstantIsNeverPlacedLaterThanItWas(t *testing.T) {
	c := New(Skew{Offset: -time.Hour})
	for range 1000 {
		instant := time.Now()
		after := c.Now()
		// The two system clocks are read apart, each to its own resolution.
		if got := c.Of(instant); got > after+time.Microsecond {
			t.Fatalf("placed %v after a later reading", got-after)
		}
	}
	if got := c.Of(time.Now().Add(time.Hour)); got > c.Now() {
		t.Errorf("an instant in the future was believed")
	}
}

func TestSkewShiftsTheClock(t *testing.T) {
	got := New(Skew{Offset: time.Hour}).Now() - time.Duration(time.Now().UnixNano())
	if got > time.Hour+time.Millisecond || got < 59*time.Minute {
		t.Errorf("the clock is %v ahead, want an hour", got)
	}
}

var alarms = map[string]func() Alarm{"native": NewAlarm, "runtime": newRuntimeAlarm}

func TestAlarmRingsForItsLastSettingUntilClosed(t *testing.T) {
	for name, newAlarm := range alarms {
		a := newAlarm()
		for _, after := range []time.Duration{-time.Second, 0, time.Millisecond} {
			a.Set(time.Hour)
			a.Set(after)
			if !a.Wait() {
				t.Errorf("%s: did not ring after %v", name, after)
			}
		}
		time.AfterFunc(time.Millisecond, a.Close)
		if a.Wait() {
			t.Errorf("%s: rang without being set", name)
		}
	}
}

// BenchmarkLateness measures how long after its time an alarm wakes its goroutine.
func BenchmarkLateness(b *testing.B) {
	const gap = 300 * time.Microsecond
	for name, newAlarm := range alarms {
		b.Run(name, func(b *testing.B) {
			a := newAlarm()
			defer a.Close()
			var late []time.Duration
			for b.Loop() {
				set := time.Now()
				a.Set(gap)
				a.Wait()
				late = append(late, time.Since(set)-gap)
			}
			slices.Sort(late)
			b.ReportMetric(float64(late[len(late)/2].Microseconds()), "µs-p50")
			b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "µs-p99")
		})
	}
}
