package driver

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/harborline/harborline/internal/driver/transport"
	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/wait"
)

// afterICMP keeps a socket that fails at once from spinning us.
const afterICMP = 20 * time.Millisecond

// noticeUnwatched follows each answer or failure, and a lapse of the digests.
func (d *Driver) noticeUnwatched() {
	for index, l := range d.meeting.unwatched {
		if d.meeting.watchKey != nil && d.greeter.WatchesByUDP(index) {
			l.open()
		}
	}
}

// watched says whether a coordinator's watch by UDP can be relied on.
func (d *Driver) watched(index int, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.greeter.WatchedByUDP(index, ok); !ok {
		d.greeter.WatchAll()
		d.noticeUnwatched()
	}
}

// watchByUDP begins when the coordinator first has no room for this party, or fails it. It goes on for as long as the network does, but rests while the party has digests.
func (d *Driver) watchByUDP(ctx context.Context, on transport.Interface, index int) {
	for try := 0; d.awaitUnwatched(ctx, index); try++ {
		if conn, err := on.DialUDP(ctx, d.config.Coordinators[index], try); err == nil {
			d.watchFrom(ctx, conn, index)
		} else {
			d.watched(index, false)
			wait.For(ctx, meet.WatchEvery)
		}
	}
}

func (d *Driver) awaitUnwatched(ctx context.Context, index int) bool {
	d.mu.Lock()
	if d.greeter.Calm() && d.meeting.unwatched[index].isOpen() {
		d.meeting.unwatched[index] = make(latch)
	}
	unwatched := d.meeting.unwatched[index]
	d.mu.Unlock()
	select {
	case <-unwatched:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// watchFrom returns once the party is calm, or if the coordinator has long been silent, as its name may stand for another address by then.
func (d *Driver) watchFrom(ctx context.Context, conn net.Conn, index int) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var watch signalling.Watch
	random, began, b := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), time.Now(), make([]byte, meet.WatchSize+meet.MaxProof)
	for ctx.Err() == nil {
		if now := time.Since(began); now >= watch.Due {
			if watch.Lost() {
				return
			}
			d.mu.Lock()
			key, calm := d.meeting.watchKey, d.greeter.Calm()
			d.mu.Unlock()
			if calm {
				return
			} else if conn.Write(watch.Next(now, random, key)); watch.Silent() {
				d.watched(index, false)
			}
		}
		conn.SetReadDeadline(began.Add(watch.Due))
		switch n, err := conn.Read(b); {
		case errors.Is(err, os.ErrDeadlineExceeded):
		case err != nil: // an ICMP error, which the socket reports once
			wait.For(ctx, afterICMP)
		case watch.Receive(time.Since(began), random, b[:n]):
			d.watched(index, !watch.Silent())
		default:
			if h, err := wire.ParseHeader(b[:n]); err == nil && h.Type == wire.TypeNotice {
				d.fromSocket(wire.Datagram{Data: b[:n]})
			} else if watch.Silent() {
				d.watched(index, false)
			}
		}
	}
}
