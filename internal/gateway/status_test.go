package gateway

import (
	"testing"

	"github.com/harborline/harborline"
)

func TestTheStatusSaysThatTheCallHasPartiesWhichCannotBeMet(t *testing.T) {
	var b board
	b.note(harborline.Apart{Why: "split"})
	if status, _ := b.read(); status.Apart != "split" {
		t.Errorf("it says %+v", status)
	}
}
