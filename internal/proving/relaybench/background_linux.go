package relaybench

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"sync"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/lab/plumb"
)

// A Background loads a relay that somebody else runs with calls of browsers, through a card of its own. It keeps no core to itself.
type Background struct {
	network  *network
	cores    cores
	id, keys string
	running  sync.WaitGroup
}

// NewBackground must come before the relay starts, in that namespace. Its web port must follow addr's.
func NewBackground(space *plumb.Space, id string, addr netip.AddrPort, keysDir string) (*Background, error) {
	all, err := allowedCores()
	if err != nil {
		return nil, err
	}
	b := &Background{network: &network{relay: space, addr: addr, plain: true}, cores: cores{generators: all, sinks: all}, id: id, keys: keysDir}
	if b.network.parties, err = plumb.NewSpace(); err != nil {
		return nil, err
	}
	if err := b.network.connect(b.cores); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

// Start keeps so many calls going until the relay has ended, and then tells how they fared. A wrong packet is an error.
func (b *Background) Start(calls int, ended <-chan struct{}, tell func(Outcome, error)) {
	ctx, cancel := context.WithCancel(context.Background())
	b.running.Go(func() { <-ended; cancel() })
	b.running.Go(func() { tell(b.run(ctx, calls)) })
}

func (b *Background) run(ctx context.Context, calls int) (Outcome, error) {
	// They come as after a failure, since a relay that has restarted takes no others at first.
	r := &rig{Trial: Trial{Subject: Subject{Name: b.id}, Calls: calls, Browsers: 100}, dialect: native{wire.Failover}, network: b.network, cores: b.cores, checkEvery: 1}
	defer r.close()
	if err := r.gather(b.keys, b.id); err != nil {
		return Outcome{}, err
	}
	if err := r.buildParties(1, 1); err != nil {
		return Outcome{}, err
	}
	o, err := r.run(ctx, func(ctx context.Context) (Outcome, error) {
		err, start := r.seat(ctx), wallClock()
		if err == nil {
			pinned(func() { r.generators[0].run(ctx, period{start: start, counted: start, end: math.MaxInt64}) }, b.cores.generators...)()
		}
		r.counted = wallClock() - start
		return Outcome{}, err
	})
	if o.Wrong > 0 {
		err = fmt.Errorf("%d packets were wrong", o.Wrong)
	}
	return o, err
}

// Close waits for what was started.
func (b *Background) Close() {
	b.running.Wait()
	b.network.parties.Close()
}
