package security

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/driver/transport"
	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/secure"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// speaker dials, and says some words as audio 50 times a second.
func speaker(t *testing.T, c localtest.Cluster, token, words, outbox string, rig driver.Rig) *harborline.Call {
	call := must(harborline.Join(driver.WithRig(t.Context(), rig), c.URL(), token, harborline.Options{Outbox: outbox}))
	t.Cleanup(call.Close)
	go speak(call.WriteAudio, words)
	return call
}

func speak(write func(time.Time, []byte) error, words string) {
	for write(time.Now(), []byte(words)) == nil {
		time.Sleep(20 * time.Millisecond)
	}
}

// listen waits for so many frames with the given words, and names their sender.
func listen(t *testing.T, call *harborline.Call, words string, frames int) (from string) {
	t.Helper()
	for ctx := within(t, patience); frames > 0; {
		f, err := call.Read(ctx)
		if err != nil {
			t.Fatalf("%s waited for %q: %v", call.Party(), words, err)
		}
		if string(f.Data) == words {
			from, frames = f.From, frames-1
		}
	}
	return from
}

func TestParties(t *testing.T) {
	need.TimeOrCI(t)
	c := localtest.Start(t, "r1")
	for name, test := range map[string]func(*testing.T, localtest.Cluster){
		"a recording cannot be opened after the call":       recordingStaysShut,
		"a party cannot take another's name":                namesAreProved,
		"a second device and a fifth party are turned away": turnedAway,
		"a redial keeps its name and its report":            redial,
		"a refused report keeps no token":                   refusedPendingReport,
		"state and messages reach the others":               signals,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, c)
		})
	}
}

func recordingStaysShut(t *testing.T, c localtest.Cluster) {
	const name, words = "dr-lee.room-4", "private words"
	var mu sync.Mutex
	var tape [][]byte
	rig := driver.Rig{Outbound: func(d wire.Datagram, pass func(wire.Datagram)) {
		mu.Lock()
		tape = append(tape, slices.Clone(d.Data))
		mu.Unlock()
		pass(d)
	}}
	var calls []*harborline.Call
	for _, party := range []string{"patient-1", "the-doctor", "the-nurse"} {
		calls = append(calls, speaker(t, c, c.Token(name, party), words, t.TempDir(), rig))
	}
	var all sync.WaitGroup
	for _, call := range calls {
		eventually(t, "all to meet", func() bool { return len(call.Roster()) == 2 })
		listen(t, call, words, 50)
	}
	for _, call := range calls {
		all.Go(func() { must(call.Hangup(t.Context())) })
	}
	all.Wait()

	// A token made after the call brings the one key that derives from the cluster's.
	thief := secure.NewIdentity(rand.New(rand.NewPCG(1, 1)))
	w := welcome(t, c.Client, c.Coordinators[0].Addr, c.Token(name, "patient-2"), meet.Hello{Key: thief.Public()})
	if thief.Enter(w.Key, nil); len(w.Notes) > 0 {
		t.Errorf("a later party is told of %+v", w.Notes)
	}
	mu.Lock()
	defer mu.Unlock()
	var keys []*wire.Sealer
	seen := map[string]bool{}
	for _, p := range tape {
		if wire.Type(p[0]) == wire.Presence && len(p) > 2*wire.HeaderSize+8 && p[wire.HeaderSize+8] <= 2 && !seen[string(p[wire.HeaderSize:][:8])] {
			seen[string(p[wire.HeaderSize:][:8])] = true
			keys = append(keys, thief.Greeting(wire.Lane(p[1]).Slot(), binary.BigEndian.Uint64(p[wire.HeaderSize:])))
		}
	}
	greetings := 0
	for _, p := range tape {
		readable := slices.Clone(p)
		for _, key := range keys {
			for _, prefix := range []int{0, 9, 9 + secure.MessageSize, 13 + secure.MessageSize} {
				if b, err := key.Open(nil, p, wire.HeaderSize+prefix); err == nil && wire.Type(p[0]) != wire.Presence {
					t.Fatalf("a later token opens a packet of type %#x", p[0])
				} else if err == nil {
					readable, greetings = append(readable, b...), greetings+1
				}
			}
		}
		for _, secret := range []string{name, words, "patient-1", "the-doctor", "the-nurse"} {
			if bytes.Contains(readable, []byte(secret)) {
				t.Fatalf("the recording gives away %q", secret)
			}
		}
	}
	if greetings == 0 {
		t.Error("the test shows nothing: it could not even open the greetings")
	}
}

