package reportlab

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// To coordinator 0 it is as if it had been one of two, and the other had then stopped.
func TestAResizeRefusesTheLastFolderIfTheOthersWentOnWithoutIt(t *testing.T) {
	long(t)
	o := newOperator(t)
	o.Pause(2)
	time.Sleep(3 * time.Second)
	o.awaitReady(0)
	o.awaitReady(1)
	time.Sleep(5 * time.Second)
	o.Pause(0)
	o.Resume(2)
	o.awaitReady(2)
	o.awaitReady(1)
	time.Sleep(time.Second)
	o.stopLoad()
	o.stop(2)
	o.stop(1)
	o.Resume(0)
	time.Sleep(2 * time.Second)
	o.stop(0)
	out, err := exec.Command(o.binary, "reports", "resize", "--data", o.data(0), "--coordinators", "5").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "not known to have everything") {
		t.Errorf("%v: %s", err, out)
	}
	// Only a coordinator that once had everything, and stopped soundly, gives this reason.
	if log, err := os.ReadFile(o.LogPath(0)); !strings.Contains(string(log), "the others may have gone on without it") {
		t.Errorf("it is refused for another reason (%v):\n%s", err, log)
	}
}
