package sdk_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAPartySendsNoMoreThanItsLimitAndCountsItsBytes(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	const kbps = 200 // its camera makes 360
	cluster := localtest.Start(t, "a")
	nurse, doctor := tech.join(t, cluster), clinic.join(t, cluster)
	if err := nurse.SetLimits(harborline.Limits{ReceiveKbps: 99}); err == nil {
		t.Error("took a limit with no room for sound")
	}
	began := time.Now()
	if err := nurse.SetLimits(harborline.Limits{SendKbps: kbps}); err != nil {
		t.Fatal(err)
	}
	before := nurse.Stats().SentBytes
	watch(t, doctor).video(30)
	received, sent := doctor.Stats().ReceivedBytes, nurse.Stats().SentBytes
	if most := kbps * 125 * (time.Since(began).Seconds() + 1); min(sent, received) < 30*1500 || float64(sent-before) > most {
		t.Errorf("%d bytes were sent, of %.0f allowed, and %d received", sent, most, received)
	}
}
