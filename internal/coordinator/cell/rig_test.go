package cell

import (
	"log/slog"
	"testing"

	"github.com/harborline/harborline/internal/auth"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newCell returns one whose group is not open.
func newCell(t testing.TB) *Cell {
	dir := t.TempDir()
	must(t, auth.Generate(dir))
	keys, err := auth.Load(dir, auth.Coordinator)
	must(t, err)
	return New(Config{Peers: []string{"127.0.0.1:0"}, Dir: dir, Keys: keys, Log: slog.New(slog.DiscardHandler)})
}
