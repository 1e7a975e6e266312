package coordinator

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/desk"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// A second device asks for 6 s, in which the coordinator cannot answer it. The first is asleep, or answers its summons.
func TestARollIsCalledWhileACoordinatorCopiesTheRemovals(t *testing.T) {
	dir := t.TempDir()
	must(t, auth.Generate(dir))
	keys, err := auth.Load(dir, auth.Coordinator)
	must(t, err)
	for _, asleep := range []bool{true, false} {
		l := newLobby(keys, nil, nil)
		l.date = func() time.Time { return time.Unix(0, int64(l.now())) }
		who := desk.Caller{Call: "c", Party: "a", Issued: l.now() - time.Minute, Expires: l.now() + time.Hour}
		first, second := meet.Hello{Device: []byte("phone"), Stay: 1}, meet.Hello{Device: []byte("laptop"), Stay: 2}
		l.desk.Hello(l.now(), who, first)
		first.Place = l.welcome(who, first).Place
		l.enter(who, first)
		for range 60 {
			if _, _, err := l.enter(who, second); err != errDoubted {
				t.Fatalf("it got %v", err)
			}
			if l.stepped.Add(int64(100 * time.Millisecond)); !asleep {
				l.enter(who, first)
			}
		}
		l.stopDoubting()
		l.enter(who, second)
		if w := l.welcome(who, second); w.Pending || (w.Place != nil) != asleep {
			t.Errorf("asleep: %v; the second got %+v", asleep, w)
		}
	}
}

// The first device waits alone, in a Hello that is being held, and no relay brings it a summons.
func TestARollThatIsCalledEarlyAsksThoseWhoseHellosAreHeld(t *testing.T) {
	dir := t.TempDir()
	must(t, auth.Generate(dir))
	keys, err := auth.Load(dir, auth.Coordinator)
	must(t, err)
	l := newLobby(keys, nil, nil)
	l.date = func() time.Time { return time.Unix(0, int64(l.now())) }
	who := desk.Caller{Call: "c", Party: "a", Issued: l.now() - time.Minute, Expires: l.now() + time.Hour}
	first, second := meet.Hello{Device: []byte("phone"), Stay: 1, Wait: true}, meet.Hello{Device: []byte("laptop"), Stay: 2}
	l.desk.Hello(l.now(), who, first)
	first.Place = l.welcome(who, first).Place
	l.stepped.Add(int64(10 * time.Second))
	held, wait, _ := l.enter(who, first)
	if wait < 6*time.Second {
		t.Fatalf("it is held for only %v", wait)
	}
	for range 60 {
		l.enter(who, second)
		l.stepped.Add(int64(100 * time.Millisecond))
		select {
		case <-held.woken:
			held, _, _ = l.enter(who, first)
		default:
		}
	}
	l.stopDoubting()
	l.enter(who, second)
	if w := l.welcome(who, second); w.Refused != meet.InUse {
		t.Errorf("the second has the place %v, and the refusal %q", w.Place, w.Refused)
	}
}
