package roster

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

func joinOf(call, party, device string, number uint64) *Join {
	certificate := meet.Certificate{Party: party, Holder: meet.HolderOf(party, []byte(device)), Issued: seconds(epoch), Expires: seconds(epoch + time.Hour)}
	return &Join{Call: call, Badge: certificate, Number: number}
}

func (s *State) admit(j *Join) *Member {
	s.Apply(epoch, Entry{Join: j})
	return s.Call(j.Call).Member(j.Stay())
}

func (s *State) sweeps(n int, date time.Duration) {
	for range n {
		s.Apply(date, Entry{Sweep: &Sweep{Number: s.Sweeps, Earliest: date}})
	}
}

func TestACallHasFourPlacesAndOneOfEachName(t *testing.T) {
	s := New()
	for i, c := range []struct {
		party, device string
		in            bool
	}{{"a", "1", true}, {"a", "2", false}, {"b", "1", true}, {"c", "1", true}, {"d", "1", true}, {"e", "1", false}} {
		if in := s.admit(joinOf("c", c.party, c.device, uint64(i))) != nil; in != c.in {
			t.Errorf("%v got in: %v", c, in)
		}
	}
}

func TestATakeoverReplacesOnlyTheStayThatItNames(t *testing.T) {
	s := New()
	first := s.admit(joinOf("c", "a", "phone", 1))
	crashed, last := joinOf("c", "a", "phone", 2), joinOf("c", "a", "phone", 3)
	if s.admit(last) != nil {
		t.Fatal("it took over without naming the stay")
	}
	if crashed.Replaces, last.Replaces = first.Version, first.Version; s.admit(last) == nil || s.admit(crashed) != nil {
		t.Errorf("the call has %+v", s.Call("c").Named("a"))
	}
}

func TestAJoinThatItsWithdrawalHasOvertakenDoesNothingForAnHour(t *testing.T) {
	s, j := New(), joinOf("c", "a", "phone", 1)
	s.Apply(epoch, Entry{Leave: &Leave{Call: "c", Stay: j.Stay(), Why: HungUp, Claim: Withdrawn}})
	if s.sweeps(60, epoch+time.Hour); s.admit(j) != nil {
		t.Error("it has a place")
	}
	s.sweeps(20, epoch+2*time.Hour)
	if _, kept := s.Ended("c", j.Stay()); kept {
		t.Error("it is remembered for ever")
	}
}

func TestVersionsRiseThoughTheDateGoesBack(t *testing.T) {
	s, j := New(), joinOf("c", "a", "phone", 1)
	s.Apply(epoch+time.Hour, Entry{Join: j})
	first := s.Call("c").Member(j.Stay())
	s.Apply(epoch, Entry{Filed: first.ReportID("c")})
	s.sweeps(10, epoch)
	if next := s.admit(joinOf("c", "a", "laptop", 2)); next.Version <= first.Version {
		t.Errorf("%v came after %v", next.Version, first.Version)
	}
}

func TestAnEndingThatComesLateKeepsANewcomerWithThoseWhoTalk(t *testing.T) {
	s := New()
	a := s.admit(joinOf("c", "a", "phone", 1))
	s.Apply(epoch, Entry{Remove: []meet.Removal{{Call: "c", At: seconds(epoch) - 5}}})
	if b := s.admit(joinOf("c", "b", "phone", 2)); b.Visit != a.Visit {
		t.Errorf("they are in visits %d and %d", a.Visit, b.Visit)
	}
	s.Apply(epoch, Entry{Remove: []meet.Removal{{Call: "c", At: seconds(epoch)}}})
	next := joinOf("c", "a", "phone", 3)
	if next.Badge.Issued++; s.admit(next).Visit == a.Visit {
		t.Error("the next visit has the last one's seat and key")
	}
}

func TestAFullRosterRefusesNewCallsAndForgetsNoneThatTalks(t *testing.T) {
	s := New()
	s.admit(joinOf("talks", "a", "phone", 1))
	for i := range MostCalls - 1 {
		s.calls[fmt.Sprint(i)] = Call{}
	}
	if s.HasRoom("new") || !s.HasRoom("talks") {
		t.Error("there is room for a new call, or none in one that is under way")
	}
	if s.sweeps(emptySweeps+1, epoch); !s.HasRoom("new") || s.Call("talks").Empty() {
		t.Error("the finished calls were not the ones to go")
	}
}

func TestAnEventIsKeptUntilTheStoreAndTheWebhooksHaveIt(t *testing.T) {
	s := New()
	s.outbox.most = 3
	for i := range 4 {
		s.admit(joinOf(fmt.Sprint("c", i), "a", "phone", 1))
	}
	if _, spilled := s.Uncopied("c0"); !spilled || !slices.Equal(s.Copied().Spilled, []string{"c0"}) {
		t.Error("an event was dropped without a trace")
	}
	s.Apply(epoch, Entry{Copied: &Copied{UpTo: 4, Spilled: []string{"c0"}}})
	s.Apply(epoch, Entry{Delivered: &Delivered{UpTo: 3}})
	if rest, spilled := s.Uncopied("c0"); len(rest) > 0 || spilled || len(s.Events(0, 10)) != 1 || s.Events(0, 10)[0].Position != 4 {
		t.Errorf("it has %+v", s.Events(0, 10))
	}
}

