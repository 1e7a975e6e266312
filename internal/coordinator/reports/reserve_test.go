package reports

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A gaugedFS is a terabyte, of which some is free.
type gaugedFS struct {
	vfs.FS
	free *atomic.Uint64
}

func (f gaugedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.free.Load(), TotalBytes: 1 << 40}, nil
}

func TestTheStoreLeavesRoomForTheRoster(t *testing.T) {
	t.Parallel()
	r, free := newRig(t, 1), new(atomic.Uint64)
	r.configs[0].FS = gaugedFS{vfs.Default, free}
	free.Store(rosterRoom)
	r.start(0)
	r.submit(0, 5)
	free.Store(rosterRoom - 1)
	r.says(0, "no space left")
	free.Store(rosterRoom)
	r.submit(0, 5)
	r.haveAll(0)
}
