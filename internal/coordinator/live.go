package coordinator

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/desk"
	"github.com/harborline/harborline/internal/coordinator/webhook"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/sys/wait"
)

// livePage is about 200 kB of calls.
const livePage = 1000

// tell is the desk's Events.
func (s *server) tell(call, party string, stay uint64, returns int, joined bool) {
	kind := backend.PartyLeft
	if joined {
		kind = backend.PartyJoined
	}
	s.tellOf(kind, s.lobby.date(), call, party, stay, returns)
}

func (s *server) tellOf(kind string, at time.Time, call, party string, stay uint64, returns int) {
	if s.hooks != nil {
		s.hooks.Tell(webhook.NewEvent(kind, at, backend.EventData{Call: call, Party: party, Stay: report.StayName(stay), Returns: returns}))
	}
}

// tellFiled tells of a stay whose report has come, in case its Hellos were lost, or the disks of all that heard them.
// Only a stay that was given a place has a stub of its own.
func (s *server) tellFiled(id, token, signer string) (told bool) {
	call, party := report.Split(id)
	stay, err := strconv.ParseUint(id[strings.LastIndexByte(id, '-')+1:], 16, 64)
	if s.hooks == nil || err != nil || !strings.Contains(id, report.StayMark) {
		return false
	}
	parties, stub := s.lobby.liveCall(call).Parties, s.keys.IsStubOf(token, signer, stay)
	returns := 0
	if i := slices.IndexFunc(parties, func(p desk.LiveParty) bool { return reportOf(call, p) == id }); i < 0 && !stub || i >= 0 && parties[i].Left {
		return false
	} else if i < 0 {
		s.tell(call, party, stay, 0, true)
	} else {
		returns = parties[i].Returns
	}
	s.tell(call, party, stay, returns, false)
	return true
}

// returnsEvery is how often the store is asked for the reports of stays that have come back, which are few.
const returnsEvery = 2 * time.Second

// endReturns tells of the leave of each stay that came back, once its report is stored. Only this desk may have told
// of its return, and have missed its hang-up. Then no other coordinator's leave pairs with that.
func (s *server) endReturns(ctx context.Context) {
	for told := map[string]int{}; wait.For(ctx, returnsEvery); {
		s.lobby.mu.Lock()
		calls := s.lobby.desk.Returned()
		s.lobby.mu.Unlock()
		was := told
		told = map[string]int{}
		for _, call := range calls {
			for _, p := range s.lobby.liveCall(call).Parties {
				if id := reportOf(call, p); p.Returns == 0 || p.Left {
					continue
				} else if was[id] == p.Returns {
					told[id] = p.Returns
				} else if held, _ := s.held(ctx, []string{id}); len(held) > 0 {
					told[id] = p.Returns
					s.tell(call, p.Name, p.Stay, p.Returns, false)
				}
			}
		}
	}
}

// reportOf returns the id that a stay's report will have.
func reportOf(call string, p desk.LiveParty) string {
	return report.Report{Call: call, Party: p.Name, Issued: p.Issued, Stay: report.StayName(p.Stay)}.ID()
}

func (l *lobby) liveCall(call string) desk.LiveCall {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.desk.LiveCall(l.now(), call)
}

// withRemovals is liveCall for a DELETE.
func (l *lobby) withRemovals(call string) desk.LiveCall {
	l.mu.Lock()
	defer l.mu.Unlock()
	live := l.desk.LiveCall(l.now(), call)
	live.Removals = l.desk.InForce(call)
	return live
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

// A liveQuery asks one coordinator for some calls, or which of some reports it holds, or else for a page of names.
type liveQuery struct {
	After   string
	Calls   []string
	Reports []string
	// Removals asks for the calls' too.
	Removals bool
}

type liveAnswer struct {
	Born time.Time
	// Blank is set if it started with no places on its disk, and its parties have not all had to check in since.
	Blank bool
	Names []string
	Calls []desk.LiveCall
	// Held are the reports that it has, and Searched says that it has looked for all that it was asked for.
	Held     []string
	Searched bool
}

func (s *server) answerLive(ctx context.Context, q liveQuery) liveAnswer {
	a := liveAnswer{Born: s.lobby.started(), Blank: s.lobby.blank && time.Since(s.lobby.born) < meet.CheckInEvery}
	look := s.lobby.liveCall
	if q.Removals {
		look = s.lobby.withRemovals
	}
	for _, name := range q.Calls {
		a.Calls = append(a.Calls, look(name))
	}
	if len(q.Reports) > 0 {
		a.Held, a.Searched = s.held(ctx, q.Reports)
	} else if len(q.Calls) == 0 {
		names := s.live.get(s.lobby)
		first, _ := slices.BinarySearch(names, q.After+"\x00")
		a.Names = names[first:min(first+livePage, len(names))]
	}
	return a
}

// held returns those of the reports that this coordinator has, if it can look for them all in good time. Its disk may hang.
func (s *server) held(ctx context.Context, ids []string) (_ []string, searched bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), othersPatience/2) // the store must outlive the search
	defer cancel()
	found := make(chan []string, 1)
	go func() {
		defer close(found)
		if held, err := s.store.Holds(ctx, ids); err == nil {
			found <- held
		}
	}()
	select {
	case held, searched := <-found:
		return held, searched
	case <-ctx.Done():
		return nil, false
	}
}

