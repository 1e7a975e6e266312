package ledger

import "time"

// HungUpAt returns when the stay hung up, by its own clock, if it has said so.
func (a *Account) HungUpAt() (time.Duration, bool) { return a.theirs.Left.At, a.theirs.Leaving }
