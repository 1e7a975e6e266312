package transport

import (
	"errors"
	"time"
)

// tieLimit is hundreds of times what a tie takes that waits for nothing.
const tieLimit = time.Second

var errTieHangs = errors.New("the application's binder has not returned")

// lend gives the application a socket to tie, and gives up on a tie that takes too long: it may be waiting for the
// very call that waits for it. The tie has a descriptor of its own, so that ours can be closed meanwhile.
func (n *supplied) lend(socket uintptr) error {
	if n.overdue.Load() > 0 {
		return errTieHangs // so that they do not pile up
	}
	lent, release, err := duplicate(socket)
	if err != nil {
		return err
	}
	tied := make(chan error, 1)
	go func() {
		err := n.tie(lent)
		release()
		tied <- err
	}()
	select {
	case err := <-tied:
		return err
	case <-time.After(tieLimit):
	}
	n.overdue.Add(1)
	go func() {
		<-tied
		n.overdue.Add(-1)
	}()
	return errTieHangs
}
