package archive

import (
	"fmt"
	"testing"
)

// A copy has missed one report, and then all were sealed. What a reader can see at any moment of the refill, a crash can leave.
func TestARefillNeverTakesASealedReportNotToExist(t *testing.T) {
	const held = 20 * atOnce
	source, behind := newArchive(t), newArchive(t)
	var many Command
	for n := range held {
		many.Reports = append(many.Reports, Submission{ID: fmt.Sprint("c", n, "/a"), Body: []byte("r")})
	}
	missed := Command{Reports: []Submission{{ID: "missed/a", Body: []byte("r")}}}
	for i, command := range []Command{many, missed, {Seal: &File{Name: "f", First: 1, Last: held + 1}}} {
		_, err := source.Apply(uint64(i+1), command)
		must(t, err)
	}
	_, err := behind.Apply(1, many)
	must(t, err)
	page, err := source.Page(Want{Records: held, Count: 400})
	must(t, err)

	absorbed, denied := make(chan error, 1), 0
	go func() { absorbed <- behind.Absorb(page) }()
	for len(absorbed) == 0 {
		// Submit takes this answer as leave to store the report again.
		if found, err := behind.Find("missed/a"); err == nil && found.Last > held && len(found.Records)+len(found.Parts) == 0 {
			denied++
		}
	}
	if must(t, <-absorbed); denied > 0 {
		t.Errorf("%d searches of all %d reports did not find the last", denied, held+1)
	}
}
