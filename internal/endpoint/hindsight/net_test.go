package hindsight

import (
	"math"
	"testing"

	"github.com/harborline/harborline/internal/endpoint/frame"
)

func TestANetIsReadAsItWasWrittenOrRefused(t *testing.T) {
	n := new(Net)
	n.Scale[3], n.W1[2][3], n.W2[1][2], n.W3[Plain][1], n.B3[Plain] = 0.5, 2, 3, 0.25, -1
	read, err := Parse(n.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	for encoder, want := range map[Encoder]float32{Plain: 2, Steerable: 0} {
		if got := read.Run(&Features{3: 4}, encoder, new(Pass)); got != want {
			t.Errorf("the net gave %v for encoder %d, want %v", got, encoder, want)
		}
	}
	if _, err := Parse(n.Bytes()[1:]); err == nil {
		t.Error("a short file was taken")
	}
	n.W2[0][0] = float32(math.NaN())
	if _, err := Parse(n.Bytes()); err == nil {
		t.Error("a weight that is no number was taken")
	}
}

func TestACorrectionStaysWithinWhatAnEncoderCanMake(t *testing.T) {
	for _, c := range []struct {
		choice   Choice
		by, want float64
	}{
		{Choice{Planned: 700}, 0, 700},
		{Choice{Planned: 700}, math.Inf(1), frame.MaxKbps},
		{Choice{Planned: 700}, math.NaN(), 700},
		{Choice{Planned: 700}, -5, frame.MinKbps},
		{Choice{Planned: 700, MaySkip: true}, -5, 0},
		{Choice{Planned: 700, Most: 900}, 5, 900},
		{Choice{Planned: 700, Most: 500}, 5, 700},
		{Choice{}, 0, 0},
		{Choice{}, 0.3, frame.MinKbps},
	} {
		if got := c.choice.Corrected(c.by); got != c.want {
			t.Errorf("%v kbit/s corrected by %v is %v, want %v", c.choice.Planned, c.by, got, c.want)
		}
	}
}
