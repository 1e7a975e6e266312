package reportlab

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/s3test"
	"github.com/harborline/harborline/internal/sys/ports"
	"github.com/harborline/harborline/internal/sys/wait"
)

// It follows docs/coordinators.md and docs/keys.md, with the commands that an operator would type, and must change with them.
// Reports, joins and removals come all the while. The webhooks' receiver is down until the end, so all of those are still to be sent.
func TestNoDocumentedProcedureLosesWhatWasAcknowledged(t *testing.T) {
	long(t)
	o := newOperator(t)
	crashed := &pairs{operator: o}
	crashed.come(0)
	for _, step := range []struct {
		name string
		do   func()
	}{
		{"an upgrade", o.restartEach},
		{"replacing each disk", o.replaceEachDisk},
		{"growing to five", func() { o.resize(5) }},
		{"shrinking to three", func() { o.resize(3) }},
		{"a backup and a restore", o.backUpAndRestore},
		{"rotating the fleet key", o.rotateKey},
	} {
		o.awaitMore()
		step.do()
		o.check(step.name)
		crashed.check("after " + step.name)
	}
	o.awaitMore()
	o.stopLoad()
	listed := o.check("the load")

	o.receiving.Store(true)
	owed := slices.Concat(listed, o.acked(joins))
	for end := time.Now().Add(2 * time.Minute); len(owed) > 0; time.Sleep(100 * time.Millisecond) {
		if owed = slices.DeleteFunc(owed, func(name string) bool { _, ok := o.told.Load(name); return ok }); len(owed) > 0 && time.Now().After(end) {
			t.Fatalf("%d webhooks never came, from %s to %s", len(owed), owed[0], owed[len(owed)-1])
		}
	}
	t.Logf("%d reports, %d joins and %d removals", len(listed), len(o.acked(joins)), len(o.acked(removals)))
}

// The kinds of request, each of which is about a call of its own.
const (
	submits = iota
	joins
	removals
	kinds
)

// An operator has a cluster that seals and sends webhooks, and a record of what it has acknowledged.
type operator struct {
	*stage
	samples
	client *client.Client
	// all are the addresses of five coordinators.
	all       []string
	stopLoad  func()
	receiving atomic.Bool
	told      sync.Map

	mu sync.Mutex
	// answered has when each report's id, or each call, was acknowledged.
	answered [kinds]map[string]time.Time
}

func newOperator(t *testing.T) *operator {
	o, dir := &operator{answered: [kinds]map[string]time.Time{{}, {}, {}}}, t.TempDir()
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !o.receiving.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if e, err := backend.WebhookSecret(o.Keys.WebhookSecret).Read(r); err != nil {
			t.Log(err)
			w.WriteHeader(http.StatusBadRequest)
		} else if e.Type == backend.ReportStored {
			o.told.Store(e.Data.ReportID, true)
		} else if e.Type == backend.PartyJoined {
			o.told.Store(e.Data.Call, true)
		}
	}))
	t.Cleanup(receiver.Close)
	flags := []string{"--webhook", receiver.URL, "--bucket", s3test.Start(t, nil).URL, "--seal-after", "2s"}
	cluster, err := Layout{Size: 3, Flags: func(*Cluster) []string { return flags }}.Form(t.Context(), build(t, ""), dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cluster.Close()
		for i := 0; t.Failed() && i < 5; i++ {
			log, _ := os.ReadFile(cluster.LogPath(i))
			t.Logf("coordinator %d:\n%s", i, log)
		}
	})
	o.stage, o.samples, o.client = &stage{cluster, t}, newSamples(cluster.Target), cluster.client()
	more, err := ports.Free(2)
	o.must(err)
	o.all, o.nodes = slices.Concat(o.Addrs, more), append(o.nodes, nil, nil)

	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	o.stopLoad = func() { cancel(); load.Wait() }
	t.Cleanup(o.stopLoad)
	for kind, rate := range [kinds]int{submits: 300, joins: 20, removals: 10} {
		load.Go(func() {
			pace(ctx, rate, nil, func(n int, _ time.Time) { load.Go(func() { o.request(ctx, kind, n) }) })
		})
	}
	return o
}

// request asks once. A report or a removal goes to one coordinator, and a Hello to all, as a party's does.
func (o *operator) request(ctx context.Context, kind, n int) {
	ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
	defer cancel()
	addr, name, ok := o.all[n%len(o.all)], fmt.Sprint("call-", kind, "-", n), new(atomic.Bool)
	switch kind {
	case submits:
		r := o.report(n, 1)
		name = r.ID()
		ok.Store(o.client.Submit(ctx, addr, o.token(r), r) == nil)
	case joins:
		var hellos sync.WaitGroup
		for _, addr := range o.all {
			hellos.Go(func() {
				if w, err := o.hello(ctx, addr, name); err == nil && len(w.Key) > 0 {
					ok.Store(true)
				}
			})
		}
		hellos.Wait()
	case removals:
		ok.Store(o.remove(ctx, addr, name)/100 == 2)
	}
	if ok.Load() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.answered[kind][name] = time.Now()
	}
}

