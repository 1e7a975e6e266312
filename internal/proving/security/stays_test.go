package security

import (
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// The audit's play "keys" is the same, with the other parties under a new key.
func TestAThiefInACallHearsNothingOnceItsKeyIsTakenOut(t *testing.T) {
	need.Time(t)
	t.Parallel()
	c, fresh := localtest.Start(t, "r1"), t.TempDir()
	speaker(t, c, c.Token("visit", "clinic"), "private", t.TempDir(), driver.Rig{})
	thief := speaker(t, c, c.Token("visit", "thief"), "hush", t.TempDir(), driver.Rig{})
	listen(t, thief, "private", 50)

	trusted := filepath.Join("coordinator", "backends.pem")
	must(0, auth.Generate(fresh))
	must(0, os.WriteFile(filepath.Join(c.KeysDir(), trusted), must(os.ReadFile(filepath.Join(fresh, trusted))), 0o600))
	heardIn(t, thief, "private", 3*time.Second) // a second for the file to be read, and two as for a removal
	if n := heardIn(t, thief, "private", 2*time.Second); n > 0 {
		t.Errorf("from 3 s after its key was taken out, the thief heard %d frames", n)
	}
}

func TestOnlyTheStolenKeysPartiesArePutOut(t *testing.T) {
	changeTheKeyWhileAllAreStopped(t, func(c localtest.Cluster) {
		for _, p := range c.Coordinators[:2] {
			must(0, c.Restart(p))
		}
	})
}

func TestAThiefIsPutOutThoughNoCoordinatorHasSeenItsKeyGo(t *testing.T) {
	changeTheKeyWhileAllAreStopped(t, func(c localtest.Cluster) {
		for _, p := range c.Coordinators {
			must(0, os.RemoveAll(filepath.Join(filepath.Dir(c.KeysDir()), p.Name)))
			must(0, c.Restart(p))
		}
	})
}

// The thief heeds no coordinator, and the other two have the new key.
func changeTheKeyWhileAllAreStopped(t *testing.T, restart func(localtest.Cluster)) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	file := filepath.Join(c.KeysDir(), "coordinator", "backends.pem")
	fresh, public := newBackendKey(c)
	must(0, os.WriteFile(file, append(must(os.ReadFile(file)), public...), 0o600))
	awaitTrust(t, c, must(fresh.JoinToken("any", "p", time.Hour)), true)
	var shows atomic.Bool
	thief := lurker(t, c, c.Token("visit", "thief"), &shows)
	shows.Store(true)
	speaker(t, c, must(fresh.JoinToken("visit", "patient", time.Hour)), "private", t.TempDir(), driver.Rig{})
	doctor := speaker(t, c, must(fresh.JoinToken("visit", "doctor", time.Hour)), "hi", t.TempDir(), driver.Rig{})
	listen(t, doctor, "private", 50)
	listen(t, thief, "private", 50)
	for _, p := range c.Coordinators {
		p.Kill()
	}
	must(0, os.WriteFile(file, public, 0o600))
	restart(c)
	eventually(t, "the thief to hear nothing", func() bool { return heardIn(t, thief, "private", 2*time.Second) == 0 })
	heardIn(t, doctor, "private", time.Second)
	listen(t, doctor, "private", 50)
}

// Whoever steals it can still do nothing that its own parties could not.
func TestARetiredKeyOpensNothingNew(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t)
	addr, token, h := c.Coordinators[0].Addr, c.Token("room", "x"), meet.Hello{Key: make([]byte, 32)}
	h.Place = welcome(t, c.Client, addr, token, h).Place
	retireKeys(t, c, must(os.ReadFile(filepath.Join(c.KeysDir(), "coordinator", "backends.pem"))), token)
	trial := h
	trial.Trial = true
	for what, err := range map[string]error{
		"another stay":  second(c.Client.Hello(t.Context(), addr, token, meet.Hello{Key: h.Key})),
		"another party": second(c.Client.Hello(t.Context(), addr, c.Token("room", "y"), h)),
		"a trial":       second(c.Client.Hello(t.Context(), addr, token, trial)),
	} {
		if !client.Final(err) {
			t.Errorf("%s gets %v", what, err)
		}
	}
	calls := must(c.Keys.Sign(backend.Claims{Scope: backend.Calls}, "app", time.Now(), time.Hour))
	if status := anyone(t, c).ask(t.Context(), "DELETE", "/v1/live/room", calls, nil); status != http.StatusUnauthorized {
		t.Errorf("ending a call gets %d", status)
	}
	r := report.Report{Call: "room", Party: "x", Issued: must(auth.Peek(token)).Issued.Unix()}
	if status := anyone(t, c).ask(t.Context(), "PUT", "/v1/reports/"+r.ID(), token, nil); status != http.StatusUnauthorized {
		t.Errorf("a report without a stub gets %d", status)
	}
}

func second[T any](_ T, err error) error { return err }

func TestARetiredKeysPartiesCanBeRemovedAndMeetNobodyNew(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	speaker(t, c, c.Token("visit", "patient"), "private", t.TempDir(), driver.Rig{})
	var shows atomic.Bool
	guest := lurker(t, c, c.Token("visit", "guest"), &shows)
	waiter := lurker(t, c, c.Token("next", "waiter"), &shows)
	shows.Store(true)
	listen(t, guest, "private", 50)
	file := filepath.Join(c.KeysDir(), "coordinator", "backends.pem")
	old := must(os.ReadFile(file))
	fresh, public := newBackendKey(c)
	must(0, os.WriteFile(file, append(public, old...), 0o600))
	retireKeys(t, c, old, c.Token("any", "p"))
	speaker(t, c, must(fresh.JoinToken("next", "patient", time.Hour)), "private", t.TempDir(), driver.Rig{})
	putOut(t, c, "visit/guest")
	if n := heardIn(t, waiter, "private", 5*time.Second); n > 0 {
		t.Errorf("%d frames were heard of a call that began afterwards", n)
	}
	heardIn(t, guest, "private", time.Second)
	if n := heardIn(t, guest, "private", 2*time.Second); n > 0 {
		t.Errorf("the removed party heard %d frames", n)
	}
}
