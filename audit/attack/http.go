//go:build linux

package attack

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

func (a *attacker) misuseAPI() (err error) {
	const path = "/v1/reports/victim/a"
	own, other := a.Token("victim", "a", time.Hour), a.Token("mine", "a", time.Hour)
	parts, others := strings.Split(own, "."), strings.Split(other, ".")
	report := func(call string, started time.Time, more string) string {
		return fmt.Sprintf(`{"call":%q,"party":"a","started":%q%s}`, call, started.Format(time.RFC3339), more)
	}
	good := report("victim", time.Now(), "")
	expect := func(want int, method, path, token, body string) {
		for node := range a.Coordinators {
			a.sent++
			got, answer := a.Ask(node, method, path, token, []byte(body))
			err = errors.Join(err, unless(got == want, "%s %s gave %d %s, want %d", method, path, got, answer, want))
		}
	}
	unsigned := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none","kid":"1","typ":"JWT"}`))
	for _, forged := range []string{
		"", "garbage", own[:len(own)-4], parts[0] + "." + parts[1] + ".", unsigned + "." + parts[1] + ".",
		parts[0] + "." + parts[1] + "." + others[2], a.Operator[:strings.LastIndex(a.Operator, ".")+1] + others[2],
	} {
		expect(401, "POST", "/v1/hello", forged, "{}")
		expect(401, "PUT", path, forged, good)
		expect(401, "GET", "/v1/reports", forged, "")
	}
	expect(401, "POST", "/v1/hello", a.Token("victim", "a", -time.Minute), "{}")
	expect(403, "POST", "/v1/hello", a.Operator, "{}")
	for _, token := range []string{other, a.Token("victim", "b", time.Hour), a.Operator} {
		expect(403, "PUT", path, token, good)
		expect(403, "POST", "/v1/relays", token, `{"id":"evil","addr":"127.0.0.1:1","capacity":9999,"health":1}`)
	}
	for _, read := range []string{path, "/v1/reports", "/v1/calls/victim", "/v1/backup", "/metrics"} {
		expect(403, "GET", read, own, "")
	}
	expect(400, "PUT", "/v1/reports/mine/a", other, good)
	expect(400, "PUT", path, own, good[:20])
	expect(400, "PUT", path, own, report("victim", time.Now(), `,"ledgers":[{"from":"b","to":"c"}]`))
	expect(413, "PUT", path, own, good+strings.Repeat(" ", 1<<16))
	expect(422, "PUT", path, own, report("victim", time.Now().AddDate(0, 0, -31), ""))
	expect(404, "GET", path, a.Operator, "")
	expect(204, "PUT", path, a.Token("victim", "a", -time.Minute), good)
	expect(409, "PUT", path, own, report("victim", time.Now(), `,"seconds":1`))
	return err
}

// floodCoordinators holds connections that say nothing, on every node, while it sends forged tokens.
// The honest calls and reports show whether it did harm.
func (a *attacker) floodCoordinators() error {
	const idle, clients, each = 300, 32, 500
	for _, n := range slices.Concat(a.Coordinators, a.Relays) {
		for range idle {
			if c, err := net.DialTimeout("tcp", n.Addr, patience); err == nil {
				defer c.Close()
				a.sent++
			}
		}
	}
	forged := a.Token("flood", "a", time.Hour) + "AAAA"
	var flooding sync.WaitGroup
	for i := range clients {
		flooding.Go(func() {
			for range each {
				a.Ask(i%len(a.Coordinators), "POST", "/v1/hello", forged, []byte("{}"))
			}
		})
	}
	flooding.Wait()
	a.sent += clients * each
	status, _ := a.Ask(0, "POST", "/v1/hello", a.Token("flood", "a", time.Hour), []byte(`{"protocol":2}`))
	return unless(status == 200, "a hello after the flood gave %d", status)
}
