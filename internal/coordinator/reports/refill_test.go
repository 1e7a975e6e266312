package reports

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/proving/need"
)

// Node 2 is out, so no leader can be elected until node 1 has refilled. Only one disk is ever bad.
func TestARefillEndsThoughItsOnlySourceCrashes(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	r := newRig(t, 3)
	source := vfs.NewCrashableMem()
	r.configs[0].FS = source
	r.start(0, 1, 2)
	r.submit(0, 2*pageReports)
	r.stop(2)
	r.member(2, false)
	r.eventually(func(context.Context) error { return r.node(0).node.Snapshot() })
	r.submit(0, 1)
	r.haveAll(0)

	// Node 1 is wiped, and has fetched its first page when node 0 loses power.
	page, err := r.node(1).peers.page(t.Context(), 0, archive.Want{Count: pageReports})
	r.must(err)
	r.refused.Store("page")
	r.configs[0].FS = source.CrashClone(vfs.CrashCloneCfg{})
	r.stop(0)
	r.wipe(1)
	r.start(0, 1)
	r.eventually(func(context.Context) error {
		if !r.node(1).node.Refilling() {
			return errors.New("node 1 is still at the gate")
		}
		return nil
	})
	_, err = r.node(1).absorb(unpack(page, nil))
	r.must(err)
	r.refused.Store("")
	r.haveAll(0, 1)
}
