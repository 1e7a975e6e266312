package roster

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// A busy roster has a thousandth of the room, so its one removal a second stands for 1,000. Removal n is in call n, and second n.
type busy struct {
	*State
	judge *Judge
	// party is whom it removes, life is that of its tokens, and release is what one of the coordinators runs.
	party   string
	life    time.Duration
	release int
	second  int
}

func newBusy(life time.Duration) *busy {
	b := &busy{State: New(), life: life, release: ThisRelease}
	b.removals.shrink, b.judge = 1000, NewJudge(epoch, b.State, 2)
	return b
}

func (b *busy) now() time.Duration { return epoch + time.Duration(b.second)*time.Second }

// play makes one every so many seconds, and returns the most that were whole.
func (b *busy) play(d time.Duration, every int) (most int) {
	for end := b.now() + d; b.now() < end; b.second += every {
		now, call := b.now(), strconv.Itoa(b.second)
		if b.second%3600 == 0 {
			b.Apply(now, Entry{Join: &Join{Call: call, Badge: meet.Certificate{Party: "a", Issued: seconds(now), Expires: seconds(now + b.life)}}})
		}
		b.Apply(now, Entry{Remove: []meet.Removal{{Call: call, Party: b.party, At: seconds(now)}}})
		b.judge.Hear(now, Testimony{From: 0, Release: ThisRelease})
		b.judge.Hear(now, Testimony{From: 1, Release: b.release})
		for _, e := range b.judge.Decide(now, now) {
			b.Apply(now, e)
		}
		most = max(most, len(b.removals.all))
	}
	return most
}

func (b *busy) check(t *testing.T, every int) {
	t.Helper()
	for n := 0; n < b.second; n += every {
		at := epoch + time.Duration(n)*time.Second
		void, refused := b.Void(strconv.Itoa(n), meet.Certificate{Party: "a", Issued: seconds(at)}) != "", b.Forgets(b.now(), at)
		if !void && !refused {
			t.Fatalf("the token of second %d is good again", n)
		} else if refused && b.now() < at+b.life+PastLife {
			t.Fatalf("good tokens of second %d are refused in second %d", n, b.second)
		}
	}
}

func TestRemovalsNeverFillTheRosterIfTokensLastForHours(t *testing.T) {
	for _, c := range []struct {
		life        time.Duration
		party       string
		every, most int
	}{{2 * time.Hour, "", 1, 200}, {12 * time.Hour, "", 1, 200}, {2 * time.Hour, "a", 10, 1000}} {
		b := newBusy(c.life)
		b.party = c.party
		if whole := b.play(72*time.Hour, c.every); whole > c.most {
			t.Errorf("%+v: %d were kept whole", c, whole)
		}
		b.check(t, c.every)
	}
}

func TestNoRemovalIsCutShortWhileThereIsRoomOrAnOlderReleaseRuns(t *testing.T) {
	roomy, mixed := newBusy(time.Hour), newBusy(time.Hour)
	mixed.release = 0
	roomy.play(30*24*time.Hour, 200)
	mixed.play(6*time.Hour, 1)
	if roomy.Forgotten() != 0 || mixed.Forgotten() != 0 {
		t.Errorf("with room they are forgotten up to %d, and with an older release up to %d", roomy.Forgotten(), mixed.Forgotten())
	}
}

func TestTheLifeOfTokensIsRememberedForAMonth(t *testing.T) {
	const week = 7 * 24 * 3600
	s := New()
	s.Apply(epoch, Entry{TokenLife: week})
	var snapshot bytes.Buffer
	s.Snapshot()(&snapshot)
	s, _ = Restore(&snapshot)
	if s.sweeps(1, epoch+meet.RemovalLife); s.LongestLife() != week {
		t.Errorf("it is %d s", s.LongestLife())
	}
	if s.sweeps(1, epoch+meet.RemovalLife+time.Hour); s.LongestLife() == week {
		t.Error("one token holds up removals for ever")
	}
}
