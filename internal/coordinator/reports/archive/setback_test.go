package archive

import "testing"

// This holds today, and guards against a careless way to deal with reports that were dated ahead.
func TestClocksThatWereBehindForAWhileExpireNothingOnceTheyAreRight(t *testing.T) {
	const day, today = 86_400_000, 20_000 * 86_400_000
	a := newArchive(t)
	for i, now := range []int64{today, 100 * day, 100*day + 1000, today + day, today + day + 1000} {
		command := Command{Now: now, Horizon: now - 30*day, Expire: true}
		if i == 0 {
			command.Reports = []Submission{{ID: "c/a", Born: now, Body: []byte("1")}}
		}
		_, err := a.Apply(uint64(i+1), command)
		must(t, err)
	}
	if s := a.State(); s.Last != 1 || s.Expired != 0 {
		t.Errorf("%+v", s)
	}
}
