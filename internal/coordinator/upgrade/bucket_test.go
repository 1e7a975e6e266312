package upgrade_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/upgrade"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestABackupThatNamesNoClusterFindsItsFiles(t *testing.T) {
	need.TimeOrCI(t)
	c := newCluster(t, upgrade.Unpack(t, "008c406"))
	for id := range c.configs {
		c.configs[id].Store.SealAfter = time.Second
	}
	c.start(0, 1, 2)
	c.has(c.Reports)
	c.files()
	all := c.listing(0)
	c.eventually(func(context.Context) error {
		if files := c.storage.Files(); !strings.Contains(fmt.Sprint(files), fmt.Sprintf("-%013d-", len(all))) {
			return fmt.Errorf("the files are %q", files)
		}
		return nil
	})
	c.wipe(0, 1, 2)
	backup, err := os.Open(c.Dir + "/late.bak")
	must(t, err)
	_, err = reports.Restore(c.configs[0].Store.Dir, 3, backup)
	must(t, errors.Join(err, backup.Close()))
	c.start(0, 1, 2)
	c.has(all)
}

func TestAnUpgradedStoreOpensThoughAFileAndItsIndexAreLost(t *testing.T) {
	need.TimeOrCI(t)
	c := newCluster(t, upgrade.Unpack(t, "a965b38"))
	name := c.storage.Files()[0]
	sound := c.storage.Read(name)
	c.storage.Write(name, nil)
	c.storage.Write("_index/"+strings.TrimSuffix(name, ".parquet"), nil)
	c.start(0, 1, 2)
	for _, addr := range c.addrs {
		c.eventually(func(ctx context.Context) error {
			if status, err := c.client.Status(ctx, addr); !status.Ready || !strings.Contains(fmt.Sprint(status), name) {
				return fmt.Errorf("it says %+v, %v", status, err)
			}
			return nil
		})
		if _, err := c.client.Get(t.Context(), addr, c.operator, c.Reports[0].ID); err == nil || client.Final(err) {
			t.Errorf("a report of the lost file gives %v", err)
		}
	}
	c.storage.Write(name, sound)
	c.has(c.Reports)
}
