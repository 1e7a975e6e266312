package archive

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// The source goes on taking and expiring removals while a copy is made of it, and then makes a backup.
func TestRemovalsAreCopiedByARefillAndABackupUntilTheyLapse(t *testing.T) {
	source, copied, restored, random := newArchive(t), newArchive(t), newArchive(t), rand.New(rand.NewPCG(1, 1))
	var log []Command
	advance := func(entries int, lapse int64) {
		for range entries {
			cmd := Command{Expire: true, Lapse: lapse, Horizon: 1 << 40} // long after any report would have gone
			for range random.IntN(200) {
				cmd.Reports = append(cmd.Reports, Removal([]byte("r"), int64(len(log))))
			}
			cmd, _ = ParseCommand(cmd.Encode())
			log = append(log, cmd)
			_, err := source.Apply(uint64(len(log)), cmd)
			must(t, err)
		}
	}
	advance(60, 0)
	for first := true; first || !copied.State().Whole(); first = false {
		page, err := source.Page(Want{Removals: copied.State().Removals})
		must(t, err)
		must(t, copied.Absorb(page))
		advance(2, 25)
	}
	for index := copied.State().Applied; index < uint64(len(log)); index++ {
		_, err := copied.Apply(index+1, log[index])
		must(t, err)
	}
	var backup bytes.Buffer
	for must(t, source.Export(&backup)); backup.Len() > 0; {
		page, err := ReadPage(&backup)
		must(t, err)
		must(t, restored.Absorb(page))
	}
	if !slices.Equal(dump(t, source), dump(t, copied)) || !slices.Equal(dump(t, source), dump(t, restored)) {
		t.Errorf("the source is at %+v, its copy at %+v, and its backup at %+v", source.State(), copied.State(), restored.State())
	}
	if first, err := source.Removals(0); err != nil || len(first) != pageRemovals || first[0].Stored != 25 {
		t.Errorf("%d removals, from %+v, %v", len(first), first[:min(len(first), 1)], err)
	}
}
