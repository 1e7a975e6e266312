package scenario

import (
	"fmt"
	"strings"
	"testing"
)

func TestATraceMeansTheSameHoweverItIsSaved(t *testing.T) {
	const clean = "t_ms,kbps,loss_pct,delay_ms\n0,3000,0.5,25\n1000,400,0,25\n"
	for _, text := range []string{
		"0,3000,0.5,25\r1000,400,0,25",
		"\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"\"t_ms\",\"kbps\",\"loss_pct\",\"delay_ms\"\n\"0\",\"3000\",\"0.5\",\"25\"\n\"1000\",\"400\",\"0\",\"25\"\n",
		"sep=;\nT_ms;Kbps;Loss_pct;Delay_ms\n0;3000;0,5;25\n;;;\n1000;400;0;25\n",
		"A drive, in May\n\nkbps\tt_ms\tdelay_ms\tloss_pct\tnote\n3000\t0\t25\t0.5\ttunnel\n400\t1000\t25\t0\t\n",
		"# the columns are t_ms; kbps and so on\n" + strings.ReplaceAll(clean, "\n", ",,\n"),
	} {
		if tr, err := ParseTrace("x.csv", []byte(text)); err != nil || string(tr.CSV()) != clean {
			t.Errorf("%q gave %v, %v", text, tr, err)
		}
	}
}

func TestATraceThatCouldMeanTwoThingsIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"t_ms;kbps;loss_pct;delay_ms\n0;3.000;0;25":     "x.csv:2: kbps is \"3.000\", which may be",
		"t_ms,kbps,loss_pct,delay_ms\n0,\"3,000\",0,25": "x.csv:2: kbps is \"3,000\"",
		"t_ms,kbps,loss_pct,delay_ms\n0,3,000,0,25":     "x.csv:2: a row has the 4 columns",
		"t_ms,mbps,loss_pct,delay_ms\n0,3,0,25":         "x.csv:1: the header has no column kbps",
	} {
		if _, err := ParseTrace("x.csv", []byte(text)); !strings.HasPrefix(fmt.Sprint(err), want) {
			t.Errorf("%q gave %v, want %s", text, err, want)
		}
	}
}

const pair = `duration: 5s
parties:
  - {id: tech, networks: [{name: lte, up: {kbps: 0250}, down: {kbps: 900}}]}
  - {id: clinic, networks: [{name: lan, up: {kbps: 900}, down: {kbps: 900}}]}
`

func TestAScenarioIsReadAsItWasMeantOrRefused(t *testing.T) {
	if s, err := Parse("x.yaml", []byte(pair)); err != nil || s.Parties[0].Networks[0].Up.Kbps != 250 {
		t.Errorf("0250 gave %+v, %v", s, err)
	}
	for text, want := range map[string]string{
		pair + "---\nduration: 9s":               "x.yaml:6: line 6: a second document",
		strings.Replace(pair, "tech", "josé", 1): "x.yaml:3: id \"josé\"",
	} {
		if _, err := Parse("x.yaml", []byte(text)); !strings.HasPrefix(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
