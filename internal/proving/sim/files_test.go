package sim

import (
	"encoding/binary"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
)

var messageCalls = flag.Uint64("message-calls", 4, "on how many calls of the population messages are timed beside a file")

// messageDelays returns how long each message took, of those that the first party sends to the second twice a second.
func messageDelays(t *testing.T, s *scenario.Scenario, files ...scenario.File) map[uint64]time.Duration {
	s.Parties[0].Files = files
	w, err := New(s, Options{Unrecorded: true})
	if err != nil {
		t.Fatal(err)
	}
	delays, from := map[uint64]time.Duration{}, w.parties[0]
	w.parties[1].configure = func(c *endpoint.Config) {
		pass := c.Events
		c.Events = func(now time.Duration, e event.Event) {
			if m, ok := e.(event.Message); ok {
				sent := binary.BigEndian.Uint64(m.Data)
				delays[sent] = w.Now() - time.Duration(sent)
			}
			pass(now, e)
		}
	}
	for at := 4 * time.Second; at < s.Duration; at += 503 * time.Millisecond {
		w.Run(at)
		from.endpoint.Send(from.now(), binary.BigEndian.AppendUint64(nil, uint64(at)))
		from.poll()
	}
	return delays
}

// addedDelays returns how much later each message came beside a file.
func addedDelays(t *testing.T, s *scenario.Scenario, hurry bool) (added []time.Duration) {
	alone := messageDelays(t, s)
	for sent, delay := range messageDelays(t, s, scenario.File{At: 2 * time.Second, To: s.Parties[1].ID, Bytes: 1e8, Hurry: hurry}) {
		if without, ok := alone[sent]; ok {
			added = append(added, delay-without)
		}
	}
	return added
}

func TestAFileThatFillsALinkDelaysNoMessage(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/files/idle.yaml")
	if err != nil {
		t.Fatal(err)
	}
	added := addedDelays(t, s, true)
	if t.Logf("of %d messages, one came %v later", len(added), slices.Max(added)); len(added) < 50 || slices.Max(added) > 50*time.Millisecond {
		t.Error("want 50 messages, and at most 50 ms")
	}
}

// A message's luck on a radio differs between any two runs, so these are judged together.
func TestAFileDelaysMessagesLittleOnFieldLinks(t *testing.T) {
	need.Time(t)
	t.Parallel()
	var added []time.Duration
	for seed := range *messageCalls {
		added = append(added, addedDelays(t, invent.Population{}.Call(30001+seed), seed%2 == 0)...)
	}
	slices.Sort(added)
	at := func(percent int) time.Duration { return added[len(added)*percent/100] }
	if t.Logf("of %d messages: p5 %v, median %v, p75 %v, p95 %v", len(added), at(5), at(50), at(75), at(95)); at(75) > 50*time.Millisecond {
		t.Error("want three in four at most 50 ms later")
	}
}
