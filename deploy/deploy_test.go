// Package deploy_test holds the files in this folder to the programs that will read them.
package deploy_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestMain(m *testing.M) { localtest.Main(m) }

const installed = "/usr/local/bin/harborlined"

// A host is a folder with harborlined in it.
type host struct {
	*testing.T
	dir, binary string
}

func newHost(t *testing.T) host {
	need.Time(t)
	t.Parallel()
	return host{t, t.TempDir(), localtest.Build(t, "harborlined", "")}
}

func (h host) run(program string, args ...string) string {
	h.Helper()
	out, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		h.Fatalf("%s: %v\n%s", program, err, out)
	}
	return strings.TrimSpace(string(out))
}

// start returns what kills the program.
func (h host) start(program string, args ...string) (kill func()) {
	var log strings.Builder
	cmd := exec.Command(program, args...)
	cmd.Stderr = &log
	if err := cmd.Start(); err != nil {
		h.Fatal(err)
	}
	kill = sync.OnceFunc(func() { cmd.Process.Kill(); cmd.Wait() })
	h.Cleanup(func() {
		if kill(); h.Failed() {
			h.Logf("%s %s wrote:\n%s", program, args[0], &log)
		}
	})
	return kill
}

func (h host) read(name string) string {
	text, err := os.ReadFile(name)
	if err != nil {
		h.Fatal(err)
	}
	return string(text)
}

func (h host) write(name, text string) (path string) {
	path = filepath.Join(h.dir, name)
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		h.Fatal(err)
	}
	return path
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	h := newHost(t)
	for _, unit := range []string{"harborline-coordinator.service", "harborline-relay.service"} {
		// It only warns of a setting that it does not know.
		if said := h.run(need.Program(t, "systemd-analyze"), "verify", h.write(unit, strings.Replace(h.read(unit), installed, h.binary, 1))); said != "" {
			t.Error(said)
		}
	}
}

func TestEveryAlertFiresWhenItShouldAndNotBefore(t *testing.T) {
	need.Time(t)
	h := host{T: t, dir: t.TempDir()}
	h.run(need.Program(t, "promtool"), "check", "config", "prometheus.yml")
	// Without the summaries, or the test would have to repeat each word for word.
	h.write("alerts.yml", regexp.MustCompile(`annotations: .*`).ReplaceAllString(h.read("alerts.yml"), ""))
	h.run("promtool", "test", "rules", h.write("alerts_test.yml", h.read("alerts_test.yml")))
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(h.read("alerts.yml"), -1) {
		if !strings.Contains(h.read("alerts_test.yml"), alert[1]+",") {
			t.Errorf("alerts_test.yml never has %s fire", alert[1])
		}
	}
}

// startRole runs a unit's own command, with only the places changed.
func (h host) startRole(role string, args ...string) (metrics string, kill func()) {
	line := regexp.MustCompile(`ExecStart=` + installed + ` (.*)`).FindStringSubmatch(h.read("harborline-" + role + ".service"))
	metrics = localtest.SpareAddr(h)
	own := append(strings.Fields(strings.ReplaceAll(line[1], "/etc/harborline/", "")), "--keys", filepath.Join(h.dir, "keys"), "--metrics", metrics, "--web-cert=", "--web-key=")
	return metrics, h.start(h.binary, append(own, args...)...)
}

// startPrometheus scrapes one node of each job, and often.
func (h host) startPrometheus(coordinator, relay string) (addr string) {
	config := regexp.MustCompile(`\[c0\..*\]`).ReplaceAllString(h.read("prometheus.yml"), "["+coordinator+"]")
	config = regexp.MustCompile(`\[eu-1\..*\]`).ReplaceAllString(config, "["+relay+"]")
	config = regexp.MustCompile(`\[.*example\.com.*\]`).ReplaceAllString(config, "[]")
	h.write("alerts.yml", h.read("alerts.yml"))
	addr = localtest.SpareAddr(h)
	h.start(need.Program(h, "prometheus"), "--config.file", h.write("prometheus.yml", strings.ReplaceAll(config, "15s", "1s")),
		"--storage.tsdb.path", filepath.Join(h.dir, "series"), "--web.listen-address", addr)
	return addr
}

