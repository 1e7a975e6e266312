package transport

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/harborline/harborline/internal/sys/wait"
)

// HeadStart lets one way answer before the next spends a handshake on the same question. The figure is RFC 8305's.
const HeadStart = 250 * time.Millisecond

// An attempt is one way to connect.
type attempt func(context.Context) (*conn, error)

// errNoWay is from an attempt that had nothing to try, so any other's error says more.
var errNoWay = errors.New("there is no way to it")

// race returns the first connection that is made by a way that is not in doubt. Failing that, within doubtFor, it returns the one whose way
// failed longest ago. Each attempt begins HeadStart after the one before it, or as soon as any is over. If all fail, the error is the first's.
func race(ctx context.Context, attempts ...attempt) (*conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	decided := make(chan struct{})
	defer close(decided)
	won, failed, errs := make(chan *conn), make(chan struct{}, len(attempts)), make([]error, len(attempts))
	run := func(i int) {
		c, err := attempts[i](ctx)
		if err != nil {
			errs[i] = err
			failed <- struct{}{}
		}
		for mayPass(err) && wait.For(ctx, HeadStart) {
			c, err = attempts[i](ctx)
		}
		if err == nil {
			select {
			case won <- c:
			case <-decided:
				c.Close()
			}
		}
	}
	var spare *conn
	var settle <-chan time.Time
	for begun, over := 0, 0; over < len(attempts); {
		var next <-chan time.Time
		if begun < len(attempts) {
			go run(begun)
			begun, next = begun+1, time.After(HeadStart)
		}
		select {
		case c := <-won:
			if spare = likelier(spare, c); spare.doubted.IsZero() {
				return spare, nil
			}
			over, settle = over+1, time.After(max(time.Until(spare.made.Add(doubtFor)), overdue))
		case <-settle:
			return spare, nil
		case <-failed:
			over++
		case <-next:
		}
	}
	if spare != nil {
		return spare, nil
	}
	for _, err := range errs {
		if err != errNoWay {
			return nil, err
		}
	}
	return nil, errNoWay
}

// likelier keeps one of two connections, of which the first may be nil, and closes the other.
func likelier(a, b *conn) *conn {
	if a == nil || b.doubted.Before(a.doubted) {
		a, b = b, a
	}
	if b != nil {
		b.Close()
	}
	return a
}

// mayPass reports an error that a server gives while it restarts. Its way is tried again for as long as any other keeps the race open.
func mayPass(err error) bool {
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET)
}