func TestAKeyChangesOnlyAsAMajoritySays(t *testing.T) {
	has := func(keys ...string) Listed { return Listed{Trusted: keys, Signers: keys} }
	for _, c := range []struct {
		was   Listed
		files []Listed
		want  Listed
	}{
		{has("k"), []Listed{has("k"), has("k"), has("odd")}, has("k")},
		{has("k"), []Listed{has("k"), has("new"), has("new")}, has("new")},
		{has("k"), []Listed{has("k"), has("new")}, Listed{[]string{"k"}, []string{"k"}, []string{"new"}}},
		{has("k"), []Listed{{Trusted: []string{"k"}}, {Trusted: []string{"k"}}}, Listed{Trusted: []string{"k"}}},
	} {
		if got := agree(c.was, c.files, 3); !got.equal(c.want) {
			t.Errorf("%v and %v make %v, want %v", c.was, c.files, got, c.want)
		}
	}
}

func TestAKeyThatIsTakenOutEndsItsStays(t *testing.T) {
	s, j := New(), joinOf("c", "thief", "phone", 1)
	if j.Badge.Signer = "k"; s.admit(j) != nil {
		t.Fatal("a key that no majority has let it in")
	}
	s.Apply(epoch, Entry{Keys: &Listed{Trusted: []string{"k"}, Signers: []string{"k"}}})
	s.admit(j)
	s.Apply(epoch, Entry{Keys: &Listed{Trusted: []string{"new"}}})
	if events := s.Events(0, 9); len(events) != 2 || events[1].Left != Revoked || s.Void("c", j.Badge) != Revoked {
		t.Errorf("the events are %+v", events)
	}
}

var rewrite = flag.Bool("rewrite", false, "write testdata/format-1.* afresh, which is only for a format that has not been released")

// everything has an entry of each kind.
func everything() []Entry {
	a, b := joinOf("c", "a", "phone", 1), joinOf("c", "b", "phone", 2)
	a.Badge.Signer, a.Idle, b.Shown, b.Returns = "k", true, &Place{2, epoch - time.Hour, 0, 1}, 2
	return []Entry{
		{Keys: &Listed{Trusted: []string{"k"}, Signers: []string{"k"}}},
		{Remove: []meet.Removal{{Call: "d", Party: "x", At: seconds(epoch)}}, Seeded: epoch - time.Minute},
		{Join: a}, {Join: b}, {Counted: "d"},
		{Leave: &Leave{Call: "c", Stay: b.Stay(), Why: Timeout, Version: b.Shown.Version}},
		{Filed: "c/z~1-0000000000000003"}, {Sweep: &Sweep{Number: 0, Earliest: epoch}},
		{Copied: &Copied{UpTo: 1, Reports: 7}}, {Delivered: &Delivered{2, []byte("progress")}},
	}
}

func TestWhatTheFirstReleaseStoredStillOpens(t *testing.T) {
	want, replayed := New(), New()
	want.Found(epoch - time.Minute)
	replayed.Found(epoch - time.Minute)
	settled := Entry{Settled: &Settled{History: want.Founded, First: true}} // the stored snapshot has no gap
	want.Apply(epoch, settled)
	replayed.Apply(epoch, settled)
	var log, snapshot bytes.Buffer
	for _, e := range everything() {
		want.Apply(epoch, e)
		log.Write(append(Encode(e), '\n'))
	}
	if want.Snapshot()(&snapshot); *rewrite {
		os.WriteFile("testdata/format-1.log", log.Bytes(), 0o644)
		os.WriteFile("testdata/format-1.snapshot", snapshot.Bytes(), 0o644)
	}
	stored, _ := os.ReadFile("testdata/format-1.snapshot")
	restored, err := Restore(bytes.NewReader(stored))
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range restored.Call("c").Slots {
		if m != nil && m.History == 0 { // which that release did not note
			m.History = want.Founded
		}
	}
	restored.sleepers, restored.numbers = want.sleepers, want.numbers // nor these
	lines, _ := os.ReadFile("testdata/format-1.log")
	for line := range bytes.Lines(lines) {
		e, err := Decode(line)
		if err != nil {
			t.Fatal(err)
		}
		replayed.Apply(epoch, e[0])
	}
	for _, got := range []*State{restored, replayed} {
		if live := got.Live("", "z", 9); !slices.Equal(live, []string{"c"}) {
			t.Errorf("the live calls are %q", live)
		}
		if got.date, got.changes, got.live = want.date, want.changes, want.live; !reflect.DeepEqual(got, want) || len(want.Events(0, 9)) != 2 {
			t.Errorf("it opens as\n%+v, want\n%+v", got, want)
		}
	}
	for _, bad := range [][]byte{stored[:len(stored)-1], []byte("harborline roster 2\n")} {
		if _, err := Restore(bytes.NewReader(bad)); err == nil {
			t.Errorf("%.25q opens", bad)
		}
	}
	if _, err := Decode([]byte("\x02{}")); err == nil {
		t.Error("an entry of a later format is applied")
	}
}