func namesAreProved(t *testing.T, c localtest.Cluster) {
	patient := speaker(t, c, c.Token("names", "patient"), "hi", t.TempDir(), driver.Rig{})
	access := &transport.Access{Networks: transport.AnyOf{}, Coordinators: must(client.ParseURL(c.URL()))}
	d := driver.Start(driver.Config{
		Endpoint:     endpoint.Config{Call: "names", Party: "doctor", Mirrors: access.Mirrors()[:1]},
		Coordinators: must(client.ParseURL(c.URL())), Token: c.Token("names", "guest"), Pin: c.Keys.Pin, Networks: access,
	})
	defer d.Stop()
	go speak(d.WriteAudio, "trust me")
	if from := listen(t, patient, "trust me", 10); from != "guest" {
		t.Errorf("frames from the token of \"guest\" played as %q", from)
	}
}

func turnedAway(t *testing.T, c localtest.Cluster) {
	dial := func(party string) *harborline.Call {
		return speaker(t, c, c.Token("full", party), party, t.TempDir(), driver.Rig{})
	}
	in := []*harborline.Call{dial("a"), dial("b"), dial("c"), dial("d")}
	for _, call := range in {
		eventually(t, "all to meet", func() bool { return len(call.Roster()) == 3 })
	}
	for party, want := range map[string]error{"a": harborline.ErrInUse, "e": harborline.ErrFull} {
		if f, err := dial(party).Read(within(t, patience)); !errors.Is(err, want) {
			t.Errorf("%s read %q, %v; want %v", party, f.Data, err, want)
		}
	}
	listen(t, in[0], "b", 25)
	listen(t, in[1], "a", 25)
}

func redial(t *testing.T, c localtest.Cluster) {
	outbox, token := t.TempDir(), c.Token("redial", "tech")
	clinic := speaker(t, c, c.Token("redial", "clinic"), "ho", t.TempDir(), driver.Rig{})
	var ids []string
	for _, stay := range []string{"first", "crashing", "third", "fourth"} {
		tech := speaker(t, c, token, "this is "+stay, outbox, driver.Rig{})
		listen(t, tech, "ho", 5)
		if listen(t, clinic, "this is "+stay, 5); stay == "crashing" {
			tech.Close()
			continue
		}
		r, err := tech.Hangup(t.Context())
		if err != nil || slices.Contains(ids, r.ID()) || slices.ContainsFunc(r.Ledgers, func(l report.Ledger) bool { return !l.Confirmed }) {
			t.Errorf("the %s report is %+v, %v", stay, r, err)
		}
		ids = append(ids, r.ID())
	}
	// Sending a stay's report again finds it where it is.
	operator := must(c.Keys.OperatorToken("anna", time.Now(), time.Hour))
	last, box := must(c.Client.Get(t.Context(), c.Coordinators[0].Addr, operator, ids[2])), client.Outbox{Dir: outbox}
	must(0, box.Send(t.Context(), c.Client, must(box.Put(must(client.ParseURL(c.URL())), token, last))))
	if call := must(c.Client.Call(t.Context(), c.Coordinators[0].Addr, operator, "redial")); len(call.Reports) != 3 {
		t.Errorf("three stays have %d reports", len(call.Reports))
	}
}

func refusedPendingReport(t *testing.T, c localtest.Cluster) {
	box, token := client.Outbox{Dir: t.TempDir()}, c.Token("refused", "tech")
	pendingReport := must(box.Put(must(client.ParseURL(c.URL())), token, report.Report{Call: "refused", Party: "tech", Seconds: -1}))
	if err := box.Send(within(t, patience), c.Client, pendingReport); !client.Final(err) {
		t.Fatalf("got %v, want a refusal", err)
	}
	files := must(filepath.Glob(box.Dir + "/*"))
	if len(files) != 1 || bytes.Contains(must(os.ReadFile(files[0])), []byte(token)) {
		t.Errorf("the outbox has %v, or the token", files)
	}
}

func signals(t *testing.T, c localtest.Cluster) {
	a := speaker(t, c, c.Token("signals", "a"), "", t.TempDir(), driver.Rig{})
	a.SetState(harborline.State{Muted: true})
	b := speaker(t, c, c.Token("signals", "b"), "", t.TempDir(), driver.Rig{})
	eventually(t, "a's state", func() bool {
		return slices.Equal(b.Roster(), []harborline.Member{{Party: "a", State: harborline.State{Muted: true}, Reachable: true}})
	})
	want := []string{"one", "", string(make([]byte, harborline.MaxMessageBytes)), "four"}
	for _, text := range want {
		must(0, a.Send([]byte(text)))
	}
	defer context.AfterFunc(within(t, patience), b.Close)()
	for _, e := range b.Events() {
		if m, ok := e.(harborline.Message); ok {
			if m.From != "a" || string(m.Data) != want[0] {
				t.Fatalf("got %.20q from %s, want %.20q", m.Data, m.From, want[0])
			} else if want = want[1:]; len(want) == 0 {
				return
			}
		}
	}
	t.Errorf("%d messages never came", len(want))
}