func (o *operator) hello(ctx context.Context, addr, call string) (meet.Welcome, error) {
	token := mustToken(o.Keys.JoinToken(call, "tech", o.epoch.Add(-time.Second), time.Hour))
	return o.client.Hello(ctx, addr, token, meet.Hello{Key: make([]byte, 32), Note: meet.Note{Version: 1, Where: []byte("here")}})
}

func (o *operator) acked(kind int) []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Sorted(maps.Keys(o.answered[kind]))
}

// awaitMore returns once more of each kind have been acknowledged.
func (o *operator) awaitMore() {
	ctx, cancel := context.WithTimeout(o.t.Context(), settleWithin)
	defer cancel()
	for kind, more := range [kinds]int{submits: 300, joins: 5, removals: 5} {
		for goal := len(o.acked(kind)) + more; len(o.acked(kind)) < goal; {
			if !wait.For(ctx, 50*time.Millisecond) {
				o.t.Fatalf("requests of kind %d are not acknowledged", kind)
			}
		}
	}
}

// check requires every coordinator to list each report once, and to keep out each party that was removed. It returns the listing.
func (o *operator) check(after string) (listed []string) {
	o.leader()
	stored, removed := o.acked(submits), o.acked(removals)
	ctx, cancel := context.WithTimeout(o.t.Context(), settleWithin)
	defer cancel()
	for node, addr := range o.Addrs {
		listed = nil
		o.must(listAll(ctx, o.client, addr, o.samples.operator(), false, func(l client.Listed) error { listed = append(listed, l.ID); return nil }))
		places := placesIn(listed)
		lost := slices.DeleteFunc(slices.Clone(stored), func(id string) bool { _, ok := places[id]; return ok })
		if len(lost) > 0 || len(places) < len(listed) {
			o.t.Fatalf("after %s, coordinator %d has lost %d of %d reports, and lists %d twice", after, node, len(lost), len(stored), len(listed)-len(places))
		}
		o.keepsOut(ctx, node, removed, after)
	}
	return listed
}

func (o *operator) run(args ...string) {
	o.t.Helper()
	if out, err := exec.Command(o.binary, args...).CombinedOutput(); err != nil {
		o.t.Fatalf("%s: %v\n%s", args[:2], err, out)
	}
}

// stop does as a service manager would.
func (o *operator) stop(i int) {
	if node := o.nodes[i]; node != nil {
		node.Process.Signal(syscall.SIGTERM)
		node.Wait()
		o.nodes[i] = nil
	}
}

func (o *operator) awaitReady(i int) {
	ctx, cancel := context.WithTimeout(o.t.Context(), settleWithin)
	defer cancel()
	for {
		if status, err := o.client.Status(ctx, o.Addrs[i]); status.Ready {
			return
		} else if !wait.For(ctx, 10*time.Millisecond) {
			o.t.Fatalf("coordinator %d is not ready: %s, %v", i, status.Why, err)
		}
	}
}

func (o *operator) startAll() { o.eachOther(nobody, func(i int) { o.must(o.Start(i)) }) }

func (o *operator) restartEach() {
	o.eachOther(nobody, func(i int) {
		o.stop(i)
		o.must(o.Start(i))
		o.awaitReady(i)
	})
}

func (o *operator) replaceEachDisk() {
	o.eachOther(nobody, func(i int) {
		o.stop(i)
		o.must(o.Wipe(i))
		o.must(o.Start(i))
		o.awaitReady(i)
	})
}

func (o *operator) resize(size int) {
	const kept = 1
	for i := len(o.Addrs)/2 + 1; i < len(o.Addrs); i++ {
		o.stop(i)
	}
	time.Sleep(3 * time.Second)
	for i := range len(o.Addrs)/2 + 1 {
		o.awaitReady(i)
	}
	o.eachOther(kept, o.stop)
	o.stop(kept)
	o.run("reports", "accept-loss", "--data", o.data(kept), "--coordinators", strconv.Itoa(size))
	o.eachOther(kept, func(i int) { o.must(o.Wipe(i)) })
	o.Addrs = o.all[:size]
	o.startAll()
}

func (o *operator) backUpAndRestore() {
	backup, began := filepath.Join(o.dir, "reports.bak"), time.Now()
	o.run("reports", "backup", backup, "--url", strings.Join(o.Addrs, ","), "--token", o.samples.operator())
	o.eachOther(nobody, o.stop)
	o.eachOther(nobody, func(i int) { o.must(o.Wipe(i)) })
	o.run("reports", "restore", backup, "--data", o.data(2), "--coordinators", "3")
	// A backup holds what was acknowledged before it began. The last answers may still be on their way to the record.
	time.Sleep(giveUpAfter)
	o.mu.Lock()
	for _, answered := range o.answered {
		maps.DeleteFunc(answered, func(_ string, at time.Time) bool { return at.After(began) })
	}
	o.mu.Unlock()
	o.startAll()
}

// rotateKey leaves out the waits, which are for the relays. The coordinators here share one folder of keys.
func (o *operator) rotateKey() {
	for _, step := range []string{"stage", "promote", "retire"} {
		o.run("keys", step, "--keys", filepath.Join(o.dir, "keys"))
		o.restartEach()
	}
}
