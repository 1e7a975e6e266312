package receive

import (
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
)

// What makes a second bad, from journal/main-job.md. A receiver does not know the link's
// room, so for it mush is anything under the floor.
const (
	freeze       = 200 * time.Millisecond
	leastFrames  = 15
	leastBytes   = 135_000 / 8
	mostAudioOff = 5
)

// seconds scores a stream as it plays, in constant space.
type seconds struct {
	start, lastPlay time.Duration
	// Once it has stopped, the seconds until end are yet to be closed, since end may still be brought forward.
	stopped bool
	end     time.Duration
	// unseen says that the sender's camera is off, so that only its sound can be bad.
	unseen bool
	// returned says that it came on during this second, which therefore had no whole picture to show.
	returned bool

	index                   int // of the second being counted
	frames, bytes, audioOff int
	frozen                  bool

	bad int
	// leapt counts the seconds that leaps of the clock have closed and that may yet be discounted, and leaptBad the bad ones.
	leapt, leaptBad int
	// allBytes passes 32 bits in two hours.
	allBytes int64
}

// advance closes the seconds before now. The first is set-up, and does not count.
func (s *seconds) advance(now time.Duration) {
	for !s.stopped && s.start+time.Duration(s.index+1)*time.Second <= now {
		s.index++
		stalled := s.start+time.Duration(s.index)*time.Second-s.lastPlay > freeze
		if s.index > 1 && (!s.unseen && !s.returned && (s.frozen || stalled || s.frames < leastFrames || s.bytes < leastBytes) || s.audioOff > mostAudioOff) {
			s.bad++
		}
		s.frames, s.bytes, s.audioOff, s.frozen, s.returned = 0, 0, 0, false, false
	}
}

func (s *seconds) leap(now time.Duration) {
	index, bad := s.index, s.bad
	s.advance(now)
	s.leapt, s.leaptBad = s.leapt+s.index-index, s.leaptBad+s.bad-bad
}

func (s *seconds) discount(n int) {
	n = min(n, s.leapt)
	s.start, s.index, s.bad = s.start+time.Duration(n)*time.Second, s.index-n, s.bad-min(n, s.leaptBad)
	s.leapt, s.leaptBad = s.leapt-n, max(s.leaptBad-n, 0)
}

func (s *seconds) played(now time.Duration, bytes int) {
	if s.stopped {
		return
	}
	s.advance(now)
	s.frozen = s.frozen || now-s.lastPlay > freeze
	s.lastPlay = now
	s.frames++
	s.bytes += bytes
	s.allBytes += int64(bytes)
}

func (s *seconds) camera(now time.Duration, off bool) {
	if s.stopped {
		return
	}
	if s.advance(now); s.unseen && !off {
		s.returned, s.lastPlay = true, now
	}
	s.unseen = off
}

func (s *seconds) lostAudio(now time.Duration) {
	if s.advance(now); !s.stopped {
		s.audioOff++
	}
}

// stop leaves out the last moments, in which the sender had already hung up.
func (s *seconds) stop(now time.Duration) {
	if end := now - time.Second; !s.stopped || end < s.end {
		s.stopped, s.end = true, end
	}
}

func (s seconds) summary(from string) report.Stream {
	if s.stopped {
		s.stopped = false
		s.advance(s.end)
	}
	return report.Stream{From: from, BadSeconds: s.bad, Kbps: int(s.allBytes / 125 / int64(max(s.index, 1)))}
}
