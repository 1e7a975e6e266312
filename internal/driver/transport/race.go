package transport

import (
	"context"
	"errors"
	"time"
)

// HeadStart lets one way answer before the next spends a handshake on the same question. The figure is RFC 8305's.
const HeadStart = 250 * time.Millisecond

// An attempt is one way to connect.
type attempt func(context.Context) (*conn, error)

// errNoWay is from an attempt that had nothing to try, so any other's error says more.
var errNoWay = errors.New("there is no way to it")

// race returns the first connection that is made. Each attempt begins HeadStart after
// the one before it, or as soon as any has failed. If all fail, the error is the first's.
func race(ctx context.Context, attempts ...attempt) (*conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	won, failed, errs := make(chan *conn), make(chan struct{}, len(attempts)), make([]error, len(attempts))
	run := func(i int) {
		c, err := attempts[i](ctx)
		if err == nil {
			select {
			case won <- c:
				return
			case <-ctx.Done():
				c.Close()
				err = ctx.Err()
			}
		}
		errs[i] = err
		failed <- struct{}{}
	}
	for begun, over := 0, 0; over < len(attempts); {
		var next <-chan time.Time
		if begun < len(attempts) {
			go run(begun)
			begun, next = begun+1, time.After(HeadStart)
		}
		select {
		case c := <-won:
			return c, nil
		case <-failed:
			over++
		case <-next:
		}
	}
	for _, err := range errs {
		if err != errNoWay {
			return nil, err
		}
	}
	return nil, errNoWay
}
