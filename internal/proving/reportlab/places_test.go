package reportlab

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A move is one operation on a call, with what came of it. It lasts until it is answered, through every retry.
type move struct {
	call, verb, party, stay string
	// A join has its slot, or is refused. A read has the stays that are in the call.
	slot    int
	refused meet.Refusal
	live    []string
}

// A room is the model of a call: who has each slot, and a line for each party that has been removed.
type room struct {
	parties, stays [4]string
	removed        string
}

func (r room) step(m move) (bool, room) {
	named, removed := slices.Index(r.parties[:], m.party), strings.Contains(r.removed, "\n"+m.party+"\n")
	switch {
	case m.verb == "read":
		return slices.Equal(m.live, slices.DeleteFunc(slices.Sorted(slices.Values(r.stays[:])), func(s string) bool { return s == "" })), r
	case m.verb == "remove" || m.verb == "leave":
		if named >= 0 && (m.verb == "remove" || r.stays[named] == m.stay) {
			r.parties[named], r.stays[named] = "", ""
		}
		if m.verb == "remove" {
			r.removed += "\n" + m.party + "\n"
		}
		return true, r
	case m.verb == "take": // a join that its party never heard of, since it was removed first
		if removed || named >= 0 || r.parties[m.slot] != "" {
			return false, r
		}
	case m.refused == meet.Removed:
		return removed, r
	case m.refused == meet.InUse:
		return named >= 0, r
	case m.refused == meet.Full:
		return !slices.Contains(r.parties[:], ""), r
	case m.refused != "" || removed || named >= 0 || r.parties[m.slot] != "":
		return false, r
	}
	r.parties[m.slot], r.stays[m.slot] = m.party, m.stay
	return true, r
}

// A party that is told of its removal may have had any slot before that, unknown to it.
var roomModel = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{room{}} },
	Step: func(state, input, _ any) (next []any) {
		r, m := state.(room), input.(move)
		slots := []int{m.slot}
		if m.verb == "take" {
			next, slots = append(next, r), []int{0, 1, 2, 3}
		}
		for _, m.slot = range slots {
			if ok, after := r.step(m); ok {
				next = append(next, after)
			}
		}
		return next
	},
}).ToModel()

// A crowd is parties and a backend, and the record of what they were told.
type crowd struct {
	*stage
	client  *client.Client
	backend *http.Client
	samples samples
	// ctx outlasts the faults, so that every move is answered.
	ctx   context.Context
	began time.Time
	// talk may be nil. tokenAge is that of the tokens that tryJoin makes.
	talk     *talk
	tokenAge time.Duration

	mu    sync.Mutex
	moves map[string][]porcupine.Operation
	// unheard are the calls in which a party reached no coordinator for so long that it may lose its place.
	unheard map[string]bool
}

func (s *stage) newCrowd() *crowd {
	c := &crowd{stage: s, client: s.client(), samples: newSamples(s.Target), ctx: s.t.Context(), began: time.Now()}
	c.moves, c.unheard = map[string][]porcupine.Operation{}, map[string]bool{}
	c.backend = &http.Client{Timeout: giveUpAfter, Transport: &http.Transport{TLSClientConfig: s.Keys.Pin.ClientTLS(auth.Coordinator), MaxIdleConnsPerHost: 64}}
	s.t.Cleanup(func() { c.client.Close(); c.backend.CloseIdleConnections() })
	return c
}

func (c *crowd) record(m move, since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.moves[m.call] = append(c.moves[m.call], porcupine.Operation{Input: m, Call: int64(since.Sub(c.began)), Return: int64(time.Since(c.began))})
}

// insist asks any coordinators until one says yes, or "not found".
func (c *crowd) insist(method, path string, into any) {
	for pause := time.Duration(0); wait.For(c.ctx, pause); pause = 50 * time.Millisecond {
		req, _ := http.NewRequestWithContext(c.ctx, method, "https://"+c.Addrs[rand.N(len(c.Addrs))]+path, nil)
		req.Header.Set("Authorization", "Bearer "+c.samples.operator())
		resp, err := c.backend.Do(req)
		if err != nil {
			continue
		}
		if resp.StatusCode == http.StatusOK {
			err = json.NewDecoder(resp.Body).Decode(into)
		}
		if resp.Body.Close(); err == nil && (resp.StatusCode/100 == 2 || resp.StatusCode == http.StatusNotFound) {
			return
		}
	}
}

