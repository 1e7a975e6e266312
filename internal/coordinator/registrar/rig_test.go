package registrar_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/proving/quorum"
	"github.com/harborline/harborline/internal/proving/timeline"
)

const noon = 12 * time.Hour

// A cluster is three registrars on one log, in virtual time from noon. The first leads.
type cluster struct {
	timeline.Timeline
	t         *testing.T
	nodes     [3]*node
	group     *quorum.Group
	noteBytes int
	stays     uint64
}

type node struct {
	c         *cluster
	registrar *registrar.Registrar
	// cut is set for one that cannot reach the others.
	cut   bool
	woken []string
}

func (n *node) Registrar() *registrar.Registrar { return n.registrar }
func (n *node) Now() time.Duration              { return n.c.now() }
func (n *node) Reachable() bool                 { return !n.cut }

func (n *node) Wake(a registrar.Applied) {
	for _, w := range a.Wake {
		n.woken = append(n.woken, w.Party)
	}
}

func newCluster(t *testing.T, noteBytes int) *cluster {
	c := &cluster{t: t, noteBytes: noteBytes}
	var members []quorum.Member
	for i := range c.nodes {
		c.nodes[i] = &node{c: c}
		c.boot(i, nil)
		members = append(members, c.nodes[i])
	}
	c.group = quorum.Start(members, 0, time.Millisecond, c.After)
	return c
}

func (c *cluster) now() time.Duration  { return noon + c.Now() }
func (c *cluster) run(d time.Duration) { c.Run(c.Now() + d) }

func newRegistrar(config registrar.Config, now time.Duration) *registrar.Registrar {
	config.Secret, config.Fleet = []byte("secret"), ticket.NewFleetKey([]byte("fleet"))
	d := registrar.New(config)
	for _, region := range []string{"eu", "us"} {
		d.Relay(now, entry(region))
	}
	return d
}

func (c *cluster) boot(i int, disk *roster.State) {
	c.nodes[i].registrar = newRegistrar(registrar.Config{ID: i, Coordinators: len(c.nodes), Roster: disk, NoteBytes: c.noteBytes, Started: c.now()}, c.now())
}

// restart stops and starts them all, and waits for a leader.
func (c *cluster) restart() {
	for i, n := range c.nodes {
		c.boot(i, n.registrar.Roster())
		c.group.Restart(i)
	}
	c.run(2 * time.Second)
}

// wipe does so with empty disks.
func (c *cluster) wipe() {
	for i := range c.nodes {
		c.boot(i, nil)
		c.group.Wipe(i)
	}
	c.run(2 * time.Second)
}

func (c *cluster) remove(party string, at time.Duration) {
	c.group.Remove(c.now(), meet.Removal{Call: "c1", Party: party, At: int64(at / time.Second)})
}

// told returns a party's events, as the webhooks would tell them.
func (c *cluster) told(party string) (all []string) {
	for _, e := range c.nodes[0].registrar.Roster().Events(0, 1000) {
		if e.Party == party && e.Left == "" {
			all = append(all, fmt.Sprint("joined ", e.Returns))
		} else if e.Party == party {
			all = append(all, fmt.Sprint(e.Left, " ", e.Returns))
		}
	}
	return all
}

func (c *cluster) wantTold(party string, want ...string) {
	c.t.Helper()
	if got := c.told(party); !slices.Equal(got, want) {
		c.t.Errorf("told %q of %s, want %q", got, party, want)
	}
}

func entry(region string) table.Entry {
	return table.Entry{ID: region + "-0", Region: region, Addr: netip.MustParseAddrPort("192.0.2.1:7000"), Load: table.Load{Capacity: 10, Health: 1}}
}

// A guest is one stay. It takes each place that it is given, and greets one registrar.
type guest struct {
	registrar.Caller
	meet.Hello
	c  *cluster
	at int
}

func (c *cluster) dial(party, device string) *guest {
	c.stays++
	return &guest{
		registrar.Caller{Call: "c1", Party: party, Issued: c.now() - time.Minute, Expires: c.now() + time.Hour},
		meet.Hello{Region: "eu", Stay: c.stays, Device: []byte(device), Key: []byte(party), Note: note(1)}, c, 0,
	}
}

func note(version uint64) meet.Note { return meet.Note{Version: version, Where: []byte{byte(version)}} }

// say takes long enough for a commit, however long the Hello would be held.
func (g *guest) say() (registrar.Answer, meet.Welcome) {
	c, n := g.c, g.c.nodes[g.at]
	c.t.Helper()
	a, err := n.registrar.Hello(c.now(), g.Caller, g.Hello)
	if err != nil {
		c.t.Fatal(err)
	}
	n.woken = append(n.woken, a.Wake...)
	if c.group.Propose(n, a.Propose); len(a.Propose) > 0 {
		c.run(5 * time.Millisecond)
	}
	w := n.registrar.Welcome(c.now(), g.Caller, g.Hello)
	if w.Place != nil {
		g.Place = w.Place
		g.Note.Version++
	}
	g.Replaces = w.Replaces
	return a, w
}

// ask says Hello until it is let in or refused, for as long as a roll may take. The others check in meanwhile.
func (g *guest) ask(others ...*guest) (w meet.Welcome) {
	g.c.t.Helper()
	for range 120 {
		if _, w = g.say(); !w.Pending {
			break
		}
		g.c.run(100 * time.Millisecond)
		for _, o := range others {
			o.say()
		}
	}
	return w
}

// enter gets a place, and shows it.
func (g *guest) enter(others ...*guest) meet.Welcome {
	g.c.t.Helper()
	w := g.ask(others...)
	if w.Place == nil {
		g.c.t.Fatalf("%s was not let in: %+v", g.Party, w)
	}
	g.say()
	return w
}

func (g *guest) holder() meet.Holder { return meet.HolderOf(g.Party, g.Device) }

// talk has some guests check in each minute.
func (c *cluster) talk(minutes int, all ...*guest) {
	for range minutes {
		c.run(time.Minute)
		for _, g := range all {
			g.say()
		}
	}
}
