package live

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/proving/record"
)

// A Party is one party's view: what it sends to each of the others, and what it
// plays of theirs. The zero value is ready, and safe for concurrent use.
type Party struct {
	mu      sync.Mutex
	peers   map[string]*Tally
	news    []string
	awaited bool
}

// Note takes a line of the party's record.
func (p *Party) Note(e record.Entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch l := e.Line.(type) {
	case record.Forecast:
		p.peer(l.To).NoteSent(e)
	case record.Decision:
		p.peer(l.To).NoteSent(e)
	case record.Play:
		p.peer(l.From).NotePlayed(e)
	case record.Path:
		p.news = append(p.news, l.Path+" over "+l.Network+" is "+l.State)
	case record.Refused:
		p.news = append(p.news, "relay "+l.Relay+" has no seat")
	}
}

func (p *Party) peer(name string) *Tally {
	if p.peers == nil {
		p.peers = map[string]*Tally{}
	}
	if p.peers[name] == nil {
		p.peers[name] = new(Tally)
	}
	return p.peers[name]
}

// Tell adds something that happened to the next second.
func (p *Party) Tell(news string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.news = append(p.news, news)
}

// Forget stops showing a party that has left.
func (p *Party) Forget(name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.peers, name)
}

// Await notes that another party is in the call, though there is nothing to show of it.
func (p *Party) Await() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.awaited = true
}

// HasCompany reports whether any other party is being shown, or has been awaited.
func (p *Party) HasCompany() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.peers) > 0 || p.awaited
}

// Show ends a second, with a line for each of the other parties.
func (p *Party) Show(s Screen, at time.Duration) {
	news, seconds := p.close(at) // first, so that a stalled terminal holds up nobody
	for _, n := range news {
		s.Announce("%s", n)
	}
	for _, x := range seconds {
		s.Show(x)
	}
}

func (p *Party) close(at time.Duration) (news []string, seconds []Second) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(p.peers)) {
		x := p.peers[name].Close(at)
		x.Label = name
		seconds = append(seconds, x)
	}
	news, p.news = p.news, nil
	return news, seconds
}