func (c *crowd) read(call string) []string {
	var live backend.LiveCall
	m, since := move{call: call, verb: "read"}, time.Now()
	c.insist(http.MethodGet, "/v1/live/"+call, &live)
	for _, p := range live.Parties {
		m.live = append(m.live, p.Stay)
	}
	slices.Sort(m.live)
	c.record(m, since)
	return m.live
}

// greet says a Hello to each of some coordinators, again and again, until an answer is enough or ctx ends.
func (c *crowd) greet(ctx context.Context, addrs []string, token string, h meet.Hello, enough func(meet.Welcome, error) bool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	var greeting sync.WaitGroup
	for _, addr := range addrs {
		greeting.Go(func() {
			for pause := time.Duration(0); wait.For(ctx, pause); pause = 400 * time.Millisecond {
				try, cancel := context.WithTimeout(ctx, giveUpAfter)
				w, err := c.client.Hello(try, addr, token, h)
				cancel()
				mu.Lock()
				if ctx.Err() == nil && enough(w, err) {
					stop()
				}
				mu.Unlock()
			}
		})
	}
	greeting.Wait()
}

func newHello() meet.Hello {
	stay := rand.Uint64()
	return meet.Hello{Stay: stay, Device: fmt.Append(nil, stay), Key: make([]byte, 32), Note: meet.Note{Version: 1, Where: []byte("here")}}
}

// visit joins from a new device, stays for a while, and leaves.
func (c *crowd) visit(call, party string, stay time.Duration) {
	h, token := newHello(), mustToken(c.Keys.JoinToken(call, party, c.samples.epoch.Add(-time.Second), time.Hour))
	m, since := move{call: call, verb: "join", party: party, stay: report.StayName(h.Stay)}, time.Now()
	c.greet(c.ctx, c.Addrs, token, h, func(w meet.Welcome, _ error) bool {
		m.slot, m.refused, h.Place = int(w.Slot), w.Refused, w.Place
		return w.Refused != "" || w.Place != nil
	})
	if c.record(m, since); m.refused == meet.Removed {
		c.record(move{call: call, verb: "take", party: party, stay: m.stay}, since)
	}
	if m.refused != "" {
		return
	}
	talking, hangUp := context.WithTimeout(c.ctx, stay)
	defer hangUp()
	heard := since
	c.greet(talking, c.Addrs, token, h, func(w meet.Welcome, err error) bool {
		if time.Since(heard) > meet.FreeAfter-time.Second && heard != since {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.unheard[call] = true
		}
		if err == nil {
			heard = time.Now()
		}
		return false
	})
	// A hang-up waits for no majority, so it has ended when it is seen to have.
	h.Left, h.Note.Version, m.verb, since = true, 2, "leave", time.Now()
	leaving, left := context.WithCancel(c.ctx)
	var goodbye sync.WaitGroup
	goodbye.Go(func() { c.greet(leaving, c.Addrs, token, h, func(meet.Welcome, error) bool { return false }) })
	for slices.Contains(c.read(call), m.stay) && wait.For(c.ctx, 100*time.Millisecond) {
	}
	c.record(m, since)
	left()
	goodbye.Wait()
}

// meeting has eight devices with six names vie for a call, while its backend reads it and removes two of them.
func (c *crowd) meeting(call string) {
	var all sync.WaitGroup
	later := func(f func()) {
		all.Go(func() { time.Sleep(rand.N(3 * time.Second)); f() })
	}
	for n := range 8 {
		later(func() { c.visit(call, fmt.Sprint("party-", n%6), rand.N(4*time.Second)) })
		later(func() { c.read(call) })
	}
	for range 2 {
		later(func() {
			m, since := move{call: call, verb: "remove", party: fmt.Sprint("party-", rand.N(6))}, time.Now()
			c.insist(http.MethodDelete, fmt.Sprintf("/v1/live/%s/%s?as_of=%d", call, m.party, c.samples.epoch.Unix()), nil)
			c.record(m, since)
		})
	}
	all.Wait()
}

