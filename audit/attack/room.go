//go:build linux

package attack

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/harborline/harborline"
)

// A room is one voice call, of which only who heard whom is kept.
type room struct {
	site *Site
	Name string

	mu    sync.Mutex
	heard map[[2]string]time.Duration
}

func (s *Site) room(name string) *room {
	return &room{site: s, Name: name, heard: map[[2]string]time.Duration{}}
}

// Join has a party talk until ctx ends, and then vanish with no hang-up.
func (r *room) Join(ctx context.Context, party, token string) {
	var one harborline.Networks // and not the router's dozens of interfaces, each of which leads to one host
	one.Up("router", func(uintptr) error { return nil })
	call, err := harborline.Join(ctx, r.site.URL, token, harborline.Options{Region: "east", Supplied: &one, Outbox: filepath.Join(r.site.Dir, r.Name, party)})
	if err != nil {
		return
	}
	go func() {
		for f, err := call.Read(ctx); err == nil; f, err = call.Read(ctx) {
			r.mu.Lock()
			r.heard[[2]string{f.From, party}] = now()
			r.mu.Unlock()
		}
	}()
	context.AfterFunc(ctx, func() { call.Close() }) // at once, or it may still answer for its name
	go func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			call.WriteAudio(time.Now(), noise(80))
		}
	}()
}

// Heard is when one party's sound last played at another, or 0 if it never has.
func (r *room) Heard(from, to string) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.heard[[2]string{from, to}]
}
