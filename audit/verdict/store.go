package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/audit/diary"
)

// A store is what the clients learnt of the report store.
type store struct {
	// acked is each report's first acknowledgement.
	acked map[string]diary.Line
	// listings are each coordinator's last, and listed their contents by id.
	listings map[int][]string
	listed   map[string]string
	calls    map[string]diary.Line
	// filed counts the listed reports of each CALL/PARTY.
	filed map[string]int
}

func (v *Verdict) checkStore(lines []diary.Line) *store {
	s := &store{acked: map[string]diary.Line{}, listings: map[int][]string{}, listed: map[string]string{}, calls: map[string]diary.Line{}}
	s.checkWrites(v, lines)
	s.checkListings(v, lines)
	s.checkReads(v, lines)
	s.checkFollower(v, lines)
	s.checkOutside(v, lines)
	return s
}

func (s *store) checkWrites(v *Verdict, lines []diary.Line) {
	first := map[string]time.Duration{}
	for _, l := range lines {
		if l.Ev != "put" {
			continue
		}
		v.Counts["report submissions"]++
		if first[l.Who] == 0 {
			first[l.Who] = l.Began
		}
		before, acked := s.acked[l.Who]
		switch {
		case l.Status == 204 && !acked:
			s.acked[l.Who] = l
			v.Counts["reports acknowledged"]++
			v.measure("first try to acknowledgement", l.T-first[l.Who])
		case l.Status == 204:
			v.hold("report", l.Sum == before.Sum, "%s was acknowledged with two contents", l.Who)
		case l.Status != 409 && l.Status != 0:
			v.hold("report", l.Status == 503 && l.RetryMs > 0, "%s got %d with a retry hint of %d ms", l.Who, l.Status, l.RetryMs)
		}
	}
	for id := range first {
		v.hold("report", s.acked[id].Status == 204, "%s was never acknowledged", id)
	}
}

func (s *store) checkListings(v *Verdict, lines []diary.Line) {
	ended := map[int]bool{}
	for _, l := range lines {
		switch l.Ev {
		case "listing":
			s.listings[l.Node] = nil
		case "listed":
			s.listings[l.Node] = append(s.listings[l.Node], l.Who+" "+l.Sum)
			s.listed[l.Who] = l.Sum
		case "listed to the end":
			ended[l.Node] = true
		case "call":
			s.calls[l.Who] = l
		}
	}
	for _, node := range slices.Sorted(maps.Keys(s.listings)) {
		v.Counts["listings"]++
		v.hold("report", ended[node], "coordinator %d never finished its listing", node)
		v.hold("report", slices.Equal(s.listings[node], s.listings[0]), "coordinators 0 and %d list differently", node)
		v.hold("report", len(s.listings[node]) == len(s.listed), "coordinator %d lists %d for %d ids", node, len(s.listings[node]), len(s.listed))
	}
	s.filed = map[string]int{}
	for id := range s.listed {
		name, _, _ := strings.Cut(id, "~")
		s.filed[name]++
	}
	v.Counts["reports listed, the background load's too"] = len(s.listed)
	for id, ack := range s.acked {
		v.hold("report", s.listed[id] == ack.Sum, "%s was acknowledged as %s, and is listed as %q", id, ack.Sum, s.listed[id])
	}
}

// checkReads relies on the clerk, which reads only what it has seen acknowledged.
func (s *store) checkReads(v *Verdict, lines []diary.Line) {
	for _, l := range lines {
		switch ack := s.acked[l.Who]; {
		case l.Ev == "put" && l.Status == 409:
			v.Counts["conflicts refused"]++
			v.hold("report", l.Sum != ack.Sum, "%s conflicts with itself", l.Who)
		case l.Ev == "get" && (l.Status == 0 || (l.Status == 503 || l.Status == 429) && l.RetryMs > 0):
			v.Counts["reads that gave an error"]++
		case l.Ev == "get" && l.Status == 401 && v.stepped(fmt.Sprint("coordinator-", l.Node), l.Began, l.T):
			v.Counts["reads refused as expired by a stepped clock"]++
		case l.Ev == "get":
			v.Counts["reads that gave the report"]++
			v.hold("report", l.Status == 200 && l.Sum == ack.Sum, "coordinator %d answered %d %q for %s, which was acknowledged", l.Node, l.Status, l.Sum, l.Who)
		}
	}
}

