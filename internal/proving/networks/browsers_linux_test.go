//go:build browsers

package networks

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/clients/web"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/browser"
	"github.com/harborline/harborline/internal/proving/need"
)

// The relay's certificate is not trusted, so whatever plays has come by UDP.
func TestBrowsersWithOnlyIPv6GetUDP(t *testing.T) {
	shared := t.TempDir()
	site, err := web.Build(t.Context())
	check(t, err)
	check(t, site.Write(browser.SiteIn(shared)))
	check(t, browser.WriteFilm(browser.FilmIn(shared)))
	for name, c := range map[string]struct {
		relay, browser            family
		nameServer, program, host string
	}{
		"by the relay's second address": {both, ipv6, dns6, browser.Chromium, "c0.test"},
		"by its name, through NAT64":    {ipv4, ipv6, dns64, browser.Chromium, "c0.test"},
		"as do those with only IPv4":    {both, ipv4, dns4, browser.Firefox, servers4},
	} {
		t.Run(name, func(t *testing.T) {
			need.That(t, browser.Find(c.program) == nil, c.program)
			n := newInternet(t, c.relay)
			if c.nameServer == dns64 {
				n.startNAT64()
			}
			ours, _ := n.home(t, c.browser)
			ours.nameServers = []string{c.nameServer}
			theirs, _ := n.home(t, ipv4)
			const loading = 10 * time.Second
			call := newCall()
			page := ours.command(localtest.Binary(t), "party", "--browser", c.program, "--browser-in", shared,
				"--url", "http://"+c.host+":7410", "--token", n.token(t, call, "tech"), "--duration", "6s",
				"--start-us", fmt.Sprint(time.Now().Add(loading).UnixMicro()), "--state", t.TempDir(), "--record", filepath.Join(t.TempDir(), "tech.jsonl"))
			said := new(strings.Builder)
			page.Stderr = said
			closed := ours.start(page)
			n.dial(theirs, call, "clinic", plan{}).play(time.Now())
			if <-closed; !page.ProcessState.Success() {
				t.Errorf("the page did not file its report:\n%s", said)
			}
		})
	}
}
