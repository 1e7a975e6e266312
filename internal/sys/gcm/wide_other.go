//go:build !amd64 || purego

package gcm

// With this, none of the rest is called.
const wide = false

func expand(*[11]block, *block)                          { panic("not wide") }
func count(*[11]block, *[12]byte, uint32, *byte, []byte) { panic("not wide") }
func raise(*[5]block)                                    { panic("not wide") }
func hash(*[5]block, *block, []byte, []byte)             { panic("not wide") }
