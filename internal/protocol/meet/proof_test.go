package meet

import (
	"bytes"
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/protocol/wire"
)

func proofKey(n byte) []byte { return bytes.Repeat([]byte{n}, RemovalKeySize) }

func TestAProofIsGoodOnlyForItsStaysAndOnlyWhole(t *testing.T) {
	removals := []Proved{{1, 10}, {2, 20}, {3, 30}, {4, 40}, {0, 50}}
	packet := AppendNotice(nil, wire.Header{Seat: 7}, 9, Prove(removals, [][]byte{proofKey(1), proofKey(2)}))
	if _, m, err := wire.ParseControl(packet); err != nil || m.(wire.Notice).Cookie.Tag != 9 {
		t.Errorf("as a Notice it is %v, %v", m, err)
	}
	for n, want := range map[byte][]Proved{1: removals[1:], 2: removals[1:], 3: nil} {
		if got := ReadProof(proofKey(n), packet); !slices.Equal(got, want) {
			t.Errorf("stay %d reads %v", n, got)
		}
	}
	if got := ReadProof(nil, AppendNotice(nil, wire.Header{}, 9, Prove(removals, [][]byte{nil}))); got != nil {
		t.Errorf("a stay with no key reads %v", got)
	}
	for bit := 8 * noticeSize; bit < 8*(len(packet)-proofMACSize); bit++ {
		altered := slices.Clone(packet)
		if altered[bit/8] ^= 1 << (bit % 8); ReadProof(proofKey(1), altered) != nil {
			t.Errorf("bit %d can be changed", bit)
		}
	}
}

func TestAProvedRemovalVoidsWhatAWelcomesWould(t *testing.T) {
	eve, later, bob := Certificate{Party: "eve", Alias: 1, Issued: 10}, Certificate{Party: "eve", Alias: 1, Issued: 11}, Certificate{Party: "bob", Alias: 2, Issued: 10}
	removal, ending := Proved{1, 10}, Proved{0, 10}
	if got := [...]Refusal{removal.Refusal(eve), removal.Refusal(later), removal.Refusal(bob), ending.Refusal(bob), ending.Refusal(later)}; got != [...]Refusal{Removed, "", "", CallEnded, ""} {
		t.Errorf("got %q", got)
	}
	if got, want := removal.Removal([]Certificate{bob, eve}), (Removal{Party: "eve", At: 10, Alias: 1}).Veiled(); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if r := removal.Removal([]Certificate{bob}); !r.Bars(eve.Nameless()) || !r.Bars(eve) || r.Bars(later) || r.Bars(bob.Nameless()) || r.Bars(bob) {
		t.Errorf("for one that it has yet to meet, it is %+v", r)
	}
}

func FuzzReadProof(f *testing.F) {
	f.Add(AppendNotice(nil, wire.Header{}, 1, Prove([]Proved{{1, 2}}, [][]byte{proofKey(2)})))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if ReadProof(proofKey(1), packet) != nil {
			t.Error("it is forged")
		}
	})
}
