package archive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestWhatStandsForDroppedRemovalsOutlastsAShortRetention(t *testing.T) {
	const dayMs = 24 * 3600_000
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	a, _ := Open(db)
	a.Apply(1, Command{Now: dayMs, Reports: []Submission{Stays([]byte(ForgottenPrefix + "1-2-\n" + ForgettingPrefix + "1-2-\n*roster/1-\n"))}})
	for i, c := range []struct{ day, kept int64 }{{31, 2}, {33, 0}} {
		a.Apply(uint64(2+i), Command{Now: c.day * dayMs, Horizon: (c.day - 1) * dayMs, Expire: true})
		if open, err := a.StaysUnder("*"); int64(len(open)) != c.kept || err != nil {
			t.Errorf("on day %d it has %q: %v", c.day, open, err)
		}
	}
}
