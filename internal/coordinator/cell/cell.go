// Package cell is one coordinator's copy of a roster: its registrar, the lock and the clock that the registrar is used under,
// and the Raft group that orders it. It decides what a Hello is answered with. It serves no HTTP, and knows nothing of the store.
package cell

import (
	"cmp"
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/mirror"
	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/relays"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/sys/ration"
)

// MaxTokenLife is how long after it was made a token can still join, unless Config says less. Its ticket lasts a day longer.
const MaxTokenLife = meet.RemovalLife - 24*time.Hour

// Config describes one member of a cell.
type Config struct {
	// Name is the cell's among others, and empty for cell 0.
	Name string
	// Removed, if set, is given the notifications of each removal as it is applied. It must not call back.
	Removed func([]meet.Notification)
	// ID is this coordinator's place among Peers.
	ID    int
	Peers []string
	// Dir is the coordinator's data folder.
	Dir  string
	Keys *auth.Keys
	// Relays are the whole fleet's. If it is nil, the cell has a table of its own.
	Relays *relays.Table
	// TokenLife, if 0, is MaxTokenLife.
	TokenLife time.Duration
	// Date, if set, is the coordinators' agreed one.
	Date func() time.Time
	// Whole is the history that this disk had all of, if it is the one that a change of size kept.
	Whole time.Duration
	// Busy, if set, says whether this member has more to do than it can. It is called only by Run.
	Busy func() bool
	// Skew is consensus.Config's.
	Skew time.Duration
	Log  *slog.Logger
}

// A Cell is safe for concurrent use. Until it has been opened, only what reads or applies its own copy of the roster may be used.
type Cell struct {
	id        int
	peers     []string
	dir       string
	keys      *auth.Keys
	tokenLife time.Duration
	skew      time.Duration
	log       *slog.Logger
	group     *consensus.Group
	// asker speaks to the peers.
	asker *client.Client

	born time.Time
	// date is the coordinators', and stepped is how far it has been found to be from the clock that began at born.
	date    func() time.Time
	stepped atomic.Int64

	// errands are the parties' way to mu, so that the log, the other registrars and the relays wait behind only one batch of them.
	errands   errands
	mu        sync.Mutex
	registrar *registrar.Registrar
	held      map[place]*hold
	// unreadable is set once the log has had an entry that this release cannot apply.
	unreadable atomic.Pointer[error]
	// misfitAt is when a relay of another protocol last reported, by Steady.
	misfitAt    atomic.Int64
	misfitCalls [1 << 14]atomic.Int64
	// joins are counted from the log, so they are the whole cluster's.
	joins ration.Rate[Holder]

	watches udpWatches
	spare   spare
	removed func([]meet.Notification)
	// queued says, for each coordinator, that the registrar has a batch for it.
	queued []chan struct{}

	// vetted is closed once another coordinator has been heard. outdated is set if one has retired the fleet key
	// that this one makes tickets with, and keysAhead is by how many generations any is ahead.
	vetted     chan struct{}
	markVetted sync.Once
	outdated   atomic.Bool
	keysAhead  atomic.Int32
	// cutOff ends the watches.
	cutOff atomic.Pointer[chan struct{}]

	// blank says that the coordinator started with an empty disk, and whole is Config's.
	blank bool
	whole time.Duration
	// unapplied is what Abandon was given, and salvaged is what has yet to be handed in.
	unapplied []consensus.Entry
	salvaged  salvaged
}

// New returns a cell with an empty roster.
func New(config Config) *Cell {
	keys := config.Keys
	c := &Cell{
		id: config.ID, peers: config.Peers, dir: config.Dir, keys: keys, tokenLife: config.TokenLife, skew: config.Skew, log: config.Log,
		removed: config.Removed, born: time.Now(), date: config.Date, whole: config.Whole, held: map[place]*hold{}, vetted: make(chan struct{}),
	}
	if c.spare.busy = config.Busy; c.date == nil {
		c.date = time.Now
	}
	c.registrar = registrar.New(registrar.Config{
		Cell: config.Name, ID: c.id, Coordinators: len(c.peers), Started: c.Now(), Queued: c.markQueued, TokenLife: c.tokenLife,
		Secret: keys.Secret, Fleet: keys.FleetKey(), Relays: config.Relays, ProvesRemovals: true,
	})
	for range c.peers {
		c.queued = append(c.queued, make(chan struct{}, 1))
	}
	c.joins.Every, c.joins.Burst = JoinEvery, JoinsAtOnce
	c.watches.Watches = mirror.NewWatches(registrar.WatchSecret(keys.Secret))
	c.cutOff.Store(new(make(chan struct{})))
	c.salvaged.open(filepath.Join(c.dir, Folder, salvageFile), c.log)
	return c
}

// Run does the cell's own work until ctx ends. It expects the relays that are listed to report, and reaches parties by send.
func (c *Cell) Run(ctx context.Context, listed []string, send mirror.Send) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { c.tickRegistrar(ctx, listed) })
	running.Go(func() { c.testify(ctx) })
	running.Go(func() { c.shareNotes(ctx) })
	running.Go(func() { c.noticeCutOff(ctx) })
	running.Go(func() { c.tellWatches(ctx, send) })
	running.Go(func() { c.keepWatches(ctx, filepath.Join(c.dir, watchesFile), send) })
}

// Date is the coordinators'.
func (c *Cell) Date() time.Time { return c.date() }

// TokenLife is how long after it was made a token can still join.
func (c *Cell) TokenLife() time.Duration { return cmp.Or(c.tokenLife, MaxTokenLife) }

// Steady never steps, whatever is done to the date.
func (c *Cell) Steady() time.Duration { return time.Duration(c.born.UnixNano()) + time.Since(c.born) }

// Now is the registrar's time. It steps only when the registrar is replaced.
func (c *Cell) Now() time.Duration { return c.Steady() + time.Duration(c.stepped.Load()) }

// mostDrift is how wrong the registrar's date may be: no more than parties allow each other's tokens.
const mostDrift = 10 * time.Second

// keepDate starts the registrar again if the date has been put right, since all that it remembers is dated wrongly. It needs the lock.
func (c *Cell) keepDate() {
	before := c.Now()
	if date := time.Duration(c.Date().UnixNano()); date < before-mostDrift || date > c.Now()+mostDrift {
		c.stepped.Add(int64(date - before))
		c.registrar.Restart(c.Now())
		c.wakeAll()
	}
}

// With runs a function on the registrar, at the registrar's time.
func (c *Cell) With(f func(d *registrar.Registrar, now time.Duration)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(c.registrar, c.Now())
}

// Read returns what a function makes of the roster.
func Read[T any](c *Cell, f func(*roster.State) T) T {
	c.mu.Lock()
	defer c.mu.Unlock()
	return f(c.registrar.Roster())
}

func seconds(t time.Duration) int64 { return int64(t / time.Second) }

// KeptUntil returns the second after which nothing that a removal voids is of use.
func (c *Cell) KeptUntil(asOf int64) int64 {
	if c.tokenLife == 0 {
		return asOf + seconds(meet.RemovalLife)
	}
	return max(asOf+seconds(c.tokenLife), c.Date().Unix()) + seconds(roster.PastLife)
}

func dateOf(t time.Duration) time.Time { return time.Unix(0, int64(t)).UTC() }
