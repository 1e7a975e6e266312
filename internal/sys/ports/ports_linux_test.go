package ports

import "testing"

// Nothing listens at the first addresses, as when their nodes are yet to start or have been stopped.
func TestNoAddressIsGivenOutTwice(t *testing.T) {
	given := map[string]bool{}
	for range 500 {
		addrs, err := Free(1)
		if err != nil || given[addrs[0]] {
			t.Fatalf("got %v, %v", addrs, err)
		}
		given[addrs[0]] = true
	}
}
