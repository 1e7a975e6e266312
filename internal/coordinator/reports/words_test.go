package reports

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
)

func TestALossOnADiskThatHasAppliedNothingHasNoDate(t *testing.T) {
	var l consensus.Loss
	l.Best.AppliedAt, l.Best.Last.Index, l.Best.Last.Term = time.UnixMilli(0), 9, 2
	if text := (machine{}).Explain(l).Error(); !strings.Contains(text, "at any time") {
		t.Error(text)
	}
}
