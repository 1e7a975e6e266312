//go:build !linux

package need

func mayMakeNetworks() bool { return false }
