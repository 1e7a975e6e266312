package reports

import (
	"bytes"
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

func TestWithNoBucketALeapOfTheClocksExpiresNothingUntilAReportBearsItOut(t *testing.T) {
	const leap = 1000 * time.Hour
	r, _ := unsealed(t)
	r.submit(0, 3)
	r.eventually(func(context.Context) error { _, err := os.Stat(r.configs[0].Dir + "/" + memoFile); return err })
	for _, restart := range []bool{false, true} {
		if restart {
			r.stop(0)
			r.start(0)
		}
		s := r.node(0)
		r.outvote(leap)
		now := time.Now()
		s.Witness(now, now.Add(leap))           // only the device is as wrong
		s.Witness(now.Add(leap), now.Add(leap)) // only the backend is
		r.eventually(func(context.Context) error { _, err := s.commit(archive.Command{Expire: true}, nil); return err })
		r.reads(0, r.acked...)
	}
	late := submission("new/call")
	late.Born += leap.Milliseconds()
	r.node(0).Witness(time.UnixMilli(late.Born), time.UnixMilli(late.Born+1))
	r.eventually(func(ctx context.Context) error {
		_, err := r.node(0).Submit(ctx, late)
		if err == nil && r.node(0).disk.archive.State().Expired != 3 {
			return archive.ErrIncomplete
		}
		return err
	})
}

func TestWithNoBucketARestoreUnderClocksThatAreFarAheadExpiresNothing(t *testing.T) {
	r, _ := unsealed(t)
	r.submit(0, 3)
	backup := r.backUp()
	r.wipe(0)
	_, err := Restore(r.configs[0].Dir, 1, bytes.NewReader(backup))
	r.must(errors.Join(err, AdoptFiles(t.Context(), r.configs[0])))
	r.start(0)
	r.outvote(1000 * time.Hour)
	r.eventually(func(context.Context) error {
		_, err := r.node(0).commit(archive.Command{Expire: true}, nil)
		return err
	})
	r.reads(0, r.acked...)
}
