package throng

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/internal/auth"
)

func TestACallThatGetsInAfterTheOutcomesWereTakenGivesNoCauseForAWebhook(t *testing.T) {
	dir := t.TempDir()
	if err := auth.Generate(dir); err != nil {
		t.Fatal(err)
	}
	keys, _ := auth.Load(dir, auth.Coordinator)
	for name, end := range map[string]func(*call){
		"it hangs up":         (*call).end,
		"the backend ends it": func(k *call) { k.crowd.plan.Ended = 1; k.end() },
		"it files":            func(k *call) { k.parties[0].file() },
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			dial := func(context.Context, string, string) (net.Conn, error) {
				t.Errorf("%s, and tells a coordinator", name)
				return nil, errors.ErrUnsupported
			}
			config := Config{Coordinators: []string{"coordinator.invalid:1"}, Keys: keys}
			s := &Site{config: config, ctx: ctx, began: time.Now(), mirrors: make([]netip.AddrPort, 1), sockets: []*socket{{bySeat: map[uint32][]*Line{}}}}
			s.Backend = &Backend{coordinators: config.Coordinators, client: http.Client{Transport: &http.Transport{DialContext: dial}}}
			k := (&Crowd{site: s, relays: []*relay{{calls: map[uint32][]*call{}}}}).newCall(0)
			for _, p := range k.parties {
				p.line, p.dialled = s.Dial(k.name, p.name, p.welcome, p.notice), time.Now()
				p.line.dial, p.stay = dial, NewStay(time.Second, k.region, p.line.Stay(), p.slot)
				close(p.answered)
			}
			s.Conclude()
			end(k)
			time.Sleep(time.Minute)
		})
	}
}
