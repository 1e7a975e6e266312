package endpoint_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/proving/need"
)

// Parties that dial together are often given one slot by two registrars, and one of them then moves.
func TestPartiesThatDialTogetherAnswerForEveryFrame(t *testing.T) {
	need.TimeOrCI(t)
	seeds := []uint64{0, 1, 28, 110} // in the last two, a pair forgets each other as both move
	if long {
		seeds = nil
		for seed := range uint64(200) {
			seeds = append(seeds, seed)
		}
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.direct, w.loss = seed%2 == 0, float64(seed%3)/50
			in := w.gather(four...)
			w.run(5 * time.Second)
			for _, d := range in {
				d.Hangup(w.now())
			}
			w.run(20 * time.Second)
			for _, d := range in {
				ours, _ := d.Report()
				verdicts := 0
				for _, l := range ours.Ledgers {
					sender, _ := in[slices.Index(four, l.From)].Report()
					if l.First != 0 || !l.Confirmed || !slices.Contains(sender.Ledgers, l) {
						t.Errorf("%s wrote %+v", d.label, l)
					}
					if l.To == d.who.Party {
						verdicts += l.Captured
					}
				}
				if len(ours.Ledgers) != 12 || verdicts != len(d.ruled) {
					t.Errorf("%s has %d ledgers for %d frames, and gave %d verdicts", d.label, len(ours.Ledgers), verdicts, len(d.ruled))
				}
			}
		})
	}
}

// A party that changes slots seems to leave for a moment, and its channels start again.
func TestMessagesOutlastAChangeOfSlots(t *testing.T) {
	need.TimeOrCI(t)
	seeds := uint64(6)
	if long {
		seeds = 200
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.direct, w.loss = seed%2 == 0, float64(seed%3)/50
			var in []*device
			for _, party := range four {
				in = append(in, w.dial(party, party+"'s"))
			}
			const last = 150
			owed := map[[2]string]byte{} // from the first that was sent after the two had met
			for n := byte(1); n <= last; n++ {
				for _, d := range in {
					for _, m := range eventsOf[event.Peer](d) {
						pair := [2]string{d.who.Party, m.Party}
						owed[pair] = cmp.Or(owed[pair], n)
					}
					d.Send(w.now(), []byte{n})
				}
				w.run(20 * time.Millisecond)
			}
			w.run(2 * time.Second)
			for _, d := range in {
				begun := map[string]bool{}
				for _, m := range eventsOf[event.Message](d) {
					pair := [2]string{m.From, d.who.Party}
					if !begun[m.From] { // they begin sooner if a coordinator had named it by then
						begun[m.From], owed[pair] = true, min(owed[pair], m.Data[0])
					}
					if m.Data[0] != owed[pair] {
						t.Errorf("%v: message %d came where %d was due", pair, m.Data[0], owed[pair])
					}
					owed[pair] = m.Data[0] + 1
				}
			}
			for pair, n := range owed {
				if n != last+1 {
					t.Errorf("%v: message %d never came", pair, n)
				}
			}
		})
	}
}

// Each party sends a file as fast as Send takes it, from when it has met another. Dialling together makes some change slots.
func TestEveryMessageThatSendTookOutlastsAChangeOfSlots(t *testing.T) {
	need.Time(t)
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			var in []*device
			for _, party := range four {
				in = append(in, w.dial(party, party+"'s"))
			}
			const pieces = 30
			var sent [4]uint32
			for range 1000 {
				for i, d := range in {
					for piece := make([]byte, endpoint.MaxMessage); len(eventsOf[event.Peer](d)) > 0 && sent[i] < pieces; sent[i]++ {
						if binary.BigEndian.PutUint32(piece, sent[i]); d.Send(w.now(), piece) != nil {
							break
						}
					}
				}
				w.run(20 * time.Millisecond)
			}
			for _, d := range in {
				next := map[string]uint32{}
				for _, m := range eventsOf[event.Message](d) {
					n := binary.BigEndian.Uint32(m.Data)
					if due, begun := next[m.From]; begun && n != due {
						t.Errorf("%s got piece %d from %s where %d was due", d.label, n, m.From, due)
					}
					next[m.From] = n + 1
				}
				for from, n := range next {
					if n != pieces {
						t.Errorf("%s got nothing from %s after piece %d of %d", d.label, from, n, pieces)
					}
				}
			}
		})
	}
}
