package client

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/harborline/harborline/internal/sys/durable"
)

// The outbox also keeps the addresses at which each host name was last reached, for when no name server answers.
// They can be found again, so a file that cannot be read counts as empty.
const (
	addressesFile = "addresses"
	// maxNames is for a dozen clusters.
	maxNames = 64
)

// Addresses returns what KeepAddresses was last given.
func (o Outbox) Addresses() (byName map[string][]netip.Addr) {
	b, _ := os.ReadFile(filepath.Join(o.Dir, addressesFile))
	if json.Unmarshal(b, &byName) != nil {
		return nil
	}
	return byName
}

// KeepAddresses writes only if something has changed. It drops names from the map at random beyond maxNames.
func (o Outbox) KeepAddresses(byName map[string][]netip.Addr) error {
	for name := range byName {
		if len(byName) > maxNames {
			delete(byName, name)
		}
	}
	path := filepath.Join(o.Dir, addressesFile)
	fresh, err := json.Marshal(byName)
	if old, _ := os.ReadFile(path); err != nil || len(byName) == 0 || bytes.Equal(old, fresh) {
		return err
	}
	return durable.WriteFile(path, fresh)
}