// checkFollower holds one listing, continued at random coordinators all through the faults, to the final one.
func (s *store) checkFollower(v *Verdict, lines []diary.Line) {
	acks := slices.SortedFunc(maps.Values(s.acked), func(a, b diary.Line) int { return int(a.T - b.T) })
	seen, final := map[string]bool{}, s.listings[0]
	for _, l := range lines {
		switch l.Ev {
		case "followed":
			v.hold("report", len(seen) < len(final) && final[len(seen)] == l.Who+" "+l.Sum, "%s is out of place in a listing that was followed", l.Who)
			seen[l.Who] = true
		case "followed to the end":
			v.Counts["pages that claimed to be complete"]++
			for ; len(acks) > 0 && acks[0].T < l.Began; acks = acks[1:] {
				v.hold("report", seen[acks[0].Who], "coordinator %d ended a listing without %s", l.Node, acks[0].Who)
			}
		}
	}
}

// checkOutside holds the bucket's rows and the webhooks to the listing, in a record that has them.
func (s *store) checkOutside(v *Verdict, lines []diary.Line) {
	if !slices.ContainsFunc(lines, func(l diary.Line) bool { return l.Ev == "bucket" }) {
		return
	}
	told, rows, final := map[string]bool{}, map[string]string{}, s.listings[0]
	for _, l := range lines {
		switch l.Ev {
		case "webhook":
			v.Counts["webhooks: "+l.What]++
			v.hold("webhooks", l.Failed == "", "%s of %s: %s", l.What, l.Who, l.Failed)
			if l.What == "report.stored" {
				told[l.Who] = true
				v.hold("webhooks", s.listed[l.Who] == l.Sum, "%s was told as %s, and is listed as %q", l.Who, l.Sum, s.listed[l.Who])
			}
		case "row":
			v.Counts["rows in the bucket"]++
			inPlace := l.Count >= 1 && l.Count <= len(final) && final[l.Count-1] == l.Who+" "+s.listed[l.Who]
			v.hold("sealed", inPlace, "%s has %s at %d, and the listing has not %s", l.What, l.Who, l.Count, l.Failed)
			v.hold("sealed", rows[l.Who] == "", "%s is in %s and in %s", l.Who, l.What, rows[l.Who])
			rows[l.Who] = l.What
		}
	}
	v.hold("audit", len(rows) > 0, "nothing was sealed")
	for id := range s.listed {
		v.hold("webhooks", told[id], "%s is stored, and no webhook had said so by the end", id)
	}
}

// checkStays allows no more reports than stays, under whatever ids.
func (s *store) checkStays(v *Verdict, call string, runs []*run) {
	stays := map[string]int{}
	for _, r := range runs {
		stays[r.party]++
	}
	for party, n := range stays {
		v.hold("report", s.filed[call+"/"+party] <= n, "%s/%s has %d reports listed, after %d stays", call, party, s.filed[call+"/"+party], n)
	}
}

func (s *store) checkPartysReport(v *Verdict, call string, r *run) {
	if r.report == nil {
		v.hold("report", v.harmed(r.party, r.joined, r.ended+time.Minute), "%s/%s never finished", call, r.party)
		return
	}
	v.Counts["reports acknowledged"]++
	v.hold("report", r.report.Failed == "", "%s/%s: %s", call, r.party, r.report.Failed)
	v.hold("report", s.listed[cmp.Or(r.report.Who, call+"/"+r.party)] == r.report.Sum, "%s/%s is not listed as Hangup returned it", call, r.party)
	v.measure("hang-up", r.report.T-r.ended)
}
