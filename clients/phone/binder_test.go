package phone_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline/clients/phone"
	"github.com/harborline/harborline/internal/ops/local/localtest"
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
