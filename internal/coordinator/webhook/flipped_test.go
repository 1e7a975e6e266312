package webhook

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
)

func TestAnEventWithAFlippedBitIsNotRead(t *testing.T) {
	s, _ := openSpool(t.TempDir(), time.Time{})
	if err := s.add([]event{{Event: NewEvent(backend.PartyJoined, time.Now(), backend.EventData{Party: "bed-8"})}}, time.Time{}, 0); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(s.dir, s.batches[0].name)
	text, _ := os.ReadFile(path)
	os.WriteFile(path, bytes.Replace(text, []byte("bed-8"), []byte("bed-9"), 1), 0o600)
	if events, err := s.read(s.batches[0]); err == nil || len(events) > 0 {
		t.Errorf("got %+v, %v", events, err)
	}
}
