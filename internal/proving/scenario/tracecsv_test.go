package scenario

import (
	"strings"
	"testing"
)

func TestATracesThousandsAreNeverReadAsAFraction(t *testing.T) {
	for _, c := range []struct {
		separator, row string
		doubtful       bool
	}{
		{";", "0 3,000 0 20", true},
		{";", "0 3.000 0 20", true},
		{"\t", "0 3.000 0 20", true},
		{"\t", "0 3,000 0 20", true},
		{";", "0 3000 1,125 20,5", false},
		{"\t", "0 3000 1.125 20.1250", false},
		{",", "0 3000 1.125 20.125", false},
	} {
		text := strings.ReplaceAll("t_ms kbps loss_pct delay_ms\n"+c.row+"\n1000 1 0 0\n", " ", c.separator)
		trace, err := ParseTrace("link.csv", []byte(text))
		if c.doubtful {
			if err == nil || !strings.Contains(err.Error(), "thousands") {
				t.Errorf("%q: %v, want an error about thousands", text, err)
			}
		} else if err != nil || trace.Rows[0].LossPct != 1.125 {
			t.Errorf("%q: %v, %v", text, trace, err)
		}
	}
}
