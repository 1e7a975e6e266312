//go:build unix

package sdk_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// These tests do what an operator does. They are here to share the SDK's binary.

// run returns what a program printed, and then how it ended.
func run(t *testing.T, env []string, program string, args ...string) string {
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Env = append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	return fmt.Sprintf("%s\nerror: %v", out, err)
}

// fetch returns the status line and the body, or the error.
func fetch(url, token string) string {
	request, _ := http.NewRequest(http.MethodGet, url, nil)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.Status + "\n" + string(body)
}

// eventually repeats look until its output has what is wanted, and returns that output.
func eventually(t *testing.T, want string, look func() string) (out string) {
	t.Helper()
	for ctx := limited(t); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if out = look(); strings.Contains(out, want) {
			break
		}
	}
	wantAll(t, out, want)
	return out
}

func TestStatusAndDoctorTellAWorkingClusterFromABrokenOne(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster := localtest.Start(t, "a", "b")
	harborline := func(args ...string) string {
		return run(t, []string{"HARBORLINE_URL=" + cluster.URL(), "HARBORLINE_KEYS=" + cluster.KeysDir()}, localtest.Binary(t), args...)
	}
	wantAll(t, harborline("status"), "leader", cluster.Relay("b").Addr, "0/100")
	wantAll(t, harborline("status", "--token", cluster.Token("c1", "tech")), "operator's token", "exit status 2")
	wantAll(t, harborline("doctor", "--token", "nonsense"), "malformed token", "exit status 2")
	wantAll(t, harborline("doctor", "--token", localtest.ForeignToken(t)), "not the cluster that made the token", "exit status 1")

	cluster.Relay("a").Kill()
	cluster.Coordinators[2].Kill()
	out := harborline("doctor")
	wantAll(t, out, "Only 2 of 3 coordinators", "has no NAT", "Calls can be made", "error: <nil>")
	for _, line := range []string{`"a".*UDP +no answer`, `"a".*TLS +no answer`, `"b".*UDP .* ms`, `"b".*TLS .* ms`} {
		if !regexp.MustCompile(line).MatchString(out) {
			t.Errorf("no line matches %s in:\n%s", line, out)
		}
	}
	out = eventually(t, `relay "a" is silent`, func() string { return harborline("status") })
	wantAll(t, out, cluster.Coordinators[2].Addr+" is unreachable", "exit status 1")
}

func TestABadSettingExitsWith2AndNamesItsLine(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	path := filepath.Join(t.TempDir(), "h.yaml")
	for _, bad := range []string{"capacity: lots", "capacity: -1", "capcity: 1", "keys: /none"} {
		if err := os.WriteFile(path, []byte("relay:\n  id: a\n  "+bad), 0o600); err != nil {
			t.Fatal(err)
		}
		wantAll(t, run(t, nil, localtest.Binary(t), "relay", "--config", path), path+":3", "exit status 2")
	}
}

// The nodes start from deploy/harborline.yaml, with only the places changed.
func TestTheDashboardAndAlertsNameOnlyMetricsThatNodesExport(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster, exported := localtest.Start(t), ""
	start := func(role string, args ...string) (admin string) {
		admin = localtest.SpareAddr(t)
		args = append([]string{role, "--config", "deploy/harborline.yaml", "--keys", cluster.KeysDir(), "--metrics", admin, "--web-cert=", "--web-key="}, args...)
		if _, err := cluster.Run(role, args...); err != nil {
			t.Fatal(err)
		}
		return "http://" + admin
	}
	for _, node := range []string{
		start("relay", "--id", "a", "--listen", "127.0.0.1:0", "--web-port", "0", "--url", cluster.URL()),
		start("coordinator", "--web", localtest.SpareAddr(t), "--peers", "127.0.0.1:1", "--listen", localtest.SpareAddr(t), "--bootstrap", "--data", t.TempDir(), "--distances", "deploy/distances.yaml"),
	} {
		eventually(t, "200 OK", func() string { return fetch(node+"/readyz", "") })
		wantAll(t, fetch(node+"/healthz", ""), "200 OK")
		exported += fetch(node+"/metrics", "")
	}
	for _, file := range []string{"deploy/alerts.yml", "deploy/grafana.json"} {
		text, err := os.ReadFile(file)
		names := regexp.MustCompile(`harborline_\w+`).FindAllString(string(text), -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric: %v", file, err)
		}
		for _, name := range names {
			if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(exported) {
				t.Errorf("%s names %s, which no node exports", file, name)
			}
		}
	}
}

func TestTheFleetPageNeedsAnOperatorsTokenAndShowsNamesAsText(t *testing.T) {
	t.Parallel()
	const hostile = "<img src=x onerror=alert(1)>"
	cluster := localtest.Start(t, hostile)
	operator, _ := cluster.Keys.OperatorToken("test", time.Now(), time.Hour)
	base := "https://" + cluster.Coordinators[0].Addr
	wantAll(t, fetch(base+"/v1/fleet", ""), "401")
	wantAll(t, fetch(base+"/v1/fleet", cluster.Token("c1", "tech")), "403")
	wantAll(t, fetch(base+"/v1/fleet", operator), "200 OK", "onerror")
	need.Time(t)
	for token, want := range map[string]string{operator: "&lt;img src=x", "forged": "malformed token"} {
		page := run(t, nil, need.Program(t, "chromium"), "--headless", "--no-sandbox", "--disable-background-networking", "--ignore-certificate-errors",
			"--user-data-dir="+t.TempDir(), "--virtual-time-budget=1000", "--dump-dom", base+"/fleet#"+token)
		wantAll(t, page, want)
		if strings.Contains(page, "<img") || token != operator && strings.Contains(page, "onerror") {
			t.Errorf("the page shows what it must not:\n%s", page)
		}
	}
}

func TestTheExamplesMakeACall(t *testing.T) {
	t.Parallel()
	need.Time(t)
	cluster, dir := localtest.Start(t, "a"), t.TempDir()
	wantAll(t, run(t, nil, "go", "build", "-buildvcs=false", "-o", dir, "./examples/..."), "error: <nil>")
	for example, want := range map[string]string{"call": " bytes by ", "mjpeg": "decoded (320,180) from"} {
		results := make(chan string, 2)
		for _, party := range []string{"tech", "clinic"} {
			token := cluster.Token(example, party)
			go func() {
				results <- run(t, []string{"HOME=" + dir, "XDG_CONFIG_HOME=" + dir}, filepath.Join(dir, example), cluster.URL(), token)
			}()
		}
		defer func() {
			wantAll(t, <-results, want, "is stored", "error: <nil>")
			wantAll(t, <-results, want, "is stored", "error: <nil>")
		}()
	}
}
