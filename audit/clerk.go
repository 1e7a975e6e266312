//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/backend"
)

// A clerk speaks to the coordinators as docs/openapi.yaml says, and takes their webhooks.
type clerk struct {
	rig      *Rig
	out      record
	http     *http.Client
	operator string
	ctx      context.Context
	cancel   func()
	working  sync.WaitGroup
	made     atomic.Int64 // reports, by every Work so far
	// File submits one more report, as Work does. It may be called only during that.
	File    func()
	listers int
}

func newClerk(r *Rig, webhooks string) *clerk {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(filepath.Join(r.Keys, "backend", "ca.pem"))))
	c := &clerk{rig: r, out: open(filepath.Join(r.Dir, "clerk.log")), operator: run(r.Binary, "token", "--operator", "--keys", r.Keys)}
	c.http = &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: "coordinator.harborline"}, ForceAttemptHTTP2: true, MaxConnsPerHost: 8,
		TLSHandshakeTimeout: 10 * time.Second, HTTP2: &http.HTTP2Config{SendPingTimeout: 10 * time.Second, PingTimeout: 10 * time.Second},
	}}
	c.cancel = func() {}
	secret := backend.WebhookSecret(strings.TrimSpace(string(must(os.ReadFile(filepath.Join(r.Keys, "backend", "webhook-secret.txt"))))))
	go http.ListenAndServe(webhooks, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		e, err := secret.Read(request)
		if err != nil {
			w.WriteHeader(http.StatusUnauthorized)
		}
		c.out.put("webhook", word(e.Type), word(e.ID), word(e.Data.Call), word(e.Data.Party), word(e.Data.Stay), word(e.Data.ReportID), digest(e.Data.Report), word(err))
		if err == nil && e.Data.Stay != "" && e.Data.ReportID == "" {
			c.out.put("history", e.Type, e.Data.Call, e.Data.Party, e.Data.Stay, e.Data.Returns, word(reasonOf(e.Data)), micros(e.Timestamp))
		}
	}))
	return c
}

// reasonOf puts a question mark after one that is only presumed.
func reasonOf(d backend.EventData) string {
	if d.Reason == "unknown" && d.Presumed != "" {
		return d.Presumed + "?"
	}
	return d.Reason
}

