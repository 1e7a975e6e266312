package archive

// OpenOffline opens a stay in an archive that has no log yet.
func (a *Archive) OpenOffline(now int64, id string) error {
	return a.update(a.db.NewIndexedBatch(), func(c *change) error { return c.submitStays(now, []byte(id+"\n")) })
}
