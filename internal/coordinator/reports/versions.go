package reports

import (
	"fmt"

	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
)

// purgeVersions deletes what a bucket with versions keeps of files that have expired, once in each period. Its failure holds up nothing else.
func (k *keeper) purgeVersions() {
	bucket, own := k.config.Bucket, k.disk.archive.State().Cluster
	if bucket.Now() < k.purged+k.period().Milliseconds() {
		return
	}
	now := k.horizon() + k.retention()
	more, err := bucket.PurgeVersions(k.ctx, own, func(e sealed.Entry) bool {
		keep, _ := k.keptFor(standing{Entry: e}, now)
		return kin(e.Cluster, own) && e.Latest < now-keep
	})
	if err != nil {
		err = fmt.Errorf("parties' names may outlive --retention, in the old versions that the bucket keeps: %w. "+
			"Let the key list and delete versions, or read a lifecycle rule that expires them", err)
		if k.purging.Swap(&err) == nil {
			k.config.Log.Error("expired reports cannot be deleted", "why", err.Error())
		}
		return
	}
	if k.purging.Store(nil); !more {
		k.purged = bucket.Now()
	}
}
