package plan

import "time"

// Chosen on a link that falls from 3,000 to 500 kbit/s both ways: see journal/floor.md.
const (
	// The other direction has hit a cliff if its newest audio is cliffAfter older than usual
	// though packets came for trickle of that time, and it had been calm for calmFor.
	cliffAfter = 60 * time.Millisecond
	trickle    = 20 * time.Millisecond
	calmFor    = 3 * time.Second
	// Silence for longer than outage is no cliff.
	outage = 70 * time.Millisecond
	// Under harmlessKbps, our own queue would stay short of a second until feedback told of it.
	harmlessKbps = 1200
	// We hold back until feedback speaks of what we sent cliffNews after it, or for holdFor.
	cliffNews = 50 * time.Millisecond
	holdFor   = 600 * time.Millisecond
	// If our rate has halved too, losses go unheard of for up to deafFor.
	deafFor = 1500 * time.Millisecond
)

// A Jam is how the peer's own media fares on its way here.
type Jam struct {
	// Age is how much older than usual its newest audio is, and Quiet how long ago its last packet came.
	Age, Quiet time.Duration
}

// A Cliff is a sudden fall of the other direction's rate. If ours fell with it, the feedback that
// says so is stuck behind the peer's media, and every frame at the old rate adds several frames' wait.
// Cliffs are rare, and a few small frames freeze nothing, so it takes no evidence to hold back.
// A satellite has no slack even for those. The zero value is ready to use.
type Cliff struct {
	at, calmSince time.Duration
	before        float64 // our own rate
}

// Apply returns the outlook to plan by.
func (c *Cliff) Apply(now time.Duration, jam Jam, o Outlook) Outlook {
	if jam.Quiet > outage {
		c.calmSince = now // what follows a silence is old too, but no sign of a slower link
	}
	if jam.Age < cliffAfter || jam.Age-jam.Quiet < trickle {
		return o
	}
	if now-c.calmSince > calmFor && o.Recent > harmlessKbps && o.Slack() > floorPatience {
		c.at, c.before = now-jam.Age, o.Train
	}
	c.calmSince = now
	if c.at > 0 && now-c.at < holdFor && now-o.Age < c.at+cliffNews && o.Late > cliffAfter/2 {
		o.Queue = max(o.Queue, 2*floorPatience) // which leaves the smallest frames, and only one in four
	}
	return o
}

// Deaf reports that the cliff struck us too, and that feedback is still stuck. Frames should then not lean on each other.
func (c *Cliff) Deaf(now time.Duration, o *Outlook) bool {
	return c.at > 0 && now-c.at < deafFor && o.IsLate() && o.Rate < c.before/2
}
