package coordinator

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// A signer is a stay with a place and a key.
type signer struct {
	client.Outbox
	site        *site
	token, stub string
}

func (s *site) joinSigning(token string) signer {
	c, _ := auth.Peek(token)
	key := report.NewKey(rand.Reader, c.Call, c.Party)
	return signer{client.Outbox{Dir: s.t.TempDir(), Key: key}, s, token, s.stubFor(token, key.Stay)}
}

func (s *site) stubFor(token string, stay uint64) string {
	var w meet.Welcome
	s.within(time.Minute, "the party has no place", func() bool {
		time.Sleep(50 * time.Millisecond) // a token may ask only so often
		w, _ = s.Hello(s.t.Context(), s.addr, token, meet.Hello{Stay: stay})
		return w.Stub != ""
	})
	return auth.Stub(token, w.Stub)
}

// write leaves a part of its report in the outbox, or with 0 the last.
func (p signer) write(part int) client.PendingReport {
	r := stayOf(p.token, 1)
	r.Stay, r.Format, r.Part = report.StayName(p.Key.Stay), report.Format, part
	l, err := p.Put(p.site.addrs, p.stub, r)
	must(p.site.t, err)
	return l
}

func (s *site) flush(box client.Outbox, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	return box.Flush(ctx, nil, nil)
}

func (s *site) holdsOnly(pendingReports ...client.PendingReport) {
	s.t.Helper()
	ids, err := s.List(s.t.Context(), s.addr, s.operator)
	if must(s.t, err); len(ids) != len(pendingReports) || slices.ContainsFunc(pendingReports, func(l client.PendingReport) bool { return !slices.Contains(ids, l.Report.ID()) }) {
		s.t.Errorf("want %d reports, and the store has %v", len(pendingReports), ids)
	}
}

// replaceKeys does what docs/keys.md says to after a theft, and returns the new keys' folder. They inherit from old, unless that is "".
func (s *site) replaceKeys(old string) string {
	s.stopAll()
	fresh := layOut(s.t, 1, time.Hour)
	if old != "" {
		must(s.t, auth.Inherit(fresh.firstKeys(), old))
	}
	own, err := auth.Load(fresh.firstKeys(), auth.Coordinator)
	must(s.t, err)
	s.configs[0].Keys, s.keys, s.operator, s.Client = own, fresh.keys, fresh.operator, fresh.Client
	s.startAll()
	return fresh.firstKeys()
}

func (s *site) firstKeys() string { return filepath.Dir(s.configs[0].Store.Dir) }

func TestAReportThatWaitsIsStoredAfterTheClustersKeysAreReplaced(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	tech := s.joinSigning(s.token("tech", 0))
	first, second, last := tech.write(1), tech.write(2), tech.write(0)
	s.replaceKeys(s.replaceKeys(s.firstKeys()))

	must(t, tech.Send(t.Context(), s.Client, first))
	must(t, s.flush(tech.Outbox, 5*time.Second))
	s.holdsOnly(first, second, last)
	// The stay is over. A part may come late, and an acknowledgement may have been lost.
	late := tech.write(3)
	must(t, s.flush(tech.Outbox, 5*time.Second))
	must(t, tech.Send(t.Context(), s.Client, last))
	s.holdsOnly(first, second, late, last)
}

func TestKeysThatInheritNothingGetAReportOnceItsDeviceHasANewToken(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	tech := s.joinSigning(s.token("tech", 0))
	pendingReport := tech.write(0)
	s.replaceKeys("")

	must(t, tech.Dialled(s.keys.Pin, []string{"elsewhere.invalid:7400"}))
	if s.flush(tech.Outbox, 500*time.Millisecond) == nil {
		t.Error("the report went to a node that no token vouched for at that address")
	}
	must(t, tech.Dialled(s.keys.Pin, s.addrs))
	must(t, s.flush(tech.Outbox, time.Minute))
	s.holdsOnly(pendingReport)
}

// refusesAllBut offers all that could be made of a pending report without its stay's key, under each of some tokens.
func (s *site) refusesAllBut(l client.PendingReport, tokens ...string) {
	s.t.Helper()
	other, changed, part := report.NewKey(rand.Reader, l.Report.Call, l.Report.Party), l.Report, l.Report
	changed.Seconds++
	part.Part++
	for _, token := range tokens {
		for what, bad := range map[string]client.PendingReport{
			"no signature":            {Report: changed},
			"an unsigned part":        {Report: part},
			"another key's signature": {Report: changed, Signature: other.Sign(changed)},
			"other content":           {Report: changed, Signature: l.Signature},
			"another part":            {Report: part, Signature: l.Signature},
			"half a signature":        {Report: l.Report, Signature: l.Signature[:88]},
		} {
			bad.Token = token
			if err := s.Deliver(s.t.Context(), s.addrs, bad.Bearer(), bad.Report); !client.Final(err) {
				s.t.Errorf("%s gave %v", what, err)
			}
		}
	}
}

