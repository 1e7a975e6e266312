package coordinator

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/desk"
	"github.com/harborline/harborline/internal/coordinator/webhook"
	"github.com/harborline/harborline/internal/protocol/report"
)

// livePage is about 200 kB of calls.
const livePage = 1000

// tell is the desk's Events.
func (s *server) tell(call, party string, stay uint64, joined bool) {
	kind := backend.PartyLeft
	if joined {
		kind = backend.PartyJoined
	}
	if s.hooks != nil {
		s.hooks.Tell(webhook.NewEvent(kind, time.Now(), backend.EventData{Call: call, Party: party, Stay: report.StayName(stay)}))
	}
}

func (l *lobby) liveCall(call string) desk.LiveCall {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.desk.LiveCall(l.now(), call)
}

// An index is the names of the calls, in order. Making one holds up Hellos, so
// it is kept for twenty times as long as that took: with few calls, no time at all.
type index struct {
	mu    sync.Mutex
	names []string
	stale time.Time
}

func (x *index) get(l *lobby) []string {
	x.mu.Lock()
	defer x.mu.Unlock()
	if !time.Now().Before(x.stale) {
		l.mu.Lock()
		began := time.Now()
		x.names = l.desk.LiveNames()
		x.stale = time.Now().Add(20 * time.Since(began))
		l.mu.Unlock()
		slices.Sort(x.names)
	}
	return x.names
}

// A liveQuery asks one desk for some calls or, with none, for a page of names.
type liveQuery struct {
	After string
	Calls []string
}

type liveAnswer struct {
	Born  time.Time
	Names []string
	Calls []desk.LiveCall
}

func (s *server) answerLive(q liveQuery) liveAnswer {
	a := liveAnswer{Born: s.lobby.started()}
	for _, name := range q.Calls {
		a.Calls = append(a.Calls, s.lobby.liveCall(name))
	}
	if len(q.Calls) == 0 {
		names := s.live.get(s.lobby)
		first, _ := slices.BinarySearch(names, q.After+"\x00")
		a.Names = names[first:min(first+livePage, len(names))]
	}
	return a
}

func (s *server) serveLive(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var q liveQuery
	if refused := readJSON(w, r, maxPeerBytes, &q); refused != nil {
		return nil, refused
	}
	return s.answerLive(q), nil
}

// askLive asks every desk, since one that has restarted or was cut off has missed some Hellos.
// A minority may be on the wrong side of a partition, so it gives no answer.
func (s *server) askLive(ctx context.Context, q liveQuery) (all []liveAnswer, oldest time.Time, _ *refusal) {
	if all = append(askOthers[liveAnswer](ctx, s, "live", q), s.answerLive(q)); len(all) <= len(s.peers)/2 {
		return nil, oldest, unavailable(errors.New("a majority of the coordinators did not answer in time"))
	}
	return all, slices.MinFunc(all, func(a, b liveAnswer) int { return a.Born.Compare(b.Born) }).Born.UTC(), nil
}

// gatherLive returns those of the calls that someone is in.
func (s *server) gatherLive(ctx context.Context, names []string) (calls []backend.LiveCall, oldest time.Time, _ *refusal) {
	answers, oldest, refused := s.askLive(ctx, liveQuery{Calls: names})
	stays := map[string][]desk.LiveParty{}
	for _, a := range answers {
		for _, c := range a.Calls {
			stays[c.Call] = append(stays[c.Call], c.Parties...)
		}
	}
	calls = []backend.LiveCall{}
	for _, name := range names {
		if parties := present(stays[name]); len(parties) > 0 {
			calls = append(calls, backend.LiveCall{Call: name, Parties: parties})
		}
	}
	return calls, oldest, refused
}

// present takes each party's newest stay, unless any desk has seen that one leave.
func present(stays []desk.LiveParty) (parties []backend.LiveParty) {
	newest := map[string]desk.LiveParty{}
	for _, p := range stays {
		if seen, ok := newest[p.Name]; ok && seen.Stay == p.Stay {
			p.Left, p.Silent = p.Left || seen.Left, p.Silent || seen.Silent
			newest[p.Name] = p
		} else if !ok || seen.Since < p.Since {
			newest[p.Name] = p
		}
	}
	for _, name := range slices.Sorted(maps.Keys(newest)) {
		if p := newest[name]; !p.Left {
			parties = append(parties, backend.LiveParty{Party: name, Stay: report.StayName(p.Stay), Since: time.Unix(0, int64(p.Since)).UTC(), Silent: p.Silent})
		}
	}
	return parties
}

func (s *server) listLive(_ http.ResponseWriter, r *http.Request) (any, *refusal) {
	answers, oldest, refused := s.askLive(r.Context(), liveQuery{After: r.URL.Query().Get("after")})
	if refused != nil {
		return nil, refused
	}
	var names []string
	for _, a := range answers {
		names = append(names, a.Names...)
	}
	slices.Sort(names)
	page := backend.LivePage{Calls: []backend.LiveCall{}, CompleteSince: oldest}
	if names = slices.Compact(names); len(names) >= livePage {
		names, page.Next = names[:livePage], names[livePage-1]
	}
	if len(names) > 0 {
		if page.Calls, oldest, refused = s.gatherLive(r.Context(), names); refused != nil {
			return nil, refused
		} else if oldest.After(page.CompleteSince) {
			page.CompleteSince = oldest
		}
	}
	return page, nil
}

func (s *server) getLive(_ http.ResponseWriter, r *http.Request) (any, *refusal) {
	name := r.PathValue("call")
	calls, oldest, refused := s.gatherLive(r.Context(), []string{name})
	if refused != nil {
		return nil, refused
	} else if len(calls) == 0 {
		return nil, refuse(http.StatusNotFound, "not_found", "nobody who joined since %s is in call %.70q", oldest.Format(time.RFC3339), name)
	}
	return calls[0], nil
}
