package driver

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/harborline/harborline/internal/driver/transport"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/wait"
)

// rewatchAfter is the first wait for an answer to a watch by UDP. It doubles, since a fleet's parties may all be waiting.
const rewatchAfter = 500 * time.Millisecond

// afterICMP keeps a socket that fails at once from spinning us.
const afterICMP = 20 * time.Millisecond

// noticeUnwatched follows each answer or failure.
func (d *Driver) noticeUnwatched() {
	for index, l := range d.meeting.unwatched {
		if d.meeting.watchKey != nil && d.greeter.Unwatched(index) {
			l.open()
		}
	}
}

// watchByUDP begins when the coordinator first has no room for this party, or fails it, and goes on for as long as the network does.
func (d *Driver) watchByUDP(ctx context.Context, on transport.Interface, index int) {
	select {
	case <-d.meeting.unwatched[index]:
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		if conn, err := on.DialUDP(ctx, d.config.Coordinators[index]); err == nil {
			d.watchFrom(ctx, conn)
		} else {
			wait.For(ctx, meet.WatchEvery)
		}
	}
}

// watchFrom returns if the coordinator has long been silent, as its name may stand for another address by then.
func (d *Driver) watchFrom(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	socket, b := rand.Uint32(), make([]byte, meet.WatchSize)
	cookie, refused := uint64(0), false
	for counter, patience := uint32(1), rewatchAfter; patience < 4*meet.WatchEvery && ctx.Err() == nil; counter++ {
		d.mu.Lock()
		key := d.meeting.watchKey
		d.mu.Unlock()
		sent := meet.NewWatch(key, socket, counter, cookie)
		conn.Write(sent)
		conn.SetReadDeadline(time.Now().Add(min(patience, meet.WatchEvery) - rand.N(rewatchAfter/2)))
		answered := false // only once, so that nothing that comes can put off the next watch
		for patience *= 2; ctx.Err() == nil; {
			n, err := conn.Read(b)
			if errors.Is(err, os.ErrDeadlineExceeded) {
				break
			} else if err != nil { // an ICMP error, which the socket reports once
				wait.For(ctx, afterICMP)
			} else if fresh, taken, ok := meet.ReadWatchAnswer(key, sent, b[:n]); ok && !answered {
				if cookie, answered = fresh, true; taken {
					patience, refused = rewatchAfter, false
					conn.SetReadDeadline(time.Now().Add(meet.WatchEvery - rand.N(meet.WatchEvery/4)))
				} else if refused = !refused; refused {
					break // to show the cookie at once, though not twice running
				}
			} else if h, err := wire.ParseHeader(b[:n]); err == nil && h.Type == wire.TypeNotice {
				d.fromSocket(wire.Datagram{Data: b[:n]})
			}
		}
	}
}
