package upgrade_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator"
	"github.com/harborline/harborline/internal/coordinator/consensus/link"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/coordinator/upgrade"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/s3test"
	"github.com/harborline/harborline/internal/sys/ports"
	"github.com/harborline/harborline/internal/sys/wait"
)

// forever keeps the test data from expiring.
const forever = 100 * 365 * 24 * time.Hour

var must = upgrade.Must

// A cluster is three of today's coordinators, on a release's keys, disks and bucket.
type cluster struct {
	upgrade.Release
	t        *testing.T
	configs  []coordinator.Config
	addrs    []string
	stops    [3]func()
	storage  *s3test.Storage
	client   *client.Client
	operator string
}

func newCluster(t *testing.T, r upgrade.Release) *cluster {
	t.Parallel()
	c := &cluster{Release: r, t: t, storage: s3test.Start(t, nil)}
	must(t, fs.WalkDir(os.DirFS(r.Dir+"/bucket"), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(r.Dir + "/bucket/" + name)
		c.storage.Write(name, data)
		return err
	}))
	keysDir := r.Dir + "/keys"
	keys, err := auth.Load(keysDir, auth.Coordinator)
	if r.Name == "008c406" {
		if !strings.Contains(fmt.Sprint(err), "keys new --from") {
			t.Errorf("its keys give: %v", err)
		}
		keysDir = r.Dir + "/new-keys"
		must(t, auth.GenerateFrom(r.Dir+"/keys", keysDir))
		keys, err = auth.Load(keysDir, auth.Coordinator)
	}
	must(t, err)
	bucket, err := sealed.Open(c.storage.URL)
	must(t, err)
	c.addrs, err = ports.Free(3)
	must(t, err)
	c.operator, err = keys.OperatorToken("test", time.Now(), time.Hour)
	must(t, err)
	c.client = client.New(keys.Pin, nil)
	for id, addr := range c.addrs {
		own, err := auth.Load(keysDir, auth.Coordinator) // each reloads its own
		must(t, err)
		c.configs = append(c.configs, coordinator.Config{Listen: addr, MaxConnections: 100, Keys: own, Log: slog.New(slog.DiscardHandler), Store: reports.Config{
			Peers: c.addrs, ID: id, Dir: fmt.Sprint(r.Dir, "/disk", id), Bootstrap: true, Bucket: bucket, SealAfter: forever, Retention: forever,
		}})
	}
	t.Cleanup(func() { c.stop(0, 1, 2) })
	return c
}

func (c *cluster) start(ids ...int) {
	for _, id := range ids {
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() {
			if err := coordinator.Run(ctx, c.configs[id]); err != nil {
				c.t.Errorf("coordinator %d: %v", id, err)
			}
		})
		c.stops[id] = func() { cancel(); running.Wait() }
	}
}

func (c *cluster) stop(ids ...int) {
	for _, id := range ids {
		if c.stops[id] != nil {
			c.stops[id]()
		}
	}
}

func (c *cluster) wipe(ids ...int) {
	c.stop(ids...)
	for _, id := range ids {
		must(c.t, os.RemoveAll(c.configs[id].Store.Dir))
	}
}

func (c *cluster) eventually(try func(context.Context) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	for err := try(ctx); err != nil; err = try(ctx) {
		if !wait.For(ctx, 50*time.Millisecond) {
			c.t.Fatal(err)
		}
	}
}

func (c *cluster) says(id int, words string) {
	c.t.Helper()
	c.eventually(func(ctx context.Context) error {
		status, err := c.client.Status(ctx, c.addrs[id])
		if err == nil && (status.Ready || !strings.Contains(status.Why, words)) {
			return fmt.Errorf("coordinator %d says %+v", id, status)
		}
		return err
	})
}

func (c *cluster) listing(id int) (all []client.Listed) {
	c.t.Helper()
	for after, more := "", true; more; {
		c.eventually(func(ctx context.Context) error {
			page, err := c.client.Page(ctx, c.addrs[id], c.operator, after, true)
			if err == nil {
				all, after, more = append(all, page.Reports...), page.Next, page.More
			}
			return err
		})
	}
	return all
}

