//go:build !linux || android

package steady

// stated has nothing to go by here. Android ends an application that asks.
func stated() (statement, bool) { return statement{}, false }
