package gateway

import (
	"crypto/sha256"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"golang.org/x/net/publicsuffix"

	"github.com/harborline/harborline/internal/sys/ration"
)

// Any site's page can make offers, and only a dial shows whether its token is good. So pages are rationed by their site, which they cannot forge.

const (
	// An offer costs a WebRTC connection, and perhaps a dial. One client may make offersAtOnce, and then one in each offerEvery.
	offersAtOnce, offerEvery = 2 * mostParties, 100 * time.Millisecond
	// Pages that have shown no good token may together make only so many times that.
	pagesAtOnce = 4
	// A site's first fewOffers, and one in each fewEvery, have such a share to themselves, which it takes 2,400 sites to use up.
	fewOffers, fewEvery = 4, time.Minute
)

// shares are of the offers that may be made.
type shares struct {
	offers, few ration.Rate[client]
	// strangers is for the pages that are in no call, by whether the offer is one of their few.
	strangers ration.Rate[bool]
}

func newShares() *shares {
	return &shares{
		offers:    ration.Rate[client]{Every: offerEvery, Burst: offersAtOnce},
		few:       ration.Rate[client]{Every: fewEvery, Burst: fewOffers},
		strangers: ration.Rate[bool]{Every: offerEvery / pagesAtOnce, Burst: offersAtOnce * pagesAtOnce},
	}
}

// A client is a party that is in a call, or else where a request came from.
type client struct {
	addr netip.Addr
	// name is a hash of the token or the site, whose length is the client's choice.
	name [sha256.Size]byte
}

func addrOf(r *http.Request) netip.Addr {
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	return from.Addr().Unmap()
}

// siteOf returns the domain that a page's owner had to register, since its subdomains and ports cost nothing. It is empty for a tool.
func siteOf(r *http.Request) string {
	origin := r.Header.Get("Origin")
	if origin == "" {
		return ""
	}
	u, err := url.Parse(origin)
	if err != nil || u.Hostname() == "" {
		return "null"
	} else if addr, err := netip.ParseAddr(u.Hostname()); err == nil {
		return ration.Source(addr).String()
	} else if site, err := publicsuffix.EffectiveTLDPlusOne(u.Hostname()); err == nil {
		return site
	}
	return u.Hostname()
}

// charge counts an offer, unless its client must first wait.
func (g *Gateway) charge(r *http.Request, token string) (wait time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, site, s := time.Since(g.started), siteOf(r), g.shares
	c := client{addr: ration.Source(addrOf(r)), name: sha256.Sum256([]byte(site))}
	if p := g.parties[token]; p != nil && p.admitted.Load() {
		c, site = client{name: sha256.Sum256([]byte(token))}, ""
	}
	if wait = s.offers.Wait(now, c); wait == 0 && site != "" {
		wait = s.chargeStranger(now, c)
	}
	if wait == 0 {
		s.offers.Spend(now, c)
	}
	return wait
}

func (s *shares) chargeStranger(now time.Duration, c client) (wait time.Duration) {
	few := s.few.Wait(now, c) == 0
	if wait = s.strangers.Wait(now, few); wait > 0 {
		return wait
	}
	if s.strangers.Spend(now, few); few {
		s.few.Spend(now, c)
	}
	return 0
}

// makeRoom gives up on a page, or a tool, that has not been accepted: the oldest of the site that has most.
// Anyone can make tokens of another cluster, and no coordinator ever answers those. Any site's page can offer them, so none takes a tool's place.
func (g *Gateway) makeRoom(page bool) bool {
	dialling, crowds := map[string]*party{}, map[string]int{}
	for token, p := range g.parties {
		if (p.site != "") == page && !p.admitted.Load() {
			dialling[token] = p
			crowds[p.site]++
		}
	}
	sooner := func(a, b *party) bool {
		return crowds[a.site] > crowds[b.site] || crowds[a.site] == crowds[b.site] && a.dialled.Before(b.dialled)
	}
	var first string
	for token, p := range dialling {
		if first == "" || sooner(p, dialling[first]) {
			first = token
		}
	}
	if first != "" {
		g.parties[first].leave()
		delete(g.parties, first)
	}
	return first != ""
}
