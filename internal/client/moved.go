package client

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/sys/durable"
)

// Coordinators may move while a report waits, so the outbox keeps the URL by which each cluster was last dialled.
// A wrong one can do no harm: nothing is sent to a node that the report's own pin does not vouch for.
const urlSuffix = ".url"

func (o Outbox) urlPath(pin auth.Pin) string {
	sum := sha256.Sum256(pin)
	return filepath.Join(o.Dir, fmt.Sprintf("%x%s", sum[:12], urlSuffix))
}

// Dialled records where a cluster's coordinators are now.
func (o Outbox) Dialled(pin auth.Pin, coordinators []string) error {
	if slices.Equal(o.lastDialled(pin), coordinators) {
		return nil
	}
	return durable.WriteFile(o.urlPath(pin), []byte(strings.Join(coordinators, ",")))
}

func (o Outbox) lastDialled(pin auth.Pin) []string {
	url, _ := os.ReadFile(o.urlPath(pin))
	coordinators, _ := ParseURL(string(url)) // none, if it is missing or damaged
	return coordinators
}

// readdressed returns a letter's coordinators, and those that its cluster has had since.
func (o Outbox) readdressed(l Letter, pin auth.Pin) []string {
	all := slices.Concat(l.Coordinators, o.lastDialled(pin))
	slices.Sort(all)
	return slices.Compact(all)
}
