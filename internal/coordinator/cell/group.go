package cell

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/sys/wait"
)

// The roster is a Raft group of its own, so that a store which is full, refilling or shut holds up no call.

const (
	// Folder is in the data folder, and Path is under reports.PeerPrefix.
	Folder, Path = "roster", "roster/"
	// CommitPatience outlasts an election. testifyPatience is as long as the leader would still take a testimony.
	CommitPatience, testifyPatience = 3 * time.Second, 2 * time.Second
)

// Open reads the roster from the disk, and joins its group.
func (c *Cell) Open() (err error) {
	dir := filepath.Join(c.dir, Folder)
	_, absent := os.Stat(dir)
	c.blank = absent != nil
	c.group, err = consensus.OpenGroup(consensus.Config{
		Name: "roster", Path: Path, Dir: dir,
		Peers: c.peers, ID: c.id, TLS: c.keys.ClientTLS(auth.Coordinator), Log: c.log, Skew: c.skew,
	}, c)
	if err == nil {
		c.asker = client.ForNode(c.keys, c.group.Dial)
	}
	return err
}

// Close is for a cell that was opened.
func (c *Cell) Close() error {
	c.asker.Close()
	return c.group.Close()
}

// Group is the roster's.
func (c *Cell) Group() *consensus.Group { return c.group }

// Asker speaks to the other members.
func (c *Cell) Asker() *client.Client { return c.asker }

var (
	// ErrNoMajority is wrapped by NoMajority's errors.
	ErrNoMajority = errors.New("waiting for a majority of the coordinators")
	errOutdated   = errors.New("this coordinator's keys.json is old: another has retired the fleet key that it would make tickets with")
)

// NoMajority adds the cause, if one is known.
func NoMajority(why error) error {
	if why == nil {
		return ErrNoMajority
	}
	return fmt.Errorf("%w: %w", ErrNoMajority, why)
}

// Commit returns once some entries are in the log, and in this coordinator's roster.
func (c *Cell) Commit(ctx context.Context, entries ...roster.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, CommitPatience)
	defer cancel()
	_, index, err := c.group.Propose(ctx, roster.Encode(entries...))
	if err == nil {
		err = c.group.Await(ctx, index)
	}
	if err != nil && !errors.Is(err, consensus.ErrBusy) {
		return NoMajority(err)
	}
	return err
}

// propose does not wait. The registrar proposes again what is lost.
func (c *Cell) propose(entries []roster.Entry) {
	if len(entries) > 0 && c.group.Err() == nil {
		go c.group.Propose(context.Background(), roster.Encode(entries...))
	}
}

// CatchUp returns once this coordinator's roster has all that was committed before.
func (c *Cell) CatchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, CommitPatience)
	defer cancel()
	if err := c.group.CatchUp(ctx); err != nil {
		return NoMajority(err)
	}
	return c.behind()
}

// Leading returns the term in which this coordinator leads the roster, if it does.
func (c *Cell) Leading() (term uint64, ok bool) {
	leader, term := c.group.Leader()
	return term, leader == c.id && c.behind() == nil
}

// ProposeInTerm commits an entry in that term, or not at all.
func (c *Cell) ProposeInTerm(ctx context.Context, term uint64, e roster.Entry) error {
	return c.decide(ctx, term, e)
}

func (c *Cell) decide(ctx context.Context, term uint64, entries ...roster.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, CommitPatience)
	defer cancel()
	_, err := c.group.ProposeInTerm(ctx, term, roster.Encode(entries...))
	return err
}

// tickRegistrar is the registrar's timer.
func (c *Cell) tickRegistrar(ctx context.Context, relays []string) {
	for filled := c.listKeys(time.Now()); wait.For(ctx, roster.TellEvery); filled = c.listKeys(filled) {
		term, leads := c.Leading()
		if !leads {
			term = 0
		}
		earliest := time.Duration(c.group.Dates().Earliest.UnixNano())
		var proposals, verdicts []roster.Entry
		c.With(func(d *registrar.Registrar, _ time.Duration) {
			c.keepDate()
			d.Expect(relays, c.blank)
			d.Lead(c.Now(), term)
			proposals, verdicts = d.Tick(c.Now(), earliest)
		})
		if c.propose(proposals); len(verdicts) > 0 {
			go c.decide(ctx, term, verdicts...)
		}
	}
}

// Unfit says why this coordinator must not answer a Hello, if it must not.
func (c *Cell) Unfit() error {
	if c.outdated.Load() {
		return errOutdated
	}
	return c.behind()
}

// Events is webhooks.Outbox's.
func (c *Cell) Events(after uint64, most int) []roster.Event {
	return Read(c, func(all *roster.State) []roster.Event { return all.Events(after, most) })
}

// Webhooks is webhooks.Outbox's.
func (c *Cell) Webhooks() (upTo uint64, progress []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.registrar.Roster().Webhooks()
}

// Unready says why a call could not be set up here now, if it could not.
func (c *Cell) Unready() (err error) {
	if err := c.group.Err(); err != nil {
		return fmt.Errorf("the roster: %w", err)
	}
	c.With(func(d *registrar.Registrar, now time.Duration) { err = cmp.Or(d.Roster().Unready(), d.Counting(now)) })
	return cmp.Or(c.Unvetted(), err)
}
