package cell

import (
	"testing"
	"time"
	"unsafe"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// The coordinator started while the machine's date was a day behind, and the date has been right ever since.
func TestACoordinatorGoesByTheDateOnceItHasBeenCorrected(t *testing.T) {
	l := newCell(t)
	*(*uint64)(unsafe.Pointer(&l.born)) -= 86400 << 30 // its date, but not its monotonic reading: a test may not set the clock
	now := time.Duration(time.Now().UnixNano())
	who, h := registrar.Caller{Call: "c1", Party: "tech", Issued: now - 13*time.Hour, Expires: now - 12*time.Hour}, meet.Hello{Key: make([]byte, 32)}
	if _, _, err := l.enter(t.Context(), Greeting{Who: who, Hello: h}); err == nil {
		w := l.welcome(who, h)
		t.Errorf("a token that expired 12 hours ago got a badge of %d bytes, and parties are told a date %v behind", len(w.Certificate), time.Since(time.Unix(w.Time, 0)).Round(time.Hour))
	}
}
