// Package overview is an operator's view of a cluster: what every coordinator
// says, put together. `harborline status` prints it and the fleet page draws it.
package overview

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/table"
)

// patience allows for a handshake and two requests across the world.
const patience = 3 * time.Second

// A Fleet is a cluster at one moment. Troubles is empty if all is well.
type Fleet struct {
	Coordinators []Coordinator `json:"coordinators"`
	Regions      []Region      `json:"regions"`
	Troubles     []string      `json:"troubles"`
	// Unknown is the one of the Troubles that says why some coordinators are not listed, if any are not.
	Unknown string `json:"-"`
	// Advice is for what makes calls worse, but stops none.
	Advice string `json:"advice,omitempty"`
	// Notes say why relays turn parties away, while others can take them.
	Notes []string `json:"notes,omitempty"`
}

// A Coordinator is one coordinator's answer. Its State is "leader", "ready", "not ready" or "unreachable". Why explains the last two,
// and otherwise says why it cannot use the object storage, if it cannot.
type Coordinator struct {
	Addr string `json:"addr"`
	// Cell is set if there is a map of them.
	Cell  string `json:"cell,omitempty"`
	State string `json:"state"`
	Why   string `json:"why,omitempty"`
	// Troubles are what an operator must mend there, though it carries on.
	Troubles []string `json:"troubles,omitempty"`
	// Refusal is set if it would not show its table to this token.
	Refusal error `json:"-"`
	table   []table.Entry
	trust   string
	// cells stands for its map, and away are those that it does not hear.
	cells    string
	away     []string
	secrets  map[string]string
	id, size int
	// dialled is where the operator reached it, if Addr is what its peers know it by.
	dialled string
}

// Ready reports whether it can set up calls and store reports.
func (c Coordinator) Ready() bool { return c.State != "not ready" && c.State != "unreachable" }

// Complaints returns all that is wrong with it, as far as it can tell by itself.
func (c Coordinator) Complaints() (all []string) {
	for _, text := range c.Troubles {
		all = append(all, fmt.Sprintf("coordinator %s: %s", c.Addr, text))
	}
	if !c.Ready() {
		return append(all, fmt.Sprintf("coordinator %s is %s", c.Addr, c.State))
	} else if c.Why != "" {
		return append(all, fmt.Sprintf("coordinator %s cannot use the object storage", c.Addr))
	}
	return all
}

// A Region adds up those of its relays that are not silent. A call that has a
// spare path, or several relays, holds a seat on each.
type Region struct {
	Name     string  `json:"name"`
	Seated   int     `json:"seated"`
	Capacity int     `json:"capacity"`
	Free     int     `json:"free"` // for new calls
	Relays   []Relay `json:"relays"`
}

// A Relay is a line of the table.
// Its State is "ok", "full", "draining", "unhealthy" or "silent". The table
// gives no health both to a silent relay and to one that loses 5%, so "silent" is either.
type Relay struct {
	table.Entry
	State string `json:"state"`
}

// Gather asks all the coordinators at once. It needs an operator's token, or a node's client.
// It may be given the cell that each ought to be of.
func Gather(ctx context.Context, c *client.Client, addrs []string, token string, cells ...string) Fleet {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers := make([]Coordinator, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		asking.Go(func() { answers[i] = ask(ctx, c, addr, token) })
	}
	asking.Wait()
	for i, cell := range cells {
		answers[i].expect(cell)
	}
	return combine(answers)
}

func ask(ctx context.Context, c *client.Client, addr, token string) Coordinator {
	answer := Coordinator{Addr: addr, State: "ready"}
	status, err := c.Status(ctx, addr)
	answer.id, answer.size, answer.secrets = status.ID, status.Size, status.Secrets
	answer.Cell, answer.cells, answer.away = status.Cell, status.Map, status.Away
	if answer.Troubles, answer.trust = status.Troubles, status.Trust; err == nil {
		answer.table, err = c.Relays(ctx, addr, token)
	}
	switch {
	case client.Final(err):
		answer.State, answer.Why, answer.Refusal = "unreachable", err.Error(), err
	case err != nil:
		answer.State, answer.Why = "unreachable", err.Error()
	case !status.Ready:
		answer.State, answer.Why = "not ready", status.Why
	case status.Leader:
		answer.State, answer.Why = "leader", status.Why
	default:
		answer.Why = status.Why
	}
	return answer
}

