package roster

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// anyEntry need not be one that a registrar would propose.
func anyEntry(r *rand.Rand, s *State) Entry {
	one := func(of ...string) string { return of[r.IntN(len(of))] }
	j := joinOf(one("c", "d", "e"), one("a", "b", "c", "d", "e"), one("phone", "laptop"), r.Uint64N(20))
	j.Badge.Signer, j.Badge.Issued, j.Returns, j.Idle = one("k", "k", "l"), seconds(epoch)+r.Int64N(1000), r.IntN(3), r.IntN(2) == 0
	j.KnowsExtra, j.TakesOver = r.IntN(4) > 0, r.IntN(4) == 0
	j.NoPicture = j.KnowsExtra && r.IntN(3) == 0
	stay, version := j.Stay(), time.Duration(0)
	if m := s.Call(j.Call).Slots[r.IntN(wire.Places)]; m != nil {
		stay, version, j.Replaces = m.Stay(), m.Version*time.Duration(r.IntN(2)), m.Version
	}
	switch r.IntN(25) {
	case 0, 1:
		return Entry{Leave: &Leave{Call: j.Call, Stay: stay, Why: reasons[r.IntN(len(reasons))], Version: version}}
	case 2:
		return Entry{Remove: []meet.Removal{{Call: j.Call, Party: one("", "a", "b"), At: seconds(epoch) + r.Int64N(300)}}}
	case 3:
		keys := []string{"k", "l"}[:1+r.IntN(2)]
		return Entry{Keys: &Listed{Trusted: keys, Signers: keys}}
	case 4:
		return Entry{Counted: j.Call}
	case 5:
		return Entry{Seeded: s.Founded}
	case 6:
		return Entry{Sweep: &Sweep{Number: s.Sweeps, Earliest: epoch + time.Duration(r.IntN(33))*24*time.Hour}}
	case 7:
		return Entry{Copied: &Copied{UpTo: r.Uint64N(s.LastEvent() + 2)}}
	case 8:
		return Entry{Delivered: &Delivered{UpTo: r.Uint64N(s.LastEvent() + 2)}}
	case 11:
		return Entry{Recovered: []Event{{Call: j.Call, Party: j.Badge.Party, Stay: stay.Number, Returns: j.Returns, Left: Reason(one("", "", "hung_up", "timeout"))}}}
	case 12:
		return Entry{Heard: map[string]uint8{"c": uint8(r.IntN(256)), "d": 1}}
	case 13:
		return Entry{Handed: &Handed{By: r.IntN(5), History: s.Founded, Held: s.Missing.Earlier}}
	case 14:
		return Entry{Settled: &Settled{History: s.Founded, Gaps: s.Gaps(), Lost: &s.Missing.Gap}}
	case 15:
		return Entry{Release: ThisRelease}
	case 9, 10:
		j.Shown = &Place{wire.Slot(r.IntN(wire.Places)), epoch + time.Duration(r.IntN(9000))*time.Second, r.Uint32N(2), r.IntN(2)}
	}
	return Entry{Join: j}
}

// One replica is often restored from its own snapshot, which is written after later entries have been applied. The date goes back and forth.
func TestReplicasAgreeOnAnyLogWhereverTheyTookSnapshots(t *testing.T) {
	for seed := range uint64(30) {
		r, a, b := rand.New(rand.NewPCG(seed, 0)), New(), New()
		for range 20 {
			write, later := b.Snapshot(), b
			var steps []func(*State) []Change
			var changes [][]Change
			for range 50 {
				date, record, founds := epoch+time.Duration(r.IntN(9000))*time.Second, Encode(anyEntry(r, a)), r.IntN(100) == 0
				step := func(s *State) []Change {
					if founds {
						s.Found(date)
					}
					entries, _ := Decode(record)
					return s.Apply(date, entries[0])
				}
				steps, changes = append(steps, step), append(changes, step(a))
				step(later)
			}
			var snapshot bytes.Buffer
			err := write(&snapshot)
			if err == nil {
				b, err = Restore(&snapshot)
			}
			if err != nil {
				t.Fatal(err)
			}
			for i, step := range steps {
				if got := step(b); !reflect.DeepEqual(got, changes[i]) {
					t.Fatalf("seed %d: one replica has %+v, and the other %+v", seed, got, changes[i])
				}
			}
			if !reflect.DeepEqual([]any{a.calls, a.absent}, []any{b.calls, b.absent}) || !slices.Equal(a.outbox.events, b.outbox.events) || fmt.Sprint(a.history, a.keys, a.ended, a.removals) != fmt.Sprint(b.history, b.keys, b.ended, b.removals) {
				t.Fatalf("seed %d: they differ", seed)
			}
			for name, c := range a.Calls() {
				for m := range c.Members() {
					if c.Named(m.Party) != m || m.Visit != c.Visit || a.Void(name, m.Badge) != "" {
						t.Fatalf("seed %d: call %s has %+v", seed, name, m)
					}
				}
			}
		}
	}
}
