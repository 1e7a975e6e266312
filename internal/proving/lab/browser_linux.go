package lab

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"

	"github.com/harborline/harborline/clients/web"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/browser"
	"github.com/harborline/harborline/internal/proving/scenario"
)

func (l *lab) usesBrowser() bool { return l.Peer != "" || l.Encoder != "" || len(l.Browsers) > 0 }

// prepareBrowser refuses what a browser cannot play, and makes the film for its camera.
func (l *lab) prepareBrowser() error {
	if !l.usesBrowser() {
		return nil
	}
	for _, name := range append([]string{l.Peer, l.Encoder}, l.Browsers...) {
		if err := browser.Find(name); err != nil && name != "" && name != native {
			return err
		}
	}
	s := l.scenario
	if s.Fleet != nil {
		return errors.New("a browser can play only a call scenario")
	}
	if l.Peer != "" {
		partTime := slices.ContainsFunc(s.Parties, func(p scenario.Party) bool { return s.Stay(&p) != scenario.Window{0, s.Duration} })
		if len(s.Parties) != 2 || partTime || len(s.Events) > 0 {
			return errors.New("the peer plays two parties, who both stay throughout, and no events")
		}
		if _, direct := s.CoreLink(s.Parties[0].ID, s.Parties[1].ID); !direct {
			return errors.New("the peer has no relays, so it needs a direct path")
		}
	}
	if len(l.Browsers) > 0 {
		if len(s.FeedbackDelay) > 0 {
			return errors.New("the lab cannot tell feedback from media inside a browser's packets, so it cannot delay it")
		}
		site, err := web.Build(context.Background())
		if err != nil {
			return err
		}
		if err := site.Write(browser.SiteIn(l.disks)); err != nil {
			return err
		}
	}
	return browser.WriteFilm(browser.FilmIn(l.disks))
}

// native stands, among Options.Browsers, for a party that is in none.
const native = "native"

const webPort = port + 1

func (n *node) webAddr() string { return netip.AddrPortFrom(n.Addr, webPort).String() }

// forParty picks from a list in the parties' order, whose last item serves for the rest.
func forParty[T any](l *lab, p scenario.Party, list []T, otherwise T) T {
	if len(list) == 0 {
		return otherwise
	}
	return list[min(slices.IndexFunc(l.scenario.Parties, func(o scenario.Party) bool { return o.ID == p.ID }), len(list)-1)]
}

func (l *lab) browserOf(p scenario.Party) string { return forParty(l, p, l.Browsers, native) }

// webArgs are what the servers add to their command lines, if any party is in a browser.
func (l *lab) webArgs(n *node) []string {
	switch {
	case len(l.Browsers) == 0 && l.RelayLoad <= 0:
		return nil
	case slices.Contains(l.coordinators, n):
		return []string{"--web", n.webAddr()}
	}
	return []string{flag("web-port", webPort), flag("browsers", 100+wire.MainPlaces*max(l.RelayLoad, 0))}
}

// browserArgs are what a party adds to its command line.
func (l *lab) browserArgs(p scenario.Party) []string {
	switch {
	case l.browserOf(p) != native:
		var urls []string
		for _, n := range l.coordinators {
			urls = append(urls, "http://"+n.webAddr())
		}
		return []string{"--browser", l.browserOf(p), "--browser-in", l.disks, "--url", strings.Join(urls, ",")}
	case l.Peer != "":
		return []string{"--peer-in", l.disks, "--peer", p.ID, flag("peer-offers", p.ID == l.scenario.Parties[0].ID), flag("peer-delay", forParty(l, p, l.PeerDelays, 0))}
	case l.Encoder != "" && p.Send:
		return []string{"--encoder-in", l.disks}
	}
	return nil
}

func (l *lab) writePeerRecords() error {
	if l.Peer == "" {
		return nil
	}
	var peers [2]browser.Peer
	for i, p := range l.scenario.Parties {
		peers[i] = browser.Peer{Name: p.ID, Delay: forParty(l, p, l.PeerDelays, 0)}
	}
	return browser.WritePeerRecords(l.disks, l.Out, peers, l.start.Add(l.scenario.Duration))
}