func (c *crowd) check() {
	seen := map[string]int{}
	for call, moves := range c.moves {
		if c.unheard[call] {
			seen["excused calls"]++
			continue
		}
		for _, op := range moves {
			m := op.Input.(move)
			seen[strings.TrimSpace(m.verb+" "+string(m.refused))]++
		}
		if result := porcupine.CheckOperationsTimeout(roomModel, moves, time.Minute); result != porcupine.Ok {
			c.t.Errorf("%s is %s:", call, result)
			for _, op := range moves {
				c.t.Logf("%.3f to %.3f s: %+v", time.Duration(op.Call).Seconds(), time.Duration(op.Return).Seconds(), op.Input)
			}
		}
	}
	c.t.Logf("%d calls: %v", len(c.moves), seen)
	if min(seen["join"], seen["join in_use"], seen["join full"], seen["join removed"], seen["leave"]) == 0 || seen["excused calls"] > len(c.moves)/4 {
		c.t.Error("too little happened to show anything")
	}
}

// rosterLeader returns the coordinator whose metrics say that it leads the roster, once all are ready.
func (c *crowd) rosterLeader() int {
	for {
		c.leader()
		for i := range c.Addrs {
			if c.gauge(i, "roster_leader") == "1" {
				return i
			}
		}
	}
}

func (c *crowd) gauge(node int, name string) string {
	req, _ := http.NewRequestWithContext(c.ctx, http.MethodGet, "https://"+c.Addrs[node]+"/metrics", nil)
	req.Header.Set("Authorization", "Bearer "+c.samples.operator())
	resp, err := c.backend.Do(req)
	if err != nil {
		return ""
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	_, value, _ := strings.Cut(string(text), "\nharborline_coordinator_"+name+" ")
	value, _, _ = strings.Cut(value, "\n")
	return value
}

// Each fault comes once, most often to the roster's leader. HARBORLINE_SOAK, a duration, goes round again until it has passed.
func TestJoinsLeavesAndRemovalsAreLinearizableThroughEveryFault(t *testing.T) {
	long(t)
	length, _ := time.ParseDuration(os.Getenv("HARBORLINE_SOAK"))
	keepsPromises(t, play(t, build(t, ""), 5, 50, func(s *stage) {
		c, random := s.newCrowd(), rand.New(rand.NewPCG(3, 5))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var meetings sync.WaitGroup
		meetings.Go(func() {
			pace(ctx, 2, nil, func(n int, _ time.Time) { meetings.Go(func() { c.meeting(fmt.Sprint("call-", n)) }) })
		})
		harms := slices.Concat(faults, twoFaults, []func(*stage, int){threeGoAndOneComesBack})
		for end, again := time.Now().Add(length), true; again; again = time.Now().Before(end) {
			for _, fault := range random.Perm(len(harms)) {
				victim := (c.rosterLeader() + random.IntN(2)*random.IntN(5)) % 5
				t.Logf("%.3f s: fault %d on node %d", time.Since(c.began).Seconds(), fault, victim)
				harms[fault](s, victim)
			}
		}
		s.leader()
		stop()
		meetings.Wait()
		c.check()
	}))
}

// threeGoAndOneComesBack makes the roster found a new history, on sound disks.
func threeGoAndOneComesBack(s *stage, v int) {
	for n := range 3 {
		s.Kill((v + n) % 5)
	}
	s.must(s.Start(v))
	time.Sleep(2 * outage)
	s.must(s.Start((v + 1) % 5))
	s.must(s.Start((v + 2) % 5))
}

func TestTheModelOfACallCatchesWrongAnswers(t *testing.T) {
	join := func(party, stay string, slot int) move {
		return move{verb: "join", party: party, stay: stay, slot: slot}
	}
	for name, moves := range map[string][]move{
		"":                          {join("a", "1", 0), {verb: "leave", party: "a", stay: "1"}, join("a", "2", 0), {verb: "read", live: []string{"2"}}},
		"one name twice":            {join("a", "1", 0), join("a", "2", 1)},
		"one slot twice":            {join("a", "1", 0), join("b", "2", 0)},
		"a removed token joins":     {{verb: "remove", party: "a"}, join("a", "1", 0)},
		"a join is forgotten":       {join("a", "1", 0), {verb: "read"}},
		"a removed party is listed": {join("a", "1", 0), {verb: "remove", party: "a"}, {verb: "read", live: []string{"1"}}},
		"full with room":            {join("a", "1", 0), {verb: "join", party: "b", refused: meet.Full}},
		"a free name is in use":     {{verb: "join", party: "b", refused: meet.InUse}},
	} {
		var history []porcupine.Operation
		for i, m := range moves {
			history = append(history, porcupine.Operation{Input: m, Call: int64(2 * i), Return: int64(2*i + 1)})
		}
		if porcupine.CheckOperations(roomModel, history) != (name == "") {
			t.Errorf("%q is judged wrongly", name)
		}
	}
}
