package check

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/harborline/harborline/internal/proving/media"
	"github.com/harborline/harborline/internal/proving/record"
)

// The sizes that the media model can make, net of cost: more than six deviations either way.
const (
	smallestFrame = 150
	largestFrame  = 40000
	smallestStill = 60
)

func (c *checker) orderAndDeadline(s *stream) {
	for i, p := range s.plays {
		if i > 0 && p.Frame <= s.plays[i-1].Frame {
			c.breaks("order", "%v: frame %d played after %d", s, p.Frame, s.plays[i-1].Frame)
		}
		if p.capture != nil && (p.ageMicros() < 0 || p.ageMicros() > deadline*1e6) {
			c.breaks("deadline", "%v: frame %d played %.1f ms after capture", s, p.Frame, float64(p.ageMicros())/1000)
		}
	}
}

// real checks that what was handed over is what was captured, and could be decoded.
func (c *checker) real(s *stream) {
	unwritten := math.MaxInt // a sender that died may not have written down its last frames
	if c.faults.gone(s.sender.ID) {
		unwritten = 0
		for _, from := range s.captures {
			unwritten = max(unwritten, from.Frame)
		}
	}
	if slices.ContainsFunc(s.plays, func(p handover) bool { return p.capture == nil && p.Frame < unwritten }) {
		c.breaks("real", "%v: frames played that were never captured", s)
	}
	inOrder := func(a, b handover) int { return cmp.Or(cmp.Compare(a.micros, b.micros), cmp.Compare(a.Frame, b.Frame)) }
	used := s.plays
	if len(s.decodes) > 0 || !slices.IsSortedFunc(used, inOrder) {
		used = slices.Concat(s.plays, s.decodes)
		slices.SortStableFunc(used, inOrder)
	}
	decoded := map[encodingID]bool{}
	next := map[int]int{} // by layer
	for _, h := range used {
		if h.Frame < next[h.Layer] {
			c.breaks("order", "%v: layer %d was handed frame %d after %d", s, h.Layer, h.Frame, next[h.Layer]-1)
		}
		next[h.Layer] = h.Frame + 1
		if from := h.capture; from != nil {
			if h.Bytes == 0 || h.Bytes != from.Bytes || h.Sum != from.Sum {
				c.breaks("real", "%v: frame %d differs from what was captured", s, h.Frame)
			}
			if s.isVideo() && !from.Key && (from.Ref == nil || !decoded[encodingID{int(*from.Ref), h.Layer}]) {
				c.breaks("real", "%v: frame %d was used before its reference", s, h.Frame)
			}
		}
		if s.isVideo() {
			decoded[encodingID{h.Frame, h.Layer}] = true
		}
	}
}

// captures holds the sender to the media model, so that it chooses neither when frames are made nor how big.
// Sound may be thinner only in a half second in which the camera made nothing.
func (c *checker) captures(s, camera *stream) {
	pictured := map[int]bool{}
	for _, from := range camera.captures {
		pictured[int(2*from.t)] = pictured[int(2*from.t)] || from.Bytes > 0
	}
	slack := 0.02 + float64(len(s.unwritten()))/s.rate // a window need not last whole ticks
	still := felt(s.sender.Media.Still)
	for _, from := range s.captures {
		if from.real {
			continue
		}
		n := float64(from.Frame)
		if math.Abs(s.filmed(from.t)-n/s.rate) > slack+0.0005*n/s.rate { // the most that a clock drifts
			c.breaks("accounted", "%v: frame %d was not captured at its tick", s, from.Frame)
		}
		thinned := from.Bytes >= media.ThinnestAudio && from.Bytes < media.AudioBytes
		possible := from.Bytes == media.AudioBytes || thinned && !pictured[int(2*from.t)]
		if s.kind == video {
			size := float64(from.Bytes) / from.cost()
			possible = size <= largestFrame && (size >= smallestFrame || size >= smallestStill && still.touch(span{from.t, from.t + tick}))
		}
		if from.Bytes != 0 && !possible {
			c.breaks("real", "%v: frame %d has a size that the media model cannot make", s, from.Frame)
		}
	}
}

// numbering returns the frames that were captured, and checks that none is missing.
func (c *checker) numbering(s *stream) map[int]bool {
	frames := make(map[int]bool, len(s.captures))
	for _, from := range s.captures {
		frames[from.Frame] = true
	}
	for n := range len(frames) {
		if !frames[n] {
			c.breaks("accounted", "%v: captures are not numbered from 0 without holes", s)
			break
		}
	}
	expected := s.rate * (s.filmed(seconds(c.scenario.Stay(s.sender)[1])) - setUp)
	if float64(len(frames)) < expected && !c.faults.stopped(s.sender.ID) {
		c.breaks("accounted", "%v: %d frames captured, expected at least %.0f", s, len(frames), expected)
	}
	return frames
}

