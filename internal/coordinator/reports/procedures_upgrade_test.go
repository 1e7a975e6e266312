package reports_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/upgrade"
	"github.com/harborline/harborline/internal/proving/nodetest"
)

func TestNoSequenceWithAnUpgradeLosesAReportThatHasASoundCopy(t *testing.T) {
	reports.DrawUpgrades(t, upgradeAll)
}

func upgradeAll(t *testing.T, configs []reports.Config, start func(int) bool) {
	old, started := make([]*upgrade.Folder, len(configs)), make([]bool, len(configs))
	for i, c := range configs {
		var err error
		if old[i], err = upgrade.Open(c.Dir); err != nil {
			t.Fatal(err)
		} else if old[i] != nil {
			defer old[i].Close()
		}
	}
	ask := func(_ context.Context, i int, q upgrade.Question) (upgrade.Answer, error) {
		if a := upgrade.AnswerOf(configs[i].Dir); old[i] == nil || a.Upgraded != nil {
			return a, nil
		}
		return old[i].Answer(q)
	}
	if err := nodetest.Retry(t.Context(), time.Minute, func(context.Context) (waits error) {
		for i, c := range configs {
			if started[i] {
				continue
			} else if err := prepare(t.Context(), c, old[i], ask); err != nil {
				waits = errors.Join(waits, err)
			} else if started[i] = true; !start(i) {
				return nil
			}
		}
		return waits
	}); err != nil {
		t.Fatal(err)
	}
}

func prepare(ctx context.Context, c reports.Config, old *upgrade.Folder, ask upgrade.Ask) (err error) {
	if old == nil {
		if resumed := upgrade.OpenResumed(c.Dir); resumed != nil {
			defer resumed.Close()
			err = resumed.Hand(ctx)
		}
	} else if upgrade.AnswerOf(c.Dir).Upgraded == nil {
		old.Copy = func(ctx context.Context, draft string, peer int, founded uint64) error {
			into := c
			into.Dir = draft
			return reports.Copy(ctx, into, peer, founded)
		}
		err = old.Try(ctx, c.ID, len(c.Peers), ask)
	}
	if err != nil || !reports.JustFounded(c.Dir) {
		return err
	}
	return reports.AdoptFiles(ctx, c)
}
