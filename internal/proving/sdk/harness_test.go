package sdk_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"

	// So that `go test` has compiled the servers before localtest needs them, and not twice at once.
	_ "github.com/harborline/harborline/internal/coordinator"
	_ "github.com/harborline/harborline/internal/relay/server"
)

// TestMain runs the tests from the module's root, as the manual's commands are run.
func TestMain(m *testing.M) {
	if err := os.Chdir("../../.."); err != nil {
		panic(err)
	}
	localtest.Main(m)
}

// patience is how long a test waits for what takes a second. None of them measures speed.
const patience = time.Minute

func limited(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// A caller is one party, and how its test wants it joined.
type caller struct {
	name    string
	options harborline.Options
	rig     driver.Rig
	token   string // if not the usual one
}

var tech, clinic = caller{name: "tech"}, caller{name: "clinic"}

// join enters the call that is named after the test. Unless it only receives, it sends until it ends.
func (c caller) join(t *testing.T, cluster localtest.Cluster) *harborline.Call {
	t.Helper()
	if c.options.Outbox == "" {
		c.options.Outbox = t.TempDir()
	}
	call, err := harborline.Join(driver.WithRig(t.Context(), c.rig), cluster.URL(), cmp.Or(c.token, cluster.Token(callName(t), c.name)), c.options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(call.Close)
	if !c.options.ReceiveOnly {
		go every(time.Second/50, func(at time.Time) error { return call.WriteAudio(at, stamp(at, 80)) })
		go every(time.Second/30, func(at time.Time) error { return call.WriteVideo(at, obey(call.Orders(), at)...) })
	}
	return call
}

func callName(t *testing.T) string { return fmt.Sprintf("c%x", crc32.ChecksumIEEE([]byte(t.Name()))) }

func every(period time.Duration, write func(time.Time) error) {
	tick := time.NewTicker(period)
	defer tick.Stop()
	for write(time.Now()) == nil {
		<-tick.C
	}
}

func obey(orders []harborline.Order, at time.Time) (made []harborline.Encoding) {
	for _, o := range orders {
		made = append(made, harborline.Encoding{Layer: o.Layer, Key: o.Key, Ref: o.Ref, Data: stamp(at, 1500)})
	}
	return made
}

// stamp makes a frame that says when it was captured, over and over.
func stamp(at time.Time, size int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, uint64(at.UnixNano())), size/8)
}

// A viewer holds each frame that it reads against the promises.
type viewer struct {
	t    *testing.T
	call *harborline.Call
	next [2]uint32
}

func watch(t *testing.T, call *harborline.Call) *viewer { return &viewer{t: t, call: call} }

// video reads until n pictures were played, and returns the last.
func (v *viewer) video(n int) (f harborline.Frame) {
	v.t.Helper()
	for ctx := limited(v.t); n > 0; {
		asked := time.Now()
		var err error
		if f, err = v.call.Read(ctx); err != nil {
			v.t.Fatalf("%s waited for %d more pictures: %v", v.call.Party(), n, err)
		}
		v.check(f, asked)
		if f.Kind == harborline.Video && !f.DecodeOnly {
			n--
		}
	}
	return f
}

func (v *viewer) check(f harborline.Frame, asked time.Time) {
	v.t.Helper()
	captured := time.Unix(0, int64(binary.BigEndian.Uint64(f.Data)))
	switch age := f.At.Sub(captured); {
	case !bytes.Equal(f.Data, stamp(captured, len(f.Data))):
		v.t.Fatalf("%v %d was damaged", f.Kind, f.Number)
	case f.Number < v.next[f.Kind]:
		v.t.Fatalf("%v %d came after %d", f.Kind, f.Number, v.next[f.Kind]-1)
	case f.At.Before(asked):
		v.t.Fatalf("%v %d was checked before it was asked for", f.Kind, f.Number)
	case age > harborline.Deadline && !f.DecodeOnly:
		v.t.Fatalf("%v %d was handed over %v after capture", f.Kind, f.Number, age)
	}
	v.next[f.Kind] = f.Number + 1
}

// hangUp ends the calls together, and returns their reports.
func hangUp(t *testing.T, calls ...*harborline.Call) []harborline.Report {
	t.Helper()
	ctx, reports := limited(t), make([]harborline.Report, len(calls))
	var all sync.WaitGroup
	for i, call := range calls {
		all.Go(func() {
			var err error
			if reports[i], err = call.Hangup(ctx); err != nil {
				t.Errorf("%s: %v", call.Party(), err)
			}
		})
	}
	all.Wait()
	return reports
}