func combine(coordinators []Coordinator) Fleet {
	f := Fleet{Coordinators: coordinators, Regions: []Region{}, Troubles: []string{}}
	trouble := func(format string, args ...any) { f.Troubles = append(f.Troubles, fmt.Sprintf(format, args...)) }
	// One that fell silent as it drained has left on purpose.
	relays := slices.DeleteFunc(newest(coordinators), func(e table.Entry) bool { return e.Draining && e.Health == 0 })
	heard := func(e table.Entry) bool { return e.Health > 0 }
	for _, c := range coordinators {
		f.Troubles = append(f.Troubles, c.Complaints()...)
		if c.Ready() && slices.ContainsFunc(relays, heard) && !slices.ContainsFunc(c.table, heard) {
			trouble("coordinator %s hears no relay: is it in their --url?", c.Addr)
		}
	}
	answered := slices.DeleteFunc(slices.Clone(coordinators), func(c Coordinator) bool { return c.trust == "" })
	if i := slices.IndexFunc(answered, func(c Coordinator) bool { return c.trust != answered[0].trust }); i > 0 {
		trouble("coordinators %s and %s trust different keys or relays: give every one the same trust files", answered[0].Addr, answered[i].Addr)
	}
	f.Troubles = append(f.Troubles, slices.Concat(secretsDiffer(coordinators), cellTroubles(answered))...)
	f.Advice = table.ClockAdvice(relays)
	for _, e := range relays {
		if n := len(f.Regions); n == 0 || f.Regions[n-1].Name != e.Region {
			f.Regions = append(f.Regions, Region{Name: e.Region})
		}
		region, relay := &f.Regions[len(f.Regions)-1], Relay{e, stateOf(e.Load)}
		region.add(relay)
		if relay.State == "silent" || relay.State == "unhealthy" {
			trouble("relay %q is %s", e.ID, relay.State)
		}
	}
	f.Troubles, f.Notes = append(f.Troubles, shortages(f.Regions)...), notes(f.Regions)
	if len(f.Regions) == 0 {
		trouble("no relay is listed")
	}
	return f
}

func secretsDiffer(coordinators []Coordinator) []string {
	holders := map[string]Coordinator{}
	for _, c := range coordinators {
		for name, digest := range c.secrets {
			if other, ok := holders[name]; ok && other.secrets[name] != digest {
				return []string{fmt.Sprintf("coordinators %s and %s have different secrets in keys.json: change it in one folder, and give that to every one", other.Addr, c.Addr)}
			}
			holders[name] = c
		}
	}
	return nil
}

func (r *Region) add(relay Relay) {
	r.Relays = append(r.Relays, relay)
	if relay.State != "silent" {
		r.Seated += relay.Calls
		r.Capacity += relay.Capacity
		r.Free += relay.Admits(table.NewCall)
	}
}

// newest returns each relay once, by region. A relay is silent only if no
// coordinator hears it, since it may be a coordinator that is cut off.
func newest(coordinators []Coordinator) []table.Entry {
	best := map[string]table.Entry{}
	for _, c := range coordinators {
		for _, e := range c.table {
			old, known := best[e.ID]
			newer := cmp.Or(cmp.Compare(e.Boot, old.Boot), cmp.Compare(e.Seq, old.Seq), cmp.Compare(e.Health, old.Health)) > 0
			if !known || newer {
				best[e.ID] = e
			}
		}
	}
	return slices.SortedFunc(maps.Values(best), func(a, b table.Entry) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(len(a.ID), len(b.ID)), cmp.Compare(a.ID, b.ID))
	})
}

func stateOf(l table.Load) string {
	switch {
	case l.Health == 0:
		return "silent"
	case l.Draining:
		return "draining"
	case l.Health < table.PoorHealth:
		return "unhealthy"
	case l.Admits(table.NewCall) == 0:
		return "full"
	}
	return "ok"
}