// awaitAnswer waits until a query has a result that is a number.
func (h host) awaitAnswer(ctx context.Context, prometheus, query string) {
	h.Helper()
	for ; ; time.Sleep(100 * time.Millisecond) {
		var answer struct {
			Error string
			Data  struct{ Result []struct{ Value [2]any } }
		}
		if response, err := http.Get("http://" + prometheus + "/api/v1/query?query=" + url.QueryEscape(query)); err == nil {
			json.NewDecoder(response.Body).Decode(&answer)
			response.Body.Close()
		}
		if found := answer.Data.Result; len(found) > 0 && found[0].Value[1] != "NaN" {
			return
		} else if answer.Error != "" || ctx.Err() != nil {
			h.Errorf("%s gave %+v", query, answer)
			return
		}
	}
}

// keepCalling gives every metric something to count: a relayed call, its report, and a token that is refused.
func (h host) keepCalling(ctx context.Context, coordinator string) {
	for n := 0; ctx.Err() == nil; n++ {
		out, _ := exec.Command(h.binary, "token", "--keys", filepath.Join(h.dir, "keys"), fmt.Sprint("c", n), "tech", "clinic").Output()
		tokens := strings.Fields(string(out))
		if len(tokens) != 2 {
			h.Errorf("the tokens are %q", out)
			return
		}
		forged := tokens[0][:strings.LastIndex(tokens[0], ".")] + tokens[1][strings.LastIndex(tokens[1], "."):]
		var parties sync.WaitGroup
		for _, token := range append(tokens, forged) {
			parties.Go(func() {
				if call, err := harborline.Join(ctx, coordinator, token, harborline.Options{Region: "eu", Outbox: h.TempDir()}); err == nil {
					for range 50 {
						call.WriteAudio(time.Now(), make([]byte, 80))
						time.Sleep(20 * time.Millisecond)
					}
					call.Hangup(ctx)
				}
			})
		}
		parties.Wait()
	}
}

func TestPrometheusAnswersTheDashboardAndRaisesAlertsFromRealNodes(t *testing.T) {
	h := newHost(t)
	h.run(h.binary, "keys", "new", "--keys", filepath.Join(h.dir, "keys"))
	api := localtest.SpareAddr(h)
	coordinator, killCoordinator := h.startRole("coordinator", "--web", localtest.SpareAddr(t), "--peers", api, "--listen", api, "--bootstrap", "--data", t.TempDir(), "--distances", "distances.yaml")
	relay, killRelay := h.startRole("relay", "--id", "eu-1", "--region", "eu", "--listen", "127.0.0.1:0", "--web-port", "0", "--url", api)
	prometheus := h.startPrometheus(coordinator, relay)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var calling sync.WaitGroup
	defer calling.Wait()
	defer cancel()
	calling.Go(func() { h.keepCalling(ctx, api) })

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal([]byte(h.read("grafana.json")), &dashboard); err != nil || len(dashboard.Panels) == 0 {
		t.Fatal("the dashboard has no panels:", err)
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			h.awaitAnswer(ctx, prometheus, strings.NewReplacer("$region", "eu", "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
	// A rule that selects nothing is silent for ever, and alerts_test.yml cannot know.
	for _, selector := range regexp.MustCompile(`\b(harborline_\w+|up\{[^}]*\})(\{[^}]*\})?`).FindAllString(h.read("alerts.yml"), -1) {
		h.awaitAnswer(ctx, prometheus, selector)
	}
	h.run(h.binary, "drain", "--wait", "0", relay)
	h.awaitAnswer(ctx, prometheus, `ALERTS{alertname="RelayLeftDraining"}`)
	killRelay()
	killCoordinator()
	for _, alert := range []string{"NoCoordinator", "CoordinatorDown", "RelayDown", "RegionDown"} {
		h.awaitAnswer(ctx, prometheus, `ALERTS{alertname="`+alert+`"}`)
	}
}
