package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/ops/overview"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/sys/ports"
)

// A restart empties the table that calls are routed by, as ten minutes of silence do.
func TestADeadRelayIsATroubleUntilItIsForgotten(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	addrs, err := ports.Free(1)
	must(t, errors.Join(err, auth.Generate(dir)))
	keys, _ := auth.Load(dir, auth.Coordinator)
	operator, _ := keys.OperatorToken("test", time.Now(), time.Hour)
	running := func(do func(*client.Client)) {
		ctx, stop := context.WithCancel(t.Context())
		stopped := make(chan error, 1)
		go func() {
			stopped <- Run(ctx, Config{Listen: addrs[0], Keys: keys, Log: slog.New(slog.DiscardHandler), Store: reports.Config{
				Peers: addrs, Dir: dir + "/data", Bootstrap: true, Retention: reports.DefaultRetention,
			}})
		}()
		defer func() { stop(); must(t, <-stopped) }()
		c := client.New(keys.Pin, nil)
		defer c.End()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			if _, err := c.Status(ctx, addrs[0]); err == nil {
				break
			} else if time.Now().After(deadline) {
				t.Fatal(err)
			}
		}
		do(c)
	}
	publish := func(id string, seq uint32, draining bool) {
		grant := auth.Grant{ID: id, Region: "eu", Addr: netip.MustParseAddrPort("127.0.0.1:9"), Capacity: 10}
		relay, _ := keys.Enrol(grant, time.Now())
		entry := table.Entry{ID: id, Region: grant.Region, Addr: grant.Addr, Seq: seq, Load: table.Load{Capacity: 10, Health: 1, Draining: draining}}
		c := client.ForNode(relay, nil)
		defer c.End()
		_, err := c.Publish(t.Context(), addrs[0], client.Publication{Entry: entry})
		must(t, err)
	}
	silent := func(c *client.Client, id string) bool {
		return slices.Contains(overview.Gather(t.Context(), c, addrs, operator).Troubles, `relay "`+id+`" is silent`)
	}

	running(func(*client.Client) {
		publish("dead", 1, false)
		publish("drained", 1, false)
		publish("drained", 2, true)
	})
	running(func(c *client.Client) {
		if !silent(c, "dead") || silent(c, "drained") {
			t.Errorf("the dead relay is a trouble: %v; the drained one: %v", silent(c, "dead"), silent(c, "drained"))
		}
		caller, _ := keys.JoinToken("c1", "tech", time.Now(), time.Hour)
		if err := overview.Forget(t.Context(), c, addrs, caller, []string{"dead"}); !client.Final(err) {
			t.Errorf("a party's token got %v", err)
		}
		must(t, overview.Forget(t.Context(), c, addrs, operator, []string{"dead"}))
	})
	running(func(c *client.Client) {
		if silent(c, "dead") {
			t.Error("a forgotten relay is still a trouble")
		}
	})
}
