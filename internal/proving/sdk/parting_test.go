package sdk_test

import (
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

// behind returns an address that leads to another. What is sent on a connection is lost unless open, which is called once for each, says otherwise.
func behind(t *testing.T, addr string, open func() (passes func() bool)) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	carry := func(near net.Conn, passes func() bool) {
		defer near.Close()
		far, err := net.Dial("tcp", addr)
		if err != nil {
			return
		}
		defer far.Close()
		go io.Copy(near, far)
		io.Copy(writerFunc(func(b []byte) (int, error) {
			if !passes() {
				return len(b), nil
			}
			return far.Write(b)
		}), near)
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			go carry(near, open())
		}
	}()
	return l.Addr().String()
}

// Its peer's last word never comes, and the coordinators hear nothing of it but its report.
func TestHangupReturnsSoonAfterItsReportIsStored(t *testing.T) {
	need.Time(t)
	t.Parallel()
	cluster, outbox := localtest.Start(t, "a"), t.TempDir()
	var hungUp, answered atomic.Bool
	var filingAt atomic.Pointer[time.Time]
	open := func() func() bool {
		old := !hungUp.Load()
		return func() bool {
			files, _ := os.ReadDir(outbox)
			filing := !old && len(files) > 1 // a pending report, besides the device's secret
			if filing {
				filingAt.Store(new(time.Now()))
			}
			return filing || !hungUp.Load()
		}
	}
	urls := strings.Split(cluster.URL(), ",")
	for i, url := range urls {
		urls[i] = "https://" + behind(t, strings.TrimPrefix(url, "https://"), open)
	}
	rig := driver.Rig{Outbound: func(d wire.Datagram, pass func(wire.Datagram)) {
		if !answered.Load() {
			pass(d)
		}
	}}
	call, err := harborline.Join(driver.WithRig(t.Context(), rig), strings.Join(urls, ","), cluster.Token(callName(t), "clinic"), harborline.Options{Outbox: outbox, ReceiveOnly: true})
	if err != nil {
		t.Fatal(err)
	}
	tech.join(t, cluster)
	watch(t, call).video(30)
	hungUp.Store(true)
	time.AfterFunc(800*time.Millisecond, func() { answered.Store(true) }) // the peer has its count by then, and has yet to send its own
	if _, err := call.Hangup(t.Context()); err != nil {
		t.Fatal(err)
	}
	if took := time.Since(*filingAt.Load()); took > 3500*time.Millisecond {
		t.Errorf("Hangup returned %v after its report was sent", took)
	}
}
