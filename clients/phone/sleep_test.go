package phone

import (
	"fmt"
	"testing"
	"time"
	"unsafe"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// sleep makes it as if the device had slept since the library was loaded: the date has moved on, and Go's
// monotonic clock has not. A date that is set forward, as by the mobile network, looks the same.
func sleep(t *testing.T, d time.Duration) {
	was := began
	t.Cleanup(func() { began = was })
	began = began.Add(-d)
	(*struct{ wall, monotonic int64 })(unsafe.Pointer(&began)).monotonic += int64(d)
	if began.Sub(was) != 0 || was.Round(0).Sub(began) != d {
		t.Fatal("time.Time is no longer laid out as this test assumes")
	}
}

func TestAPhoneThatSleptBeforeTheCallIsStillHeard(t *testing.T) {
	need.TimeOrCI(t)
	cluster := localtest.Start(t, "a")
	for _, slept := range []time.Duration{0, time.Second, time.Hour} {
		t.Run(slept.String(), func(t *testing.T) {
			sleep(t, slept)
			var calls [2]*Call
			for i, party := range []string{"tech", "clinic"} {
				call, err := Join(cluster.URL(), cluster.Token("after-"+slept.String(), party), fmt.Sprintf(`{"Outbox": %q}`, t.TempDir()), nil)
				if err != nil {
					t.Fatal(err)
				}
				defer call.Close()
				calls[i] = call
			}
			const wanted = 50
			heard, written := 0, 0
			for tick := time.Tick(time.Second / 50); heard < wanted && written < 10*wanted; <-tick {
				if err := calls[0].WriteAudio(Now(), make([]byte, 80)); err != nil {
					t.Fatal(err)
				}
				written++
				for _, err := calls[1].Read(0); err == nil; _, err = calls[1].Read(0) {
					heard++
				}
			}
			if heard < wanted {
				t.Errorf("%d of %d fresh frames were heard", heard, written)
			}
		})
	}
}
