package archive

import "errors"

// Discard empties the archive. Only the count of its writes is left.
func (a *Archive) Discard() error {
	return a.update(a.db.NewBatch(), func(c *change) error {
		c.State = State{}
		return errors.Join(c.batch.DeleteRange([]byte{0}, stateKey, nil), c.batch.DeleteRange([]byte{stateKey[0] + 1}, []byte{0xff}, nil))
	})
}
