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

// Each outage is a jump in the log's time, and must not start the report's thirty days again.
func TestAReportThatWasDatedAheadExpiresThoughTheClusterIsOftenDown(t *testing.T) {
	const minute, day, today = 60_000, 86_400_000, 20_000 * 86_400_000
	a := newArchive(t)
	_, err := a.Apply(1, Command{Now: today + 365*day, Reports: []Submission{{ID: "c/a", Born: today, Body: []byte("1")}}})
	must(t, err)
	for now := int64(today); now < today+31*day; now += minute {
		if now%(7*day) == day {
			now += 5 * minute
		}
		_, err := a.Apply(a.State().Applied+1, Command{Now: now, Horizon: now - 30*day, Expire: true})
		must(t, err)
		if now < today+30*day && a.State().Expired > 0 {
			t.Fatalf("it expired on day %d", (now-today)/day)
		}
	}
	if s := a.State(); s.Expired != 1 {
		t.Errorf("%+v", s)
	}
}