// ledgers checks that every frame has one verdict, and that both ends counted them.
func (c *checker) ledgers(s *stream) {
	frames := c.numbering(s)
	first, confirmed := c.readLedgers(s)
	began, plays, losses := s.begin, s.plays, s.losses
	// Two who barely overlap may never have met.
	met := s.end-s.begin > setUp || s.end-s.begin == seconds(c.scenario.Duration)
	if met && !c.faults.gone(s.sender.ID) && !c.faults.gone(s.receiver.ID) {
		if len(confirmed) != 2 {
			c.breaks("reconciled", "%v: %d confirmed ledgers, expected 2", s, len(confirmed))
		}
	} else if len(confirmed) == 0 {
		c.verdictsSoFar(s)
		return
	}
	// After a restart, only the last stay can be confirmed. What came before it needs no verdict, and may not have two.
	if at, ok := c.faults.restarted(s); ok && len(confirmed) > 0 {
		began, first = at, confirmed[0].First
		plays = slices.DeleteFunc(slices.Clone(plays), func(p handover) bool { return p.Frame < first })
		losses = slices.DeleteFunc(slices.Clone(losses), func(n int) bool { return n < first })
		for n, count := range tally(s.plays, s.losses) {
			if n < first && count > 1 {
				c.breaks("accounted", "%v: frames from before the restart have more than one verdict", s)
				break
			}
		}
	}
	if float64(first) > s.rate*(s.filmed(began)+setUp) {
		c.breaks("accounted", "%v: the ledger leaves out the first %d frames", s, first)
	}
	// A receiver that leaves first is owed only the frames up to about then.
	end := math.MaxInt
	if s.end < seconds(c.scenario.Stay(s.sender)[1]) && len(confirmed) > 0 {
		end = max(first+confirmed[0].Captured, int(s.rate*(s.filmed(s.end)-setUp)))
	}
	maps.DeleteFunc(frames, func(n int, _ bool) bool { return n < first || n >= end })
	c.verdicts(s, frames, tally(plays, losses))
	truth := [3]int{len(frames), len(plays), len(losses)}
	for _, l := range confirmed {
		if claim := [3]int{l.Captured, l.Played, l.Lost}; claim != truth {
			c.breaks("reconciled", "%v: ledger says captured, played, lost = %v; the records say %v", s, claim, truth)
		}
	}
}

// verdictsSoFar is for a stream that was never settled. No frame has two verdicts, and none is passed over. A restart may
// leave a hole, and so may a receiver that is killed as it writes its last second's verdicts.
func (c *checker) verdictsSoFar(s *stream) {
	verdicts := tally(s.plays, s.losses)
	frames := slices.Sorted(maps.Keys(verdicts))
	_, restarted := c.faults.restarted(s)
	for i, n := range frames {
		if verdicts[n] > 1 {
			c.breaks("accounted", "%v: frame %d has %d verdicts, expected 1", s, n, verdicts[n])
		}
		if i > 0 && n > frames[i-1]+1 && !restarted && n < frames[len(frames)-1]-int(s.rate) {
			c.breaks("accounted", "%v: frame %d has 0 verdicts, expected 1", s, n-1)
		}
	}
}

// readLedgers returns the earliest frame that either end's ledger covers, and those that are confirmed.
func (c *checker) readLedgers(s *stream) (first int, confirmed []record.Ledger) {
	var firsts []int
	for _, end := range []string{s.sender.ID, s.receiver.ID} {
		for _, l := range record.All[record.Ledger](c.run[end]) {
			if l.From != s.sender.ID || l.To != s.receiver.ID || l.Kind != s.kind {
				continue
			}
			if firsts = append(firsts, l.First); l.Confirmed {
				confirmed = append(confirmed, l)
			}
		}
	}
	slices.Sort(firsts)
	return Percentile(firsts, 0), confirmed
}

// tally counts each frame's verdicts.
func tally(plays []handover, losses []int) map[int]int {
	verdicts := make(map[int]int, len(plays)+len(losses))
	for _, p := range plays {
		verdicts[p.Frame]++
	}
	for _, n := range losses {
		verdicts[n]++
	}
	return verdicts
}

func (c *checker) verdicts(s *stream, owed map[int]bool, verdicts map[int]int) {
	for n := range owed {
		verdicts[n] += 0 // so that one with none is listed
	}
	var wrong []int
	for n, count := range verdicts {
		if count != 1 || len(verdicts) > len(owed) {
			wrong = append(wrong, n)
		}
	}
	slices.Sort(wrong)
	for _, n := range wrong {
		if !owed[n] {
			c.breaks("accounted", "%v: frame %d has %d verdicts, expected 0", s, n, verdicts[n])
		} else if verdicts[n] != 1 {
			c.breaks("accounted", "%v: frame %d has %d verdicts, expected 1", s, n, verdicts[n])
		}
	}
}
