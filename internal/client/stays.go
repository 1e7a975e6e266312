package client

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/sys/durable"
)

// A stay that has met somebody leaves a mark in the outbox. If it crashes, the device's next report
// of that call names it, and the coordinators then know that some frames are in no account.
const (
	markSuffix = ".stay"
	// markLife is as long as reports are usually kept.
	markLife = 30 * 24 * time.Hour
)

// markPrefix begins the names of one call's marks.
func markPrefix(token string) string {
	c, _ := auth.Peek(token)
	sum := sha256.Sum256(fmt.Append(nil, c.Pin, c.Call))
	return fmt.Sprintf("%x.", sum[:12])
}

// Mark records that a stay in a token's call has met somebody.
func (o Outbox) Mark(token, stay string) error {
	return durable.WriteFile(o.markPath(token, stay), nil)
}

func (o Outbox) markPath(token, stay string) string {
	return filepath.Join(o.Dir, markPrefix(token)+stay+markSuffix)
}

// marked returns the stays of a token's call that have marks, and deletes other calls' that are too old.
func (o Outbox) marked(token string) (stays []string) {
	files, _ := os.ReadDir(o.Dir)
	prefix := markPrefix(token)
	for _, f := range files {
		name, isMark := strings.CutSuffix(f.Name(), markSuffix)
		if !isMark {
			continue
		}
		if stay, ok := strings.CutPrefix(name, prefix); ok {
			stays = append(stays, stay)
		} else if info, err := f.Info(); err == nil && time.Since(info.ModTime()) > markLife {
			os.Remove(filepath.Join(o.Dir, f.Name()))
		}
	}
	return stays
}

func (o Outbox) leavingPath(c auth.Claims) string {
	return o.pathOf(fmt.Append(nil, c.Pin, c.Call, " ", c.Party), ".leaving")
}

// Leaving shows every process of this device that a party is hanging up, until settled is called. It does not wait for the disk.
// The sign is a lock, which ends with a process that is killed.
func (o Outbox) Leaving(c auth.Claims) (settled func()) {
	var writing sync.WaitGroup
	lock := flock.New(o.leavingPath(c))
	writing.Go(func() { lock.RLock() }) // or a redial does not wait
	return func() {
		writing.Wait()
		lock.Close()
		os.Remove(lock.Path())
	}
}

// IsLeaving reports whether one is.
func (o Outbox) IsLeaving(c auth.Claims) bool {
	lock := flock.New(o.leavingPath(c), flock.SetFlag(os.O_RDWR))
	defer lock.Close()
	free, err := lock.TryLock()
	return !free && err == nil
}
