package phone_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline/clients/phone"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

type binderFunc func() error

func (f binderFunc) Bind(int32) error { return f() }

// The application gives up on the call when it cannot tie a socket to its network.
func TestABinderMayCloseItsCall(t *testing.T) {
	networks := phone.NewNetworks()
	call, err := phone.Join("127.0.0.1:1", localtest.ForeignToken(t), fmt.Sprintf(`{"Outbox": %q}`, t.TempDir()), networks)
	if err != nil {
		t.Fatal(err)
	}
	closed := make(chan struct{})
	giveUp := sync.OnceFunc(func() { call.Close(); close(closed) })
	networks.Up("wifi", binderFunc(func() error { giveUp(); return fmt.Errorf("the network has gone") }))
	select {
	case <-closed:
	case <-time.After(10 * time.Second):
		t.Error("Close never returns")
	}
}

// One network's binder hangs up, and the report has to go by the other.
func TestABinderMayHangUpItsCall(t *testing.T) {
	need.TimeOrCI(t)
	cluster := localtest.Start(t, "a")
	networks := phone.NewNetworks()
	networks.Up("wifi", binderFunc(func() error { return nil }))
	call, err := phone.Join(cluster.URL(), cluster.Token("binder", "tech"), fmt.Sprintf(`{"Outbox": %q}`, t.TempDir()), networks)
	if err != nil {
		t.Fatal(err)
	}
	if err := call.Accepted(20_000); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	giveUp := sync.OnceFunc(func() { _, err := call.Hangup(-1); ended <- err })
	networks.Up("cell", binderFunc(func() error { giveUp(); return fmt.Errorf("the network has gone") }))
	select {
	case err := <-ended:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(30 * time.Second):
		t.Error("Hangup never returns")
	}
}