func (s *server) serveLive(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var q liveQuery
	if refused := readJSON(w, r, maxPeerBytes, &q); refused != nil {
		return nil, refused
	}
	return s.answerLive(r.Context(), q), nil
}

// A survey is what some coordinators have said of who is in calls.
type survey struct {
	// since is when the longest-running one started, or one that has just lost its disk.
	since time.Time
	// partial is set if one did not answer. A party may have reached that one alone.
	partial bool
}

// askLive asks every desk, since one that has restarted or was cut off has missed some Hellos.
// A minority may be on the wrong side of a partition, so it gives no answer.
func (s *server) askLive(ctx context.Context, q liveQuery) ([]liveAnswer, survey, *refusal) {
	all := append(askOthers[liveAnswer](ctx, s, "live", q), s.answerLive(ctx, q))
	if len(all) <= len(s.peers)/2 {
		return nil, survey{}, unavailable(errors.New("a majority of the coordinators did not answer in time"))
	}
	oldest := slices.MinFunc(all, func(a, b liveAnswer) int { return a.Born.Compare(b.Born) })
	for _, a := range all {
		if a.Blank && a.Born.After(oldest.Born) { // it has forgotten any party that reached it alone
			oldest = a
		}
	}
	return all, survey{oldest.Born.UTC(), len(all) < len(s.peers)}, nil
}

// gatherLive returns those of the calls that someone is in. A desk may have missed
// a leave, or have lost it with its disk. But a stay whose report is stored is over.
func (s *server) gatherLive(ctx context.Context, names []string) ([]backend.LiveCall, survey, *refusal) {
	answers, asked, refused := s.askLive(ctx, liveQuery{Calls: names})
	stays := map[string][]desk.LiveParty{}
	for _, a := range answers {
		for _, c := range a.Calls {
			stays[c.Call] = append(stays[c.Call], c.Parties...)
		}
	}
	var ids []string
	for call, said := range stays {
		stays[call] = present(said)
		for _, p := range stays[call] {
			ids = append(ids, reportOf(call, p))
		}
	}
	filed := map[string]bool{}
	if len(ids) > 0 {
		filed, refused = s.filed(ctx, ids)
	}
	calls := []backend.LiveCall{}
	for _, name := range names {
		call := backend.LiveCall{Call: name, Partial: asked.partial}
		for _, p := range stays[name] {
			if !filed[reportOf(name, p)] {
				call.Parties = append(call.Parties, backend.LiveParty{Party: p.Name, Stay: report.StayName(p.Stay), Since: time.Unix(0, int64(p.Since)).UTC(), Silent: p.Silent})
			}
		}
		if len(call.Parties) > 0 {
			calls = append(calls, call)
		}
	}
	return calls, asked, refused
}

// filed returns which of some reports are stored. It needs a majority of the stores for the rest, since every desk may have missed a leave.
func (s *server) filed(ctx context.Context, ids []string) (map[string]bool, *refusal) {
	answers, _, refused := s.askLive(ctx, liveQuery{Reports: ids})
	answers = slices.DeleteFunc(answers, func(a liveAnswer) bool { return !a.Searched })
	filed := map[string]bool{}
	for _, a := range answers {
		for _, id := range a.Held {
			filed[id] = true
		}
	}
	if refused == nil && len(answers) <= len(s.peers)/2 && slices.ContainsFunc(ids, func(id string) bool { return !filed[id] }) {
		refused = unavailable(errors.New("the store cannot yet say who has left"))
	}
	return filed, refused
}

// present takes each party's newest stay, unless any desk has seen that one leave.
func present(stays []desk.LiveParty) (parties []desk.LiveParty) {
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
			parties = append(parties, p)
		}
	}
	return parties
}

// completeSince is the time from which every party that joined is known.
func (v survey) completeSince() time.Time {
	if v.partial {
		return time.Now().UTC()
	}
	return v.since
}

func (s *server) listLive(_ http.ResponseWriter, r *http.Request) (any, *refusal) {
	answers, asked, refused := s.askLive(r.Context(), liveQuery{After: r.URL.Query().Get("after")})
	if refused != nil {
		return nil, refused
	}
	var names []string
	for _, a := range answers {
		names = append(names, a.Names...)
	}
	slices.Sort(names)
	page := backend.LivePage{Calls: []backend.LiveCall{}, CompleteSince: asked.completeSince()}
	if names = slices.Compact(names); len(names) >= livePage {
		names, page.Next = names[:livePage], names[livePage-1]
	}
	if len(names) > 0 {
		if page.Calls, asked, refused = s.gatherLive(r.Context(), names); refused != nil {
			return nil, refused
		} else if since := asked.completeSince(); since.After(page.CompleteSince) {
			page.CompleteSince = since
		}
	}
	return page, nil
}

func (s *server) getLive(_ http.ResponseWriter, r *http.Request) (any, *refusal) {
	name := r.PathValue("call")
	calls, asked, refused := s.gatherLive(r.Context(), []string{name})
	if refused != nil {
		return nil, refused
	} else if len(calls) == 0 && asked.partial {
		return nil, unavailable(errors.New("those that answered know of nobody in the call, but a coordinator did not answer"))
	} else if len(calls) == 0 {
		return nil, refuse(http.StatusNotFound, "not_found", "nobody who joined since %s is in call %.70q", asked.since.Format(time.RFC3339), name)
	}
	return calls[0], nil
}