// ask returns status 0 if no whole answer came.
func (c *clerk) ask(node int, method, path, token string, body []byte, limit float64) (status int, answer []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(limit*1e9))
	defer cancel()
	request := must(http.NewRequestWithContext(ctx, method, "https://"+c.rig.Coordinators[node].Addr+":7400"+path, bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := c.http.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if answer, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, answer
}

// Status is the zero value for a coordinator that does not answer.
func (c *clerk) Status(node int) (s struct {
	Ready, Leader bool
	Relays        int
}) {
	_, b := c.ask(node, "GET", "/v1/status", c.operator, nil, 1)
	json.Unmarshal(b, &s)
	return s
}

// Remove puts a party out, or with no name ends the call. It asks one coordinator after another until one has stored it.
func (c *clerk) Remove(call, who string) {
	nodes := len(c.rig.Coordinators)
	path := fmt.Sprint(strings.TrimSuffix("/v1/live/"+call+"/"+who, "/"), "?as_of=", time.Now().Unix())
	for node, tries := rand.N(nodes), 0; tries < 100; node, tries = (node+1)%nodes, tries+1 {
		began := now()
		status, _ := c.ask(node, "DELETE", path, c.operator, nil, 2)
		if c.out.put("remove", call, word(who), node, began, status); status == 204 {
			return
		}
		sleep(0.2)
	}
}

// digest is the same for equal JSON values.
func digest(body []byte) uint32 {
	var v any
	if json.Unmarshal(body, &v) != nil {
		return 0
	}
	return crc32.ChecksumIEEE(must(json.Marshal(v)))
}

func hint(answer []byte) int {
	var e struct {
		Ms int `json:"retry_after_ms"`
	}
	json.Unmarshal(answer, &e)
	return e.Ms
}

type page struct {
	Reports []struct {
		ID     string
		Report json.RawMessage
	}
	Next string
	More bool
}

// Work writes so many reports a second, some with rival contents, reads each back from every coordinator
// at once and later, and follows the listing. A read waits for as long as a pause may last.
func (c *clerk) Work(rate int) {
	c.ctx, c.cancel = context.WithCancel(context.Background())
	nodes, listers := len(c.rig.Coordinators), c.listers
	c.listers += nodes + 1
	started := time.Now().UTC().Format(time.RFC3339)
	put := func(node int, call string, variant int) int {
		body := fmt.Appendf(nil, `{"call":%q,"party":"p","started":%q,"seconds":%d,"ledgers":[{"from":"p","to":"q","kind":"video","captured":%d,"played":7,"lost":1,"confirmed":false}]}`,
			call, started, 1+variant, crc32.ChecksumIEEE([]byte(call))%99999+8)
		began := now()
		status, answer := c.ask(node, "PUT", "/v1/reports/"+call+"/p", must(c.rig.signer.JoinToken(call, "p", time.Hour)), body, 4)
		c.out.put("put", call+"/p", node, began, status, digest(body), hint(answer))
		return status
	}
	get := func(node int, call string, whole bool) {
		began, path := now(), "/v1/reports/"+call+"/p"
		if whole {
			path = "/v1/calls/" + call
		}
		status, answer := c.ask(node, "GET", path, c.operator, nil, 15)
		var of struct{ Reports []json.RawMessage }
		if json.Unmarshal(answer, &of); whole && status == 200 && len(of.Reports) == 1 {
			answer = of.Reports[0]
		}
		c.out.put("get", call+"/p", node, began, status, digest(answer), hint(answer))
	}
	insist := func(node int, call string, variant int) {
		for tries := 0; tries < 200; tries, node = tries+1, (node+1)%nodes {
			if status := put(node, call, variant); status == 204 || status == 409 {
				return
			}
			sleep(0.2 + rand.Float64()*min(float64(tries)/4, 2))
		}
	}
	c.File = func() {
		n := int(c.made.Add(1) - 1)
		call, node := fmt.Sprint("made-", n), rand.N(nodes)
		if n%10 == 0 {
			c.working.Go(func() { insist((node+1)%nodes, call, n/10%2) })
		}
		c.working.Go(func() {
			if insist(node, call, 0); n%max(rate/10, 1) != 0 {
				return
			}
			for i := range nodes {
				c.working.Go(func() { get(i, call, rand.N(4) == 0) })
			}
			select {
			case <-time.After(rand.N(30 * time.Second)):
			case <-c.ctx.Done():
			}
			get(rand.N(nodes), call, false)
			put(rand.N(nodes), call, rand.N(2)*9)
		})
	}
	c.working.Go(func() {
		for ticks := time.Tick(time.Second / time.Duration(rate)); c.ctx.Err() == nil; c.File() {
			<-ticks
		}
	})
	for lister := range nodes + 1 { // one for each coordinator, and one that hops
		c.working.Go(func() {
			for cursor, turn := "", 0; c.ctx.Err() == nil; turn++ {
				node, began := lister, now()
				if lister == nodes {
					node = turn % nodes
				}
				var p page
				status, answer := c.ask(node, "GET", "/v1/reports?after="+cursor, c.operator, nil, 15)
				ids := []string{"-"}
				if status == 200 && json.Unmarshal(answer, &p) == nil {
					for _, e := range p.Reports {
						ids = append(ids, e.ID)
					}
					cursor = p.Next
				} else if status == 400 || status == 409 || status == 410 { // the store was restored, and the listing begins again
					cursor = ""
				}
				if c.out.put("page", listers+lister, node, began, status, bit(p.More), strings.Join(ids, ",")); !p.More {
					sleep(0.3)
				}
			}
		})
	}
	c.working.Go(func() {
		for turn := 0; c.ctx.Err() == nil; turn++ {
			began := now()
			if status, answer := c.ask(turn%nodes, "GET", "/v1/live", c.operator, nil, 5); status == 200 {
				c.out.put("live", turn%nodes, began, compact(json.RawMessage(answer)), time.Now().UnixMicro())
			}
			sleep(0.25)
		}
	})
}

// Probe asks each coordinator whether it is ready, five times a second, until the work stops.
func (c *clerk) Probe() {
	client := http.Client{Timeout: time.Second}
	for i, n := range c.rig.Coordinators {
		c.working.Go(func() {
			for ; c.ctx.Err() == nil; sleep(0.2) {
				began := now()
				if answer, err := client.Get("http://" + n.Addr + ":9400/readyz"); err == nil {
					answer.Body.Close()
					c.out.put("ready", i, began, answer.StatusCode)
				}
			}
		})
	}
}

func (c *clerk) stop() {
	c.cancel()
	c.working.Wait()
}

func (c *clerk) conclude() {
	var all sync.WaitGroup
	for node := range c.rig.Coordinators {
		all.Go(func() {
			limit := time.Now().Add(90 * time.Second)
			fetch := func(path string) (status int, answer []byte) {
				for ; time.Now().Before(limit) && status != 200 && status != 404; sleep(0.005) {
					status, answer = c.ask(node, "GET", path, c.operator, nil, 10)
				}
				return status, answer
			}
			for p := (page{More: true}); p.More; {
				status, answer := fetch("/v1/reports?full=true&after=" + p.Next)
				if p = (page{}); status != 200 {
					return
				}
				check(json.Unmarshal(answer, &p))
				for _, e := range p.Reports {
					body := "-"
					if !strings.HasPrefix(e.ID, "made-") {
						body = compact(e.Report)
					}
					if call, _, _ := strings.Cut(e.ID, "/"); strings.HasPrefix(call, rotaPrefix) {
						c.rig.calls.Store(call, true)
					}
					c.out.put("listed", node, e.ID, digest(e.Report), body)
				}
			}
			c.out.put("listing", node)
			for call := range c.rig.calls.Range {
				sleep(0.01)
				all.Go(func() {
					if status, answer := fetch(fmt.Sprint("/v1/calls/", call)); status == 200 {
						c.out.put("call", node, call, compact(json.RawMessage(answer)))
					}
				})
			}
		})
	}
	all.Wait()
}
