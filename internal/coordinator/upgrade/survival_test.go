package upgrade_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/coordinator/upgrade"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/s3test"
)

// Coordinator 1 has the most, and founds. The others hear that it has, and it is lost before they have copied anything.
func TestAnUpgradeSurvivesTheLossOfItsFounder(t *testing.T) {
	need.TimeOrCI(t)
	c := newCluster(t, upgrade.Unpack(t, "a965b38"))
	away := s3test.Start(t, nil)
	away.Harm(s3test.Faults["down"])
	var err error
	c.configs[1].Store.Bucket, err = sealed.Open(away.URL) // which keeps it from opening its new store
	must(t, err)
	c.start(0, 1, 2)
	c.says(0, "copying the reports of coordinator 1")
	c.says(2, "copying the reports of coordinator 1")
	c.wipe(1)
	c.configs[1].Store.Bucket = c.configs[0].Store.Bucket
	c.start(1)
	c.has(c.Reports)
}

// Disk 0 died early. So a cluster of three such disks is the past of the other two, as if the old release had then run on.
func TestUpgradingAgainKeepsWhatBothReleasesStoredSinceTheFirstTime(t *testing.T) {
	need.TimeOrCI(t)
	for _, name := range []string{"008c406", "a965b38"} {
		t.Run(name, func(t *testing.T) {
			c, later := newCluster(t, upgrade.Unpack(t, name)), upgrade.Unpack(t, name)
			c.wipe(0, 1, 2)
			for _, config := range c.configs {
				must(t, os.CopyFS(config.Store.Dir, os.DirFS(later.Dir+"/disk0")))
			}
			c.start(0, 1, 2)
			c.Reports = c.listing(0)
			early := len(c.Reports)
			c.files()
			want := slices.Concat(c.listing(0), later.Reports[early:])
			c.stop(0, 1, 2)
			for id, config := range c.configs {
				kept := config.Store.Dir + "/before-upgrade"
				must(t, errors.Join(os.RemoveAll(kept), os.CopyFS(kept, os.DirFS(fmt.Sprint(later.Dir, "/disk", id)))))
			}
			c.start(0, 1, 2)
			got, byID := c.listing(0), func(a, b client.Listed) int { return strings.Compare(a.ID, b.ID) }
			c.has(got)
			slices.SortFunc(got, byID)
			slices.SortFunc(want, byID)
			if early == len(later.Reports) || !reflect.DeepEqual(got, want) {
				t.Errorf("it has %d reports for %d, or with other dates; %d were early", len(got), len(want), early)
			}
		})
	}
}

func TestAnUpgradePassesOverAFounderWithABadBlock(t *testing.T) {
	need.TimeOrCI(t)
	c := newCluster(t, upgrade.Unpack(t, "a965b38"))
	tables, _ := filepath.Glob(c.Dir + "/disk1/reports/*.sst")
	for _, table := range tables {
		data, err := os.ReadFile(table)
		must(t, err)
		data[200] ^= 1
		must(t, os.WriteFile(table, data, 0o600))
	}
	c.start(0, 1, 2)
	c.has(c.Reports)
	if _, err := os.Stat(c.Dir + "/disk1/before-upgrade/DAMAGED"); err != nil {
		t.Error("the damage did not stop it from founding:", err)
	}
}
