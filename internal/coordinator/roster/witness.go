package roster

import (
	"slices"
	"time"
)

const (
	// TellEvery is how often each coordinator tells the leader what it has heard.
	TellEvery = 100 * time.Millisecond
	// outAfter is how long the leader waits for a coordinator's word. After that, a party that only this one hears may lose its place.
	outAfter = 10 * time.Second
	// mostWords are told at once: about 2 MB.
	mostWords = 16_384
)

// A Word is a sign of a member's life.
type Word struct {
	Call string `json:"call"`
	Stay Stay   `json:"stay"`
	// Age is how long ago it was.
	Age time.Duration `json:"age"`
	// Own says that the party itself spoke, to a coordinator or a relay, and not a peer for it. The rest are what it said.
	Own     bool `json:"own,omitempty"`
	Shown   bool `json:"shown,omitempty"`
	Leaving bool `json:"leaving,omitempty"`
}

// A Testimony is all that a coordinator has heard, through a time. That is by the leader's clock, and never later than the truth.
type Testimony struct {
	From int `json:"from"`
	// Release is its ThisRelease.
	Release int `json:"release,omitempty"`
	// WantsExtra says that a party has offered it extra places, so that they should not wait for the next Sweep.
	WantsExtra bool `json:"wants_extra,omitempty"`
	// Epoch names that clock.
	Epoch   time.Duration `json:"epoch"`
	Through time.Duration `json:"through"`
	Words   []Word        `json:"words,omitempty"`
	// Files, if set, are its backends' keys.
	Files *Listed `json:"files,omitempty"`
	// Census is how many relays have told it which seats they hear, since the history began.
	Census int `json:"census,omitempty"`
	// Complete says that it waits for no more of them.
	Complete bool `json:"complete,omitempty"`
	// Relays stands for those that report to it, unless it is 0.
	Relays uint32 `json:"relays,omitempty"`
	// Count is how many words it has ever had, up to the last of these.
	Count uint64 `json:"count"`
}

// A Receipt answers a Testimony, with the leader's clock. Count is 0 if it was not taken.
type Receipt struct {
	Epoch time.Duration `json:"epoch"`
	Now   time.Duration `json:"now"`
	Count uint64        `json:"count"`
	// Census and Complete are the most that any coordinator has testified to.
	Census   int  `json:"census,omitempty"`
	Complete bool `json:"complete,omitempty"`
	// Clock is the one that digests are dated by, and Applied is the date of the leader's last entry.
	Clock   time.Duration `json:"clock,omitempty"`
	Applied time.Duration `json:"applied,omitempty"`
}

// A Witness keeps what one coordinator hears until the leader has it.
type Witness struct {
	ID         int
	Files      *Listed
	WantsExtra bool

	// words follow the first dropped that it had.
	words   []heard
	dropped uint64
	// The leader's clock is that of epoch, and at least ahead of ours.
	epoch, ahead time.Duration
}

type heard struct {
	Word
	noted time.Duration
}

// Note takes a word.
func (w *Witness) Note(now time.Duration, word Word) { w.words = append(w.words, heard{word, now}) }

// Testify returns what to tell the leader. Call it every TellEvery, even if there is none.
func (w *Witness) Testify(now time.Duration) Testimony {
	// The leader has stopped waiting for old ones, and calls the roll before it ends any stay.
	if old := slices.IndexFunc(w.words, func(h heard) bool { return now-h.noted < outAfter }); old >= 0 {
		w.drop(old)
	} else {
		w.drop(len(w.words))
	}
	n := min(len(w.words), mostWords)
	t := Testimony{From: w.ID, Release: ThisRelease, WantsExtra: w.WantsExtra, Epoch: w.epoch, Through: now + w.ahead, Files: w.Files, Count: w.dropped + uint64(n)}
	if n < len(w.words) {
		t.Through = w.words[n].noted + w.ahead
	}
	for _, h := range w.words[:n] {
		h.Age += now - h.noted
		t.Words = append(t.Words, h.Word)
	}
	return t
}

// Take takes the leader's answer.
func (w *Witness) Take(now time.Duration, r Receipt) {
	if w.epoch, w.ahead = r.Epoch, r.Now-now; r.Count > w.dropped {
		w.drop(int(min(r.Count-w.dropped, uint64(len(w.words)))))
	}
}

func (w *Witness) drop(n int) { w.words, w.dropped = w.words[n:], w.dropped+uint64(n) }
