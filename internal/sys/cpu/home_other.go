//go:build !linux

package cpu

// Allowed is not known here.
func Allowed() []int { return nil }

// A Home does nothing here.
type Home struct{}

// NewHome returns one.
func NewHome(int, []int) Home { return Home{} }

// Stay does nothing.
func (*Home) Stay(bool) {}
