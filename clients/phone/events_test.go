package phone

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// pair returns two calls that have met.
func pair(t *testing.T) (tech, clinic *Call) {
	cluster := localtest.Start(t, "a")
	join := func(party string) *Call {
		call, err := Join(cluster.URL(), cluster.Token("events", party), fmt.Sprintf(`{"Outbox": %q}`, t.TempDir()), nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(call.Close)
		return call
	}
	tech, clinic = join("tech"), join("clinic")
	next[harborline.Peer](t, tech, "Peer")
	next[harborline.Peer](t, clinic, "Peer")
	return tech, clinic
}

// next skips to an event of the named type.
func next[T any](t *testing.T, c *Call, name string) T {
	t.Helper()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); {
		text, err := c.NextEvent(60_000)
		if err != nil {
			t.Fatalf("waiting for %s: %v", name, err)
		}
		if strings.HasPrefix(text, fmt.Sprintf(`{"Type":%q,`, name)) {
			var e struct{ Event T }
			if err := json.Unmarshal([]byte(text), &e); err != nil {
				t.Fatal(err)
			}
			return e.Event
		}
	}
	t.Fatalf("no %s came", name)
	panic("unreachable")
}

func TestAPhoneThatTakesNoEventsHoldsTheSenderBackAndMissesNoMessage(t *testing.T) {
	need.Time(t)
	tech, clinic := pair(t)
	// The listener holds about 8,000 of these, and the sender 13,000.
	var sent uint32
	for takenAt := time.Now(); time.Since(takenAt) < time.Second; {
		switch err := tech.Send(binary.BigEndian.AppendUint32(nil, sent)); {
		case err == nil && sent < 30_000:
			sent, takenAt = sent+1, time.Now()
		case CodeOf(err) == CodeBacklog:
			time.Sleep(10 * time.Millisecond)
		default:
			t.Fatalf("after %d messages, Send gives %v", sent, err)
		}
	}
	for due := range sent {
		if n := binary.BigEndian.Uint32(next[harborline.Message](t, clinic, "Message").Data); n != due {
			t.Fatalf("message %d came where %d was due", n, due)
		}
	}
}

func TestAPhoneIsToldOfMessagesThatItsHangUpLeft(t *testing.T) {
	need.Time(t)
	tech, clinic := pair(t)
	clinic.Close()
	for range 3 {
		if err := tech.Send([]byte("hello")); err != nil {
			t.Fatal(err)
		}
	}
	tech.Hangup(1000)
	if got := next[harborline.Undelivered](t, tech, "Undelivered"); got.To != "clinic" || got.Messages != 3 {
		t.Errorf("it was told %+v", got)
	}
}

func TestTheEventsOfWhatDidNotGetThroughHaveTheSDKsNames(t *testing.T) {
	for want, e := range map[string]harborline.Event{
		`{"Type":"Missed","At":1,"Event":{"From":"tech","Messages":2}}`:    harborline.Missed{From: "tech", Messages: 2},
		`{"Type":"Undelivered","At":1,"Event":{"To":"tech","Messages":2}}`: harborline.Undelivered{To: "tech", Messages: 2},
		`{"Type":"Overflow","At":1,"Event":{"Events":3,"Verdicts":2}}`:     harborline.Overflow{Events: 3, Verdicts: 2},
	} {
		if got := eventJSON(1, e); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAPhoneKeepsAReportThatCouldBeNeitherSavedNorSent(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	call, err := Join("127.0.0.1:1", localtest.ForeignToken(t), fmt.Sprintf(`{"Outbox": %q}`, filepath.Join(file, "outbox")), NewNetworks())
	if err != nil {
		t.Fatal(err)
	}
	defer call.Close()
	if _, err := call.Hangup(0); err == nil || CodeOf(err) == CodeUnacknowledged || !strings.Contains(call.Report(), call.Party()) {
		t.Errorf("Hangup gave %v, and the report is %q", err, call.Report())
	}
}

// A time of capture comes through the facade no younger than it is.
func TestAPhonePlaysNothingOld(t *testing.T) {
	need.Time(t)
	tech, clinic := pair(t)
	time.Sleep(time.Second) // or an old frame would be from before the dial
	for end, fresh := time.Now().Add(time.Minute), 0; fresh < 25; time.Sleep(20 * time.Millisecond) {
		tech.WriteAudio(Now()-DeadlineMicros, []byte("old"))
		time.Sleep(20 * time.Millisecond)
		tech.WriteAudio(Now(), []byte("fresh"))
		for f, err := clinic.Read(0); err == nil; f, err = clinic.Read(0) {
			if fresh++; string(f.Data) != "fresh" || f.At > Now() || f.Age > DeadlineMicros {
				t.Fatalf("it read %+v at %d", f, Now())
			}
		}
		if time.Now().After(end) {
			t.Fatalf("only %d fresh frames were heard", fresh)
		}
	}
}

func TestAWaitOfNothingGetsEveryEventThatIsThere(t *testing.T) {
	c := &Call{events: new(driver.Events)}
	for range 1000 {
		c.events.Add(harborline.Message{})
	}
	for n := range 1000 {
		if _, err := c.NextEvent(0); err != nil {
			t.Fatalf("after %d: %v", n, err)
		}
	}
}
