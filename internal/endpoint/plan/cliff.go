package plan

import "time"

// Chosen on a link that falls from 3,000 to 500 kbit/s both ways: see journal/floor.md.
const (
	// The other direction has hit a cliff if its newest audio is cliffAfter older than usual, and it had been calm for calmFor.
	cliffAfter = 60 * time.Millisecond
	calmFor    = 3 * time.Second
	// It is over, and holds up no feedback, once that is under cliffOver.
	cliffOver = 50 * time.Millisecond
	// Silence for longer than outage is no cliff. At 30% loss, a shorter one may be chance.
	outage = 200 * time.Millisecond
	// It may as well be a relay that has died, so with less than ampleSlack, packets must have come for trickle of that time.
	ampleSlack = 280 * time.Millisecond
	trickle    = 20 * time.Millisecond
	// Under harmlessKbps, our own queue would stay short of a second until feedback told of it.
	harmlessKbps = 1200
	// We hold back until feedback speaks of what we sent cliffNews after it, or for holdFor.
	cliffNews = 50 * time.Millisecond
	holdFor   = 800 * time.Millisecond
	// It is hinted at once that audio is hintAge older, and feedback hintLate late. Two frames in hintEvery are then cut to hintKbps.
	hintAge, hintLate = 37 * time.Millisecond, 42 * time.Millisecond
	hintEvery         = 300 * time.Millisecond
	hintKbps          = 600
	// While we hold back, our queue is taken to be bracedQueue, which leaves no repair, the smallest frames, and only one in four.
	bracedQueue = 2 * floorPatience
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
type Cliff struct{ at, calmSince, hintedAt time.Duration }

// Watch takes the state of both directions, once for each frame.
func (c *Cliff) Watch(now time.Duration, jam Jam, o *Outlook) {
	if jam.Quiet > outage || jam.Age < cliffOver {
		c.at = 0
	}
	if jam.Age < cliffAfter {
		return
	}
	if sign := jam.Age-jam.Quiet > trickle || o.Slack() > ampleSlack; sign && now-c.calmSince > calmFor && o.Recent > harmlessKbps && o.Slack() > floorPatience {
		c.at = now - jam.Age
	}
	c.calmSince = now
}

// Trim makes a frame smaller at the first hint of a cliff, which is too common to skip one for.
// If the cliff is real, a frame at the old rate would add over 100 ms to the gap.
func (c *Cliff) Trim(now time.Duration, jam Jam, o *Outlook, choice Choice) Choice {
	if jam.Age < hintAge || o.Late < hintLate || now-c.calmSince < calmFor || o.Recent < harmlessKbps {
		return choice
	}
	if now-c.hintedAt > hintEvery {
		c.hintedAt = now
	}
	if now-c.hintedAt < 3*Interval/2 {
		choice.limit(hintKbps, "uncertain")
	}
	return choice
}

// Hold allows in an outlook for a cliff that feedback has yet to speak of.
func (c *Cliff) Hold(now time.Duration, o *Outlook) {
	if o.Braced = c.at > 0 && now-c.at < holdFor && now-o.Age < c.at+cliffNews && o.Late > cliffAfter/2; o.Braced {
		o.Queue = max(o.Queue, bracedQueue)
	}
}
