package digest

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

var (
	key    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signer = key.Public().(ed25519.PublicKey)
	head   = Head{Date: 1_800_000_000 * time.Second, Era: 7}
)

func some(n int) (entries []Entry) {
	random := rand.New(rand.NewPCG(1, uint64(n)))
	for i := range n {
		entries = append(entries, Entry{random.Uint32(), int64(i + 1)})
	}
	return entries
}

func TestASliceTellsOfItsSeatAndFitsAPacket(t *testing.T) {
	for _, n := range []int{0, 1, 4, 5, 200, MostEntries} {
		entries := some(n)
		tree := Parse(Sign(key, "eu", head, entries))
		for i, want := range append(entries, Entry{Seat: 0}, Entry{Seat: 1<<32 - 1}) {
			slice := tree.AppendSlice(nil, want.Seat)
			if len(slice) > wire.BaseDatagram/2 {
				t.Fatalf("a slice of %d entries has %d bytes", n, len(slice))
			} else if i > 50 && i < n {
				continue
			}
			if h, version, ok := Read(signer, "eu", want.Seat, slice); !ok || h != head || version != want.Version {
				t.Fatalf("of %d entries, %v is read as %v, %d, %v", n, want, h, version, ok)
			}
		}
	}
	if Sign(key, "", head, some(MostEntries+1)) != nil {
		t.Error("too many entries were signed")
	}
}

func TestARelayCannotLeaveAnEntryOut(t *testing.T) {
	entries := some(200)
	whole := Sign(key, "eu", head, entries)
	listed := entries[77].Seat
	slice := Parse(whole).AppendSlice(nil, listed)
	forgeries := map[string][]byte{
		"another leaf's":    Parse(whole).AppendSlice(nil, ^listed),
		"another cell's":    Parse(Sign(key, "", head, nil)).AppendSlice(nil, listed),
		"without the entry": Parse(slices.Delete(slices.Clone(whole), headSize+77*entrySize, headSize+78*entrySize)).AppendSlice(nil, listed),
	}
	for i := range slice {
		changed := slices.Clone(slice)
		changed[i] ^= 1
		forgeries[fmt.Sprint("changed at ", i)], forgeries[fmt.Sprint("cut at ", i)] = changed, slice[:i]
	}
	for name, forged := range forgeries {
		if _, _, ok := Read(signer, "eu", listed, forged); ok {
			t.Errorf("a slice was believed: %s", name)
		}
	}
}

func FuzzNoBytesPanic(f *testing.F) {
	whole := Sign(key, "", head, some(20))
	f.Add(whole, uint32(5))
	f.Add(Parse(whole).AppendSlice(nil, 5), uint32(5))
	f.Fuzz(func(_ *testing.T, b []byte, seat uint32) {
		if tree := Parse(b); tree != nil {
			tree.AppendSlice(nil, seat)
		}
		Read(signer, "", seat, b)
	})
}

// BenchmarkDigest has what a coordinator, a relay and a party each do with one.
func BenchmarkDigest(b *testing.B) {
	for _, n := range []int{0, 200, 2500} {
		entries := some(n)
		whole := Sign(key, "", head, entries)
		tree := Parse(whole)
		slice := tree.AppendSlice(nil, 1<<31)
		run := func(name string, bytes int, f func()) {
			b.Run(fmt.Sprint(name, "/", n), func(b *testing.B) {
				for b.Loop() {
					f()
				}
				b.ReportMetric(float64(bytes), "bytes")
			})
		}
		run("sign", len(whole), func() { Sign(key, "", head, entries) })
		run("parse", len(whole), func() { Parse(whole) })
		run("slice", len(slice), func() { tree.AppendSlice(slice[:0], 1<<31) })
		run("read", len(slice), func() { Read(signer, "", 1<<31, slice) })
	}
}
