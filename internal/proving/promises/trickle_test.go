package promises_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// At 5 s a link with a deep buffer becomes too thin for any media. What was sent before that was known has drained by the
// end of the call, so only our own reports, signs of life and the relays' notices can be keeping the count in the queue.
func TestLedgersSettleOnALinkThatIsTooThinForOurOwnSignsOfLife(t *testing.T) {
	need.Time(t)
	for _, kbps := range []int{20, 40} {
		thin, free := fmt.Sprintf("{trace: testdata/falls-to-%d.csv, queue_bytes: 500000}", kbps), "{kbps: 1000, delay: 25ms}"
		for way, link := range map[string][2]string{"up": {thin, free}, "down": {free, thin}} {
			for seed := 1; seed <= 4; seed++ {
				t.Run(fmt.Sprint(kbps, way, seed), func(t *testing.T) {
					t.Parallel()
					verdict := simtest.Start(t, fmt.Sprintf(`
name: trickle
duration: 90s
seed: %d
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: clinic, region: eu, networks: [{name: g3, up: %s, down: %s}]}
  - {id: tech, region: eu, networks: [{name: dsl, up: {kbps: 1000, delay: 10ms}, down: {kbps: 3000, delay: 10ms}}]}
core: [{between: [clinic, tech], blocked: true}]
`, seed, link[0], link[1])).Verdict()
					for _, broken := range verdict.Broken {
						if broken.Name == "reconciled" || broken.Name == "accounted" {
							t.Fatal(broken.Name, ": ", broken.What)
						}
					}
				})
			}
		}
	}
}

// At 5 kbit/s these queues are 48 s and 160 s deep. Hangup has no deadline to speak of.
func TestLedgersSettleOrSayUnconfirmedHoweverDeepTheQueue(t *testing.T) {
	need.Time(t)
	for _, bytes := range []int{30_000, 100_000} {
		thin, free := fmt.Sprintf("{trace: testdata/falls-to-5.csv, queue_bytes: %d}", bytes), "{kbps: 1000, delay: 25ms}"
		for way, link := range map[string][2]string{"up": {thin, free}, "down": {free, thin}, "both": {thin, thin}} {
			t.Run(fmt.Sprint(bytes, way), func(t *testing.T) {
				t.Parallel()
				if bytes > 30_000 || way == "both" { // there and back takes longer than the minute that Hangup may
					confirmsNothingWrong(t, behind(t, link[0], link[1]))
				} else {
					settlesBehind(t, link[0], link[1])
				}
			})
		}
	}
}

// The video that left before anything was known makes this queue 80 s deep. It drains in time only if we send far less than the link carries.
func TestLedgersSettleOnceADeepQueueIsLeftToDrain(t *testing.T) {
	need.Time(t)
	thin, free := "{trace: testdata/falls-to-10.csv, queue_bytes: 100000}", "{kbps: 1000, delay: 25ms}"
	settlesBehind(t, thin, free)
	settlesBehind(t, free, thin)
}

func behind(t *testing.T, up, down string) *simtest.Call {
	return simtest.StartWith(t, simtest.Load(t, fmt.Sprintf(`
name: trickle
duration: 90s
seed: 1
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: clinic, region: eu, networks: [{name: g3, up: %s, down: %s}]}
  - {id: tech, region: eu, networks: [{name: dsl, up: {kbps: 1000, delay: 10ms}, down: {kbps: 3000, delay: 10ms}}]}
core: [{between: [clinic, tech], blocked: true}]
`, up, down)), sim.Options{Linger: 8 * time.Minute})
}

// confirmsNothingWrong is for a call whose goodbyes may not all arrive. Each end still writes its ledgers, and any that it confirms are true.
func confirmsNothingWrong(t *testing.T, call *simtest.Call) {
	for _, broken := range call.Verdict().Broken {
		unsaid, about := map[string]string{"accounted": "has 0 verdicts", "reconciled": "confirmed ledgers, expected 2"}[broken.Name]
		if about && !strings.Contains(broken.What, unsaid) {
			t.Fatal(broken.What)
		}
	}
	wrote := map[[3]string][]record.Ledger{}
	for _, party := range []string{"clinic", "tech"} {
		for _, l := range record.All[record.Ledger](call.Records()[party]) {
			stream := [3]string{l.From, l.To, l.Kind}
			wrote[stream] = append(wrote[stream], l)
		}
	}
	for _, both := range wrote {
		if len(both) != 2 {
			t.Errorf("the two ends wrote %+v", both)
		}
	}
	if len(wrote) != 4 {
		t.Errorf("the ledgers are %+v", wrote)
	}
}

func settlesBehind(t *testing.T, up, down string) {
	for _, broken := range behind(t, up, down).Verdict().Broken {
		if broken.Name == "reconciled" || broken.Name == "accounted" {
			t.Fatal(broken.Name, ": ", broken.What)
		}
	}
}

// At 5 kbit/s this queue is 48 s deep, which the run's hang-up does not outlast.
func TestLedgersSayUnconfirmedBehindAQueueThatIsDeeperThanAHangUpIsLong(t *testing.T) {
	need.Time(t)
	call := simtest.Start(t, `
name: trickle
duration: 90s
seed: 1
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: clinic, region: eu, networks: [{name: g3, up: {trace: testdata/falls-to-5.csv, queue_bytes: 30000}, down: {kbps: 1000, delay: 25ms}}]}
  - {id: tech, region: eu, networks: [{name: dsl, up: {kbps: 1000, delay: 10ms}, down: {kbps: 3000, delay: 10ms}}]}
core: [{between: [clinic, tech], blocked: true}]
`)
	confirmsNothingWrong(t, call)
	for _, l := range record.All[record.Ledger](call.Records()["tech"]) {
		if !l.Confirmed {
			return
		}
	}
	t.Error("the tech confirmed every ledger, so the test shows nothing")
}
