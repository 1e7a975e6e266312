package client

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAPendingReportOfALaterFormatIsKeptAndRefusedByName(t *testing.T) {
	o := Outbox{Dir: t.TempDir()}
	path := filepath.Join(o.Dir, "later"+pendingSuffix)
	if err := os.WriteFile(path, fmt.Appendf(nil, `{"format":%d,"report":[]}`, pendingReportFormat+1), 0o600); err != nil {
		t.Fatal(err)
	}
	err := o.Flush(t.Context(), nil, nil)
	if _, gone := os.Stat(path); gone != nil || !strings.Contains(fmt.Sprint(err), fmt.Sprint("format ", pendingReportFormat+1)) {
		t.Error(err, gone)
	}
}