// has requires every coordinator to list these reports, with the same dates and bytes, and to find each.
func (c *cluster) has(want []client.Listed) {
	c.t.Helper()
	for id, addr := range c.addrs {
		got := c.listing(id)
		if len(got) != len(want) {
			c.t.Fatalf("coordinator %d lists %d reports of %d", id, len(got), len(want))
		}
		for i, l := range want {
			if !reflect.DeepEqual(got[i], l) {
				c.t.Fatalf("coordinator %d lists %s of %v:\n%s\nfor %s of %v:\n%s", id, got[i].ID, got[i].Stored, got[i].Report, l.ID, l.Stored, l.Report)
			}
			c.eventually(func(ctx context.Context) error {
				_, err := c.client.Get(ctx, addr, c.operator, l.ID)
				if client.Final(err) {
					c.t.Fatalf("coordinator %d: %v", id, err)
				}
				return err
			})
		}
	}
}

func (c *cluster) reconcilesAsItDid() {
	c.t.Helper()
	counts := func(accounts []report.Account) (lines []string) {
		for _, a := range accounts {
			lines = append(lines, fmt.Sprintln(a.From, a.To, a.Kind, a.First, a.Captured, a.Played, a.Lost, a.State))
		}
		return slices.Sorted(slices.Values(lines))
	}
	for name, want := range c.Calls {
		c.eventually(func(ctx context.Context) error {
			got, err := c.client.Call(ctx, c.addrs[0], c.operator, name)
			if err == nil && (got.Reconciled != want.Reconciled || !slices.Equal(counts(got.Accounts), counts(want.Accounts))) {
				return fmt.Errorf("call %s is %v with\n%v\nand was %v with\n%v", name, got.Reconciled, counts(got.Accounts), want.Reconciled, counts(want.Accounts))
			}
			return err
		})
	}
}

// files sends a copy of the outbox, twice, as if the first acknowledgements had been lost.
func (c *cluster) files() {
	c.t.Helper()
	dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, c.addrs[0])
	}
	for range 2 {
		outbox := client.Outbox{Dir: c.t.TempDir()}
		must(c.t, os.CopyFS(outbox.Dir, os.DirFS(c.Dir+"/outbox")))
		must(c.t, outbox.Flush(c.t.Context(), dial, nil))
		if left, err := outbox.Pending(); len(left) > 0 || err != nil || len(c.listing(1)) != len(c.Reports)+2 {
			c.t.Fatalf("%d reports are left in the outbox (%v), and %d were added", len(left), err, len(c.listing(1))-len(c.Reports))
		}
	}
}

func contents(t *testing.T, dir string) map[string]string {
	all := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			text, unread := os.ReadFile(dir + "/" + name)
			all[name], err = string(text), unread
		}
		return err
	}))
	return all
}

func TestEachReleasesDisksBucketAndOutboxOpenWhole(t *testing.T) {
	upgrade.EachRelease(t, func(t *testing.T, r upgrade.Release) {
		c, before := newCluster(t, r), contents(t, r.Dir+"/disk1")
		if c.start(0, 1); r.IsOlder() {
			c.says(1, "until coordinator 2 runs this release")
			if !reflect.DeepEqual(contents(t, r.Dir+"/disk1"), before) {
				t.Error("a disk was changed before every coordinator was upgraded, so there is no way back")
			}
		}
		c.start(2)
		c.has(r.Reports)
		if r.IsOlder() && !reflect.DeepEqual(contents(t, r.Dir+"/disk1/before-upgrade"), before) {
			t.Error("the old files were not kept as they were")
		}
		c.reconcilesAsItDid()
		c.files()
	})
}

// Its acknowledgement was lost, so it is still in the outbox, without its number.
func TestAReportThatWasStoredAsALaterStayIsNotStoredAgain(t *testing.T) {
	need.TimeOrCI(t)
	c := newCluster(t, upgrade.Unpack(t, "a965b38"))
	c.start(0, 1, 2)
	var waiting report.Report
	must(t, json.Unmarshal(c.Reports[slices.IndexFunc(c.Reports, func(l client.Listed) bool { return l.ID == "twice/tech.2" })].Report, &waiting))
	token, err := c.configs[0].Keys.JoinToken("twice", "tech", time.Now(), time.Hour)
	must(t, err)
	waiting.Stay = ""
	must(t, c.client.Deliver(t.Context(), c.addrs, token, waiting))
	waiting.Seconds++
	if err := c.client.Deliver(t.Context(), c.addrs, token, waiting); !client.Final(err) {
		t.Errorf("another report under that name got %v", err)
	}
	c.has(c.Reports)
}

