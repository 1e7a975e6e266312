package settings

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFileMeansTheSameHoweverItIsWritten(t *testing.T) {
	for _, text := range []string{
		"\ufeffid: 007\r\ncapacity-pps: 250\r\n",
		"---\nid: 007\ncapacity-pps: 0250\n---\n",
		"region: &n 007\nrelay: {id: *n, capacity-pps: 250}",
		"relay:\n  <<: [{id: 007}, {id: other, capacity-pps: 1}]\n  capacity-pps: 250",
	} {
		relay, _, err := apply(t, text)
		if err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		if got := fmt.Sprint(relay.Flag("id").Value, relay.Flag("capacity-pps").Value); got != "007 250" {
			t.Errorf("%q gave %s", text, got)
		}
	}
}

func TestNoPartOfAFileIsIgnored(t *testing.T) {
	for text, want := range map[string]string{"id: a\n---\nregion: eu": "line 3: a second document", "relay: &r {<<: *r}": "inside its own anchor"} {
		if _, _, err := apply(t, text); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gave %v, want %s", text, err, want)
		}
	}
}
