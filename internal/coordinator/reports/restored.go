package reports

import (
	"fmt"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// RestoredFormat is the id of an open stay which says that the store was restored from a backup of some date, in Unix milliseconds.
// Without it, a roster would take a backup from before any roster to mean that there has been none since.
const RestoredFormat = "*restored/%d-"

// NoteRestored opens that stay, in an archive that has just been given a backup.
func NoteRestored(a *archive.Archive) error {
	return a.OpenOffline(time.Now().UnixMilli(), fmt.Sprintf(RestoredFormat, a.State().Now))
}
