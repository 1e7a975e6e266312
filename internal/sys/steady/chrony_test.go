package steady

import (
	"encoding/hex"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// Answers of chronyd 4.3. For the synchronised one, chronyc gave an offset of 7.6 µs, a root delay of 25.9 and a root dispersion of 78.
const (
	starting     = "0602000000210005000000000000000001020304000000000000000000000000000000000000000000000000000000000000000000000003000000000000000000000000000000000000000000000000000000000000000000000000048000000480000000000000"
	synchronised = "060200000021000500000000000000000102030400000000000000007f0000017f0000010000000000000000000000000001000000040000000000006b40e4681ca99c8ce100dc14de8974b7de8974b700f6a9e2ee80d7b30c8218efe4d98cd7e8a322dd0681ca9d"
	ownTime      = "060200000021000500000000000000000102030400000000000000007f7f0101000000000000000000000000000000000000000000030000000000006b40e46206f02011000000000000000000000000000000000000000000000000000000000000000000000000"
)

// chronyd gives each answer in turn, and then the last again.
func chronyd(t *testing.T, answers ...string) (_ *Chrony, asked *atomic.Int32) {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	asked = new(atomic.Int32)
	go func() {
		for request := make([]byte, trackingSize); ; {
			_, from, err := conn.ReadFrom(request)
			if err != nil {
				return
			}
			reply, _ := hex.DecodeString(answers[min(int(asked.Add(1)), len(answers))-1])
			copy(reply[replySequence:], request[requestSequence:][:4])
			conn.WriteTo(reply, from)
		}
	}()
	return &Chrony{addr: conn.LocalAddr().String()}, asked
}

func TestChronydIsBelievedOnlyWhileItFollowsASource(t *testing.T) {
	c, _ := chronyd(t, starting, synchronised, ownTime, synchronised[:60])
	for i, want := range []bool{false, true, false, false} {
		c.ask()
		if _, ok := c.Within(); ok != want {
			t.Fatalf("answer %d: believed is %v", i, ok)
		}
		if want && (c.last.Load().within-98*time.Microsecond).Abs() > time.Microsecond {
			t.Errorf("the error is %v, want 98 µs", c.last.Load().within)
		}
	}
}

func TestAwaitStepReturnsOnceChronydHasSetTheClock(t *testing.T) {
	c, asked := chronyd(t, starting, starting, synchronised)
	c.AwaitStep(t.Context())
	if _, ok := c.Within(); !ok || asked.Load() != 3 {
		t.Errorf("it returned after %d answers, believed: %v", asked.Load(), ok)
	}
}