func TestAnUpgradedStoreSealsOnAndTakesBackAnOldDisk(t *testing.T) {
	need.TimeOrCI(t)
	upgrade.EachRelease(t, func(t *testing.T, r upgrade.Release) {
		c := newCluster(t, r)
		for id := range c.configs {
			c.configs[id].Store.SealAfter = time.Second
		}
		files := len(c.storage.Files())
		c.start(0, 1, 2)
		c.eventually(func(context.Context) error {
			last := fmt.Sprintf("-%013d-", len(r.Reports)+5) // five had expired
			if r.Name == "008c406" {
				last = fmt.Sprintf("-%013d-", len(r.Reports))
			}
			if now := c.storage.Files(); len(now) == files || !slices.ContainsFunc(now, func(name string) bool { return strings.Contains(name, last) }) {
				return fmt.Errorf("the files are %q", now)
			}
			return nil
		})
		c.has(r.Reports)
		c.wipe(1)
		must(t, os.CopyFS(c.configs[1].Store.Dir, os.DirFS(upgrade.Unpack(t, r.Name).Dir+"/disk1")))
		c.start(1)
		c.has(r.Reports)
		c.reconcilesAsItDid()
	})
}

// Disk 2 is replaced by an empty one, and 0 lacks the last reports.
func TestAnUpgradeNeedsOnlyMostOfTheDisks(t *testing.T) {
	need.TimeOrCI(t)
	upgrade.EachRelease(t, func(t *testing.T, r upgrade.Release) {
		c := newCluster(t, r)
		c.wipe(2)
		c.start(0, 1, 2)
		c.has(r.Reports)
	})
}

// If it joined their cluster, it could neither refill from them nor join the upgraded one.
func TestAnEmptyCoordinatorWaitsForOlderOnesToBeUpgraded(t *testing.T) {
	need.TimeOrCI(t)
	r := upgrade.Unpack(t, "a965b38")
	c := newCluster(t, r)
	var older []*http.Server
	for id := range 2 {
		listener, err := net.Listen("tcp", c.addrs[id])
		must(t, err)
		var gatherer link.Gatherer
		server := &http.Server{TLSConfig: c.configs[id].Keys.ServerTLS(), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			gatherer.Serve(w, r, func([]byte) ([]byte, error) {
				return fmt.Appendf(nil, `{"cluster":7,"term":2,"last":{"term":2,"index":9},"members":["0","1","2"],"id":%d,"size":3,"fit":true,"applied":9,"committed":9}`, id), nil
			})
		})}
		go server.ServeTLS(listener, "", "")
		older = append(older, server)
	}
	c.wipe(2)
	c.start(2)
	c.says(2, "a965b38 or before")
	must(t, errors.Join(older[0].Close(), older[1].Close()))
	c.start(0, 1)
	c.has(r.Reports)
}

// Disk 0 lacks the last reports.
func TestOneDiskDoesNotUpgradeAloneByAMistakeInItsPeers(t *testing.T) {
	c := newCluster(t, upgrade.Unpack(t, "a965b38"))
	for words, size := range map[string]int{"a cluster of 3": 1, "this is coordinator 0": 3} {
		c.configs[0].Store.Peers = slices.Repeat(c.addrs[:1], size)
		c.start(0)
		c.says(0, words)
		c.stop(0)
	}
}

func TestAnUpgradeWithMostDisksGoneWaitsForAnOperator(t *testing.T) {
	need.TimeOrCI(t)
	r := upgrade.Unpack(t, "a965b38")
	c := newCluster(t, r)
	c.wipe(0, 2)
	c.start(0, 1, 2)
	c.says(1, "accept-loss` on the folder of coordinator 1")
	c.says(0, "")
	c.stop(1)
	must(t, upgrade.Alone(t.Context(), c.configs[1].Store.Dir, 3))
	_, err := reports.AcceptLoss(c.configs[1].Store.Dir, 3)
	must(t, err)
	c.start(1)
	c.has(r.Reports)
}

func TestEachReleasesBackupsRestoreWhole(t *testing.T) {
	need.TimeOrCI(t)
	for _, name := range []string{"late.bak", "early.bak"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			upgrade.EachRelease(t, func(t *testing.T, r upgrade.Release) {
				c, held, want := newCluster(t, r), len(r.Reports), r.Reports
				if name == "early.bak" {
					if held, want = r.Early, want[:r.Early]; len(c.storage.Files()) > 0 {
						want = r.Reports[:r.Early+10] // those were sealed later
					}
				}
				c.wipe(0, 1, 2)
				backup, err := os.Open(r.Dir + "/" + name)
				must(t, err)
				n, err := reports.Restore(c.configs[2].Store.Dir, 3, backup)
				if must(t, errors.Join(err, backup.Close())); n != held {
					t.Errorf("it says that it restored %d reports of %d", n, held)
				}
				c.start(0, 1, 2)
				c.has(want)
			})
		})
	}
}
