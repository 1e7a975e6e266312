package gateway

import (
	"testing"

	"github.com/harborline/harborline"
)

func TestTheStatusNamesARecorderHoweverLateItWasMet(t *testing.T) {
	var b board
	b.note(harborline.Reach{Party: "r", Unmet: true})
	b.note(harborline.Peer{Party: "r", Recorder: true})
	b.note(harborline.Reach{Party: "r", Reachable: true})
	if status, _ := b.read(); !status.Peers["r"].Recorder {
		t.Errorf("got %+v", status.Peers)
	}
}
