//go:build !android

package steady

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyAnErrorThatWasReallyStatedIsBelieved(t *testing.T) {
	for name, c := range map[string]struct {
		state int
		timex unix.Timex
		want  time.Duration
	}{
		"chronyd":       {unix.TIME_OK, unix.Timex{Maxerror: 4500, Esterror: 200}, 5 * time.Millisecond},
		"still slewing": {unix.TIME_OK, unix.Timex{Maxerror: 4500, Esterror: 200, Status: unix.STA_NANO, Offset: -2e6}, 7 * time.Millisecond},
		"timesyncd":     {unix.TIME_OK, unix.Timex{Maxerror: 1500}, 0},
		"no daemon":     {unix.TIME_ERROR, unix.Timex{Maxerror: 16e6, Esterror: 16e6, Status: unix.STA_UNSYNC}, 0},
		"a leap second": {unix.TIME_INS, unix.Timex{Maxerror: 4500, Esterror: 200}, 0},
	} {
		if got, ok := statedError(c.state, &c.timex); ok != (c.want > 0) || ok && got != c.want {
			t.Errorf("%s: got %v, %v", name, got, ok)
		}
	}
}

func TestAfterASleepTheSystemIsNotBelievedUntilItsClockIsCorrected(t *testing.T) {
	var s System
	for i, step := range []struct {
		statement
		want bool
	}{
		{statement{5000, 0}, true}, {statement{4000, time.Hour}, false}, {statement{6000, time.Hour}, false},
		{statement{3000, time.Hour}, true}, {statement{3500, time.Hour}, true},
	} {
		if s.believe(step.statement) != step.want {
			t.Errorf("statement %d: want %v", i, step.want)
		}
	}
}