func TestTheOldKeysFileNothingOnceTheyAreReplaced(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	tech := s.joinSigning(s.token("tech", 0))
	pendingReport := tech.write(0)
	s.replaceKeys(s.firstKeys())

	s.refusesAllBut(pendingReport, tech.token, tech.stub)
	invented := tech
	invented.Outbox = client.Outbox{Dir: t.TempDir(), Key: report.NewKey(rand.Reader, "c1", "tech")}
	invented.write(0)
	_, err := client.Outbox{Dir: invented.Dir}.Put(s.addrs, tech.stub, stayOf(tech.token, 1))
	must(t, err)
	err = s.flush(invented.Outbox, time.Minute)
	if kept, _ := invented.Pending(); !client.Final(err) || len(kept) != 2 {
		t.Errorf("of two stays that never had a place, %d keep their reports: %v", len(kept), err)
	}
	s.holdsOnly()
	must(t, s.flush(tech.Outbox, time.Minute))
	s.refusesAllBut(pendingReport, tech.token, tech.stub)
	s.holdsOnly(pendingReport)
}

// Whoever stole the old keys can make any old stub, so only the backend can vouch for an earlier release's report.
func TestAfterNewKeysAnUnsignedReportIsKeptAndOnlyANewTokenFilesIt(t *testing.T) {
	need.TimeOrCI(t)
	s, box := newSite(t, 1, time.Hour), client.Outbox{Dir: t.TempDir()}
	s.startAll()
	token := s.token("tech", time.Second)
	pendingReport, err := box.Put(s.addrs, s.stubFor(token, 1), stayOf(token, 1))
	must(t, err)
	s.replaceKeys(s.firstKeys())
	refusal := s.flush(box, time.Minute)
	waiting, _ := box.Pending()
	if !client.Final(refusal) || len(waiting) != 1 {
		t.Fatalf("%d reports wait: %v", len(waiting), refusal)
	}
	old, _ := auth.Peek(token)
	waiting[0].Token, err = s.keys.JoinToken(old.Call, old.Party, old.Issued, time.Second)
	must(t, err)
	must(t, box.Send(t.Context(), s.Client, waiting[0]))
	s.holdsOnly(pendingReport)
}

func TestACopyOfATokenNeitherEndsAStayNorTakesItsReportsPlace(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 1, time.Hour)
	s.startAll()
	tech := s.joinSigning(s.token("tech", 0))
	pendingReport := tech.write(0)
	s.refusesAllBut(pendingReport, tech.token, tech.stub)
	if _, live := s.ask("GET /v1/live/c1", s.operator, ""); !strings.Contains(live, pendingReport.Report.Stay) {
		t.Error("the stay has ended:", live)
	}
	s.wipeAll() // the rule rests on nothing that a disk holds
	s.startAll()
	s.refusesAllBut(pendingReport, tech.token, tech.stub)
	must(t, s.flush(tech.Outbox, time.Minute))
	s.holdsOnly(pendingReport)
}

// One in 4,096 of them has such an id.
func TestAnEarlierReleasesStayFilesOnceThoughItsIDSeemsToSign(t *testing.T) {
	need.TimeOrCI(t)
	s, box := newSite(t, 1, time.Hour), client.Outbox{Dir: t.TempDir()}
	s.startAll()
	const placed, unplaced = 0x1ace, 0x2ace
	token := s.token("tech", 0)
	stub, mac := s.stubFor(token, placed), hmac.New(sha256.New, s.keys.Secret)
	fmt.Fprintf(mac, "harborline stay\x00%x\x00%s", placed, token[:strings.LastIndexByte(token, '.')])
	stub = stub[:len(stub)-12] + base64.RawURLEncoding.EncodeToString(mac.Sum(nil))[:12] // as 833328a made it
	a, b := stayOf(token, placed), stayOf(token, unplaced)
	for _, l := range []client.PendingReport{{Token: stub, Report: a}, {Token: token, Report: a}, {Token: token, Report: b}, {Token: token, Report: b}} {
		l.Coordinators = s.addrs
		must(t, box.Send(t.Context(), s.Client, l))
	}
	s.holdsOnly(client.PendingReport{Report: a}, client.PendingReport{Report: stayOf(token, unplaced+1)})
}
