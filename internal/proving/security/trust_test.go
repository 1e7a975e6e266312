package security

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// lurker gets its certificate, and from then on hears no coordinator, even through a relay. Until shows is set, nothing reaches it or leaves it.
func lurker(t *testing.T, c localtest.Cluster, token string, shows *atomic.Bool) *harborline.Call {
	var deaf atomic.Bool
	verifier := func(d wire.Datagram, pass func(wire.Datagram)) {
		if shows.Load() {
			unheeding(d, pass)
		}
	}
	ctx := driver.WithRig(t.Context(), driver.Rig{Inbound: verifier, Outbound: verifier})
	call := must(harborline.Join(ctx, distant(t, c, 0, &deaf), token, harborline.Options{Outbox: t.TempDir()}))
	t.Cleanup(call.Close)
	must(0, call.Accepted(within(t, patience)))
	time.Sleep(time.Second)
	deaf.Store(true)
	return call
}

// unheeding takes the proof off each Notice, for a party that would go on listening though it knew that it was out.
func unheeding(d wire.Datagram, pass func(wire.Datagram)) {
	if h, m, err := wire.ParseControl(d.Data); err == nil && h.Type == wire.TypeNotice {
		d.Data = d.Data[:len(wire.AppendControl(nil, h, m))]
	}
	pass(d)
}

// awaitTrust waits until every coordinator takes a token, or none does.
func awaitTrust(t *testing.T, c localtest.Cluster, token string, taken bool) {
	for _, p := range c.Coordinators {
		eventually(t, "the keys to be read again", func() bool {
			_, err := c.Client.Hello(t.Context(), p.Addr, token, meet.Hello{Trial: true})
			return taken && err == nil || !taken && client.Final(err)
		})
	}
}

// The two who talk were last told of the keys when both were good, and hold no Hello open.
func TestAStolenKeyOpensNoCallThatIsUnderWayOnceItIsOut(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	file := filepath.Join(c.KeysDir(), "coordinator", "backends.pem")
	stolen, old := c.Token("visit", "thief"), must(os.ReadFile(file))
	fresh := replaceBackendKey(t, c)
	only := must(os.ReadFile(file))
	must(0, os.WriteFile(file, append(old, only...), 0o600))
	awaitTrust(t, c, stolen, true)
	var shows atomic.Bool
	thief := lurker(t, c, stolen, &shows)
	speaker(t, c, must(fresh.JoinToken("visit", "patient", time.Hour)), "private", t.TempDir(), driver.Rig{})
	doctor := speaker(t, c, must(fresh.JoinToken("visit", "doctor", time.Hour)), "hi", t.TempDir(), driver.Rig{})
	listen(t, doctor, "private", 50)
	must(0, os.WriteFile(file, only, 0o600))
	awaitTrust(t, c, stolen, false)
	time.Sleep(4 * time.Second)
	shows.Store(true)
	if n := heardIn(t, thief, "private", 8*time.Second); n > 0 {
		t.Errorf("the thief heard %d frames", n)
	}
	listen(t, doctor, "private", 50)
}

// retireKeys waits until a token that one of them signed is refused.
func retireKeys(t *testing.T, c localtest.Cluster, keys []byte, token string) {
	must(0, os.WriteFile(filepath.Join(c.KeysDir(), "coordinator", "retired.pem"), keys, 0o600))
	awaitTrust(t, c, token, false)
}

