package doctor

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/driver/transport"
	"github.com/harborline/harborline/internal/endpoint/precall"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/wait"
)

// probe tries every target from one socket, which is what shows the kind of NAT.
func probe(ctx context.Context, in transport.Interface, claims auth.Claims, targets []precall.Target) Network {
	var mu sync.Mutex
	began, network, check := time.Now(), Network{Name: in.Name}, precall.New(0, targets)
	socket, err := transport.Open(in, claims.Pin.ClientTLS(auth.Relay), func(d wire.Datagram) {
		now := time.Since(began)
		mu.Lock()
		defer mu.Unlock()
		check.Take(now, d)
	})
	if err != nil {
		return network // it has just gone down, and so reaches nothing
	}
	defer socket.Close()
	network.Local = socket.Local()
	for ctx.Err() == nil {
		var due []wire.Datagram
		mu.Lock()
		next, done := check.Step(time.Since(began), func(d wire.Datagram) { due = append(due, d) })
		network.Ways = check.Ways()
		mu.Unlock()
		if done {
			break
		}
		for _, d := range due {
			socket.Send(d)
		}
		wait.For(ctx, next-time.Since(began))
	}
	return network
}
