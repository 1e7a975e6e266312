package upgrade_test

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/upgrade"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// Removals are kept for a month, so the coordinators' date is put back to when the disks were made. Disk 0 lacks the removals.
func TestTheRemovalsOfTheReleaseBeforeTheRosterStayInForce(t *testing.T) {
	need.TimeOrCI(t)
	c := newCluster(t, upgrade.Unpack(t, "833328a"))
	made := c.Reports[len(c.Reports)-1].Stored
	for id := range c.configs {
		c.configs[id].Store.Skew = time.Until(made.Add(time.Minute))
	}
	c.start(0, 1, 2)
	for _, removal := range append(c.Removals, upgrade.Removal{Call: "closed", Party: "spared"}) {
		token, err := c.configs[0].Keys.JoinToken(removal.Call, cmp.Or(removal.Party, "any"), made.Add(-time.Minute), time.Hour)
		must(t, err)
		for _, addr := range c.addrs {
			c.eventually(func(ctx context.Context) error {
				w, err := c.client.Hello(ctx, addr, token, meet.Hello{Stay: 1})
				if w.Place == nil && w.Refused == "" {
					return fmt.Errorf("%+v has no verdict: %v", removal, err)
				} else if (w.Place != nil) != (removal.Party == "spared") {
					t.Errorf("%+v got %+v", removal, w)
				}
				return nil
			})
		}
	}
}

// The two hung up with no coordinator in reach.
func TestStaysOfTheReleaseBeforeTheRosterLeaveAsTheyFile(t *testing.T) {
	need.TimeOrCI(t)
	c := newCluster(t, upgrade.Unpack(t, "833328a"))
	var told sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		e, _ := backend.WebhookSecret(c.configs[0].Keys.WebhookSecret).Read(r)
		told.Store(e.Type+e.Data.Stay, true)
	}))
	t.Cleanup(receiver.Close)
	for id := range c.configs {
		c.configs[id].Webhook = receiver.URL
	}
	c.start(0, 1, 2)
	c.files()
	for _, stay := range []string{"d8cd2561b7c2e4d8", "34a0c85b975d5ae3"} {
		c.eventually(func(context.Context) error {
			if _, ok := told.Load(backend.PartyLeft + stay); !ok {
				return fmt.Errorf("stay %s has no leave", stay)
			}
			return nil
		})
	}
	if _, ok := told.Load(backend.EventsLost); ok {
		t.Error("the upgrade is taken for a loss")
	}
}
