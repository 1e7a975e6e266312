package telephone

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/harborline/harborline/internal/ops/local/localtest"
)

// BenchmarkCalls runs `harborline sip` as a process of its own, with one doctor in each telephone's call. Give it -benchtime 10x, for as many seconds.
// A delay is from the microphone's tick to the ear's, through the cluster on loopback. It counts half a tick for the wait at the microphone.
func BenchmarkCalls(b *testing.B) {
	inBursts.Store(true)
	defer inBursts.Store(false)
	for _, c := range []struct {
		codec string
		calls int
	}{{"PCMU", 20}, {"PCMU", 100}, {"opus", 100}} {
		b.Run(fmt.Sprint(c.codec, "/", c.calls), func(b *testing.B) { benchmarkCalls(b, c.codec, c.calls) })
	}
}

func benchmarkCalls(b *testing.B, codec string, calls int) {
	s := site{Cluster: localtest.Start(b, "r1", "r2"), t: b}
	var phones []*phone
	for range calls {
		phones = append(phones, newPhone(b, false))
	}
	trunk := newTrunk(b, configFor(b, "sip:x"), func(a *agent, req *sip.Request, tx sip.ServerTransaction) {
		n, _ := strconv.Atoi(req.Recipient.User)
		if codec != "opus" {
			req.SetBody([]byte(strings.Replace(string(req.Body()), "RTP/AVP 111", "RTP/AVP", 1)))
		}
		a.accept(b.Context(), req, tx, phones[n].Line, phones[n].end)
	})
	api, media := spare(b, 1), spare(b, 2*calls).Port()
	gateway := exec.CommandContext(b.Context(), localtest.Binary(b), "sip", "--url", s.URL(), "--outbox", b.TempDir(), "--trunk", "sip:"+trunk.addr.String(),
		"--listen", "127.0.0.1:0", "--api", api.String(), "--calls", strconv.Itoa(calls), "--media-ports", fmt.Sprint(media, "-", int(media)+2*calls-1))
	gateway.Env = append(os.Environ(), "HARBORLINE_SIP_KEY="+backendKey, "HARBORLINE_SIP_PASSWORD="+password)
	gateway.Cancel = func() error { return gateway.Process.Signal(os.Interrupt) }
	must(b, gateway.Start())
	b.Cleanup(func() { gateway.Wait() })
	var doctors []*party
	for n := range calls {
		call := fmt.Sprint("c", n)
		doctors = append(doctors, s.join(s.Token(call, "doctor"), doctorHz))
		await(b, "the gateway dials", func() bool {
			r, _ := http.NewRequest("PUT", fmt.Sprintf("http://%v/v1/legs/%s", api, call), strings.NewReader(fmt.Sprintf(`{"token": %q, "to": "%d"}`, s.phoneToken(call), n)))
			r.Header.Set("Authorization", "Bearer "+backendKey)
			res, err := http.DefaultClient.Do(r)
			return err == nil && res.Body.Close() == nil && res.StatusCode == http.StatusOK
		})
	}
	time.Sleep(5 * time.Second)
	delays := func() (toCall, toPhone []time.Duration) {
		for n := range calls {
			toCall, toPhone = append(toCall, doctors[n].takeOnsets()...), append(toPhone, phones[n].takeOnsets()...)
		}
		return toCall, toPhone
	}
	delays()
	used := cpuOf(b, gateway.Process.Pid)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(float64(calls)*float64(b.Elapsed())/float64(cpuOf(b, gateway.Process.Pid)-used), "calls/core")
	toCall, toPhone := delays()
	reportDelays(b, "to-call", toCall, calls)
	reportDelays(b, "to-phone", toPhone, calls)
}

func (e *ear) takeOnsets() (onsets []time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	onsets, e.onsets = e.onsets, nil
	return onsets
}

func cpuOf(b *testing.B, pid int) time.Duration {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	must(b, err)
	fields := strings.Fields(string(stat))
	user, _ := strconv.Atoi(fields[13])
	system, _ := strconv.Atoi(fields[14])
	return time.Duration(user+system) * 10 * time.Millisecond
}

// BenchmarkNoGateway has the SDK at both ends. What BenchmarkCalls takes beyond it is the gateway's, and the test telephone's own buffer's.
func BenchmarkNoGateway(b *testing.B) {
	inBursts.Store(true)
	defer inBursts.Store(false)
	s := site{Cluster: localtest.Start(b, "r1", "r2"), t: b}
	var doctors []*party
	for n := range 20 {
		doctors = append(doctors, s.join(s.Token(fmt.Sprint("c", n), "doctor"), doctorHz))
		s.join(s.Token(fmt.Sprint("c", n), "patient"), phoneHz)
	}
	time.Sleep(5 * time.Second)
	delays := func() (all []time.Duration) {
		for _, d := range doctors {
			all = append(all, d.takeOnsets()...)
		}
		return all
	}
	for delays(); b.Loop(); {
		time.Sleep(time.Second)
	}
	reportDelays(b, "to-call", delays(), len(doctors))
}

func reportDelays(b *testing.B, name string, all []time.Duration, calls int) {
	if slices.Sort(all); len(all) < calls*(b.N-1)*9/10 {
		b.Fatalf("%s: only %d bursts were heard", name, len(all))
	}
	b.ReportMetric(all[len(all)/2].Seconds()*1000, "ms-"+name)
	b.ReportMetric(all[len(all)*99/100].Seconds()*1000, "p99-"+name)
}
