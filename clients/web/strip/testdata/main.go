// This does what needs the runtime's tables: it grows its stack, collects garbage, recovers and panics.
package main

import (
	"crypto/ecdh"
	"crypto/sha256"
	"fmt"
	"runtime"
)

var curve = ecdh.X25519()

func sum(depth int, above *[]int) int {
	if depth == 0 {
		runtime.GC()
		return len(make([]*int, 1<<20))
	}
	mine := append([]int(nil), (*above)[0]+1)
	defer func() { mine[0] = 0 }()
	return sum(depth-1, &mine) + mine[0]
}

func inlined(all []int, i int) int { return all[i] }

//go:noinline
func outOfRange(i int) int { return inlined([]int{1}, i) }

func main() {
	seed := sha256.Sum256(nil)
	key, _ := curve.NewPrivateKey(seed[:])
	fmt.Println(key.PublicKey().Bytes(), sum(2000, &[]int{0}))
	func() {
		defer func() { fmt.Println(recover()) }()
		outOfRange(7)
	}()
	outOfRange(8)
}
