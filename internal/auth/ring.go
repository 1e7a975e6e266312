package auth

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/sys/durable"
)

// keysFormat follows that of 008c406, which GenerateFrom reads.
const keysFormat = 2

// A Ring is the secrets that only coordinators hold.
type Ring struct {
	// Format is that of the whole folder. Releases up to 833328a left it out.
	Format int `json:"format,omitempty"`
	// Secret is for what all coordinators must derive alike, such as a call's seat. It is never rotated.
	Secret []byte `json:"secret"`
	// CurrentID names the generation that issues tickets.
	CurrentID uint8 `json:"current"`
	// Generations are those that relays accept, oldest first.
	Generations []Generation `json:"generations"`
	// FirstSecrets let tokens of the first release file their reports, and nothing else.
	FirstSecrets [][]byte `json:"first_secrets,omitempty"`
}

// A Generation is one fleet key.
type Generation struct {
	ID    uint8  `json:"id"`
	Fleet []byte `json:"fleet"`
}

// Generation finds a generation by its id.
func (r Ring) Generation(id uint8) (Generation, bool) {
	for _, g := range r.Generations {
		if g.ID == id {
			return g, true
		}
	}
	return Generation{}, false
}

// Current returns the generation that issues tickets.
func (r Ring) Current() Generation {
	g, _ := r.Generation(r.CurrentID)
	return g
}

// FleetKey returns the key that issues tickets.
func (r Ring) FleetKey() ticket.FleetKey {
	key := ticket.NewFleetKey(r.Current().Fleet)
	key.Rotations = r.CurrentID - 1
	return key
}

// Digests has one for each secret, by its name. Two coordinators may hold different generations, but not different secrets of one name.
func (r Ring) Digests() map[string]string {
	digest := func(secret []byte) string {
		sum := sha256.Sum256(append([]byte("harborline digest\x00"), secret...))
		return hex.EncodeToString(sum[:6])
	}
	all := map[string]string{"secret": digest(r.Secret)}
	for _, g := range r.Generations {
		all[fmt.Sprint("generation ", g.ID)] = digest(g.Fleet)
	}
	return all
}

// The fleet key is rotated in three steps, so that no relay ever meets a ticket that it cannot
// check. Hand the folder to every coordinator after each. Relays get their keys when they next renew.

// Stage adds a generation that nodes accept but that nothing signs with yet.
func Stage(dir string) (Ring, error) {
	return editRing(dir, func(r *Ring) error {
		id := r.newest() + 1
		if _, taken := r.Generation(id); taken {
			return errors.New("too many generations: retire some first")
		}
		r.Generations = append(r.Generations, Generation{id, newSecret()})
		return nil
	})
}

// Promote makes the newest generation sign.
func Promote(dir string) (Ring, error) {
	return editRing(dir, func(r *Ring) error {
		if r.newest() == r.CurrentID {
			return errors.New("no generation is staged")
		}
		r.CurrentID = r.newest()
		return nil
	})
}

// Retire drops the generations before the current one, and so voids their tickets.
func Retire(dir string) (Ring, error) {
	return editRing(dir, func(r *Ring) error {
		r.Generations = r.Generations[slices.IndexFunc(r.Generations, func(g Generation) bool { return g.ID == r.CurrentID }):]
		return nil
	})
}

func (r Ring) newest() uint8 { return r.Generations[len(r.Generations)-1].ID }

func editRing(dir string, edit func(*Ring) error) (Ring, error) {
	k, err := Load(dir, Coordinator)
	if err != nil {
		return Ring{}, err
	}
	if err := edit(&k.Ring); err != nil {
		return Ring{}, fmt.Errorf("keys in %s: %w", dir, err)
	}
	return k.Ring, writeRing(k.dir, k.Ring)
}

func readRing(dir string) (r Ring, _ error) {
	b, err := os.ReadFile(filepath.Join(dir, ringFile))
	if err == nil {
		err = json.Unmarshal(b, &r)
	}
	switch {
	case r.Format > keysFormat:
		return r, fmt.Errorf("%s is of format %d, and this release's is %d. It is not damaged: use the later release that wrote it", ringFile, r.Format, keysFormat)
	case err != nil:
		return r, fmt.Errorf("%s: %w", ringFile, err)
	case r.Secret == nil && bytes.Contains(b, []byte(`"token"`)):
		return r, fmt.Errorf("%s is of format 1. Make today's keys from the whole folder, with `harborline keys new --from FOLDER`", ringFile)
	}
	short := func(g Generation) bool { return len(g.Fleet) != secretSize }
	if len(r.Secret) != secretSize || short(r.Current()) || slices.ContainsFunc(r.Generations, short) {
		return r, errors.New(ringFile + " lacks a secret")
	}
	return r, nil
}

func writeRing(dir string, r Ring) error {
	r.Format = keysFormat
	b, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, ringFile), append(b, '\n'))
}
