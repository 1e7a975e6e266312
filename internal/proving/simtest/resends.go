package simtest

// CountOnlyResends is the World's. Call it before the call runs.
func (c *Call) CountOnlyResends() { c.world.CountOnlyResends() }
