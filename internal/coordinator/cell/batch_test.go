package cell

import (
	"testing"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestABatchIsAppliedOnlyUpToAnEntryOfALaterRelease(t *testing.T) {
	l := newCell(t)
	end := func(call string) consensus.Entry {
		return consensus.Entry{Data: roster.Encode(roster.Entry{Remove: []meet.Removal{{Call: call, At: 1}}})}
	}
	var whole consensus.BatchApplier = l
	whole.ApplyAll([]consensus.Entry{end("before"), {Data: []byte{0xff}}, end("after")})
	if all := l.registrar.Roster(); all.LastEnding("before") != 1 || all.LastEnding("after") != 0 || l.behind() == nil {
		t.Error("it did not stop there")
	}
}