// An ordinary rotation: the call goes on, a party with the new key's token joins it, and one that hangs up is no longer listed.
func TestACallOutlastsTheRotationOfTheBackendsKey(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	patient := speaker(t, c, c.Token("visit", "patient"), "private", t.TempDir(), driver.Rig{})
	doctor := speaker(t, c, c.Token("visit", "doctor"), "hi", t.TempDir(), driver.Rig{})
	listen(t, doctor, "private", 50)
	file := filepath.Join(c.KeysDir(), "coordinator", "backends.pem")
	old, other := must(os.ReadFile(file)), localtest.Start(t)
	fresh := must(os.ReadFile(filepath.Join(other.KeysDir(), "coordinator", "backends.pem")))
	must(0, os.WriteFile(file, append(old, fresh...), 0o600))
	signer := must(backend.NewSigner(must(os.ReadFile(filepath.Join(other.KeysDir(), "backend", "key.pem"))), base64.StdEncoding.EncodeToString(c.Keys.Pin)))
	awaitTrust(t, c, must(signer.JoinToken("any", "p", time.Hour)), true)
	nurse := speaker(t, c, must(signer.JoinToken("visit", "nurse", time.Hour)), "hello", t.TempDir(), driver.Rig{})
	listen(t, nurse, "private", 50)
	retireKeys(t, c, old, c.Token("any", "p"))
	time.Sleep(4 * time.Second)
	listen(t, nurse, "private", 50)
	listen(t, patient, "hi", 50)
	if _, err := doctor.Hangup(within(t, patience)); err != nil {
		t.Error("its report is not stored:", err)
	}
	operator := must(c.Keys.OperatorToken("anna", time.Now(), time.Hour))
	eventually(t, "the doctor to be listed no more", func() bool {
		r := must(http.NewRequest("GET", "https://"+c.Coordinators[0].Addr+"/v1/live/visit", nil))
		r.Header.Set("Authorization", "Bearer "+operator)
		r.Close = true
		answer := must((&http.Transport{TLSClientConfig: c.Keys.Pin.ClientTLS(auth.Coordinator)}).RoundTrip(r))
		defer answer.Body.Close()
		var call backend.LiveCall
		json.NewDecoder(answer.Body).Decode(&call)
		return len(call.Parties) == 2
	})
}

// The guest keeps its certificate and ticket. The one coordinator that is left has lost its disk, and takes the clinic's new token.
func TestACoordinatorThatHasLostItsRemovalsBringsNoRemovedPartyTogetherWithANewOne(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	lone, old := c.Coordinators[2], t.TempDir()
	disk := filepath.Join(filepath.Dir(c.KeysDir()), lone.Name)
	lone.Kill()
	must(0, os.CopyFS(old, os.DirFS(disk)))
	must(0, c.Restart(lone))
	var shows atomic.Bool
	guest := lurker(t, c, c.Token("visit", "guest"), &shows)
	putOut(t, c, "visit/guest")
	time.Sleep(time.Second)
	for _, p := range c.Coordinators {
		p.Kill()
	}
	must(0, os.RemoveAll(disk))
	must(0, os.CopyFS(disk, os.DirFS(old)))
	c.Relay("r1").Kill()
	must(0, os.RemoveAll(filepath.Join(filepath.Dir(c.KeysDir()), c.Coordinators[1].Name)))
	must(0, c.Restart(lone))
	must(0, c.Restart(c.Coordinators[1])) // with an empty disk, so the two found a roster that lacks the removal
	must(0, c.Restart(c.Relay("r1")))
	time.Sleep(10 * time.Second)
	eventually(t, "a party in the guest's slot, so that the clinic gets another", func() bool {
		w, _ := c.Client.Hello(t.Context(), lone.Addr, c.Token("visit", "nurse"), meet.Hello{})
		return len(w.Relays) > 0
	})
	speaker(t, c, c.Token("visit", "clinic"), "private", t.TempDir(), driver.Rig{})
	shows.Store(true)
	if n := heardIn(t, guest, "private", 8*time.Second); n > 0 {
		t.Errorf("the guest heard %d frames", n)
	}
	listen(t, speaker(t, c, c.Token("visit", "patient"), "hi", t.TempDir(), driver.Rig{}), "private", 50)
}

// A place is taken with a token that nobody signed, since its key may have been taken out.
func TestAnOldPlaceReadsNoNamesOfRemovedParties(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t)
	addr, token, h := c.Coordinators[0].Addr, c.Token("room", "former"), meet.Hello{Key: make([]byte, 32)}
	h.Place = welcome(t, c.Client, addr, token, h).Place
	putOut(t, c, "room/mrs-smith")
	unsigned := token[:strings.LastIndexByte(token, '.')] + ".AAAA"
	w := welcome(t, c.Client, addr, unsigned, h)
	if len(w.Removals) != 1 || !w.Removals[0].Voids("mrs-smith", w.Removals[0].At) || strings.Contains(string(must(json.Marshal(w))), "smith") {
		t.Errorf("it is told %+v", w.Removals)
	}

	putOut(t, c, "room")
	if w := welcome(t, c.Client, addr, unsigned, h); w.Refused != meet.CallEnded || len(w.Removals) > 0 {
		t.Errorf("once its call has ended, it is told %+v", w)
	}
	later := must(c.Keys.JoinToken("room", "former", time.Now().Add(time.Minute), time.Hour))
	if w, err := c.Client.Hello(t.Context(), addr, later[:strings.LastIndexByte(later, '.')]+".AAAA", h); !client.Final(err) {
		t.Errorf("claiming a later token, it is told %+v", w)
	}
}
