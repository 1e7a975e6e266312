package internal

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/harborline/harborline"

// The layers, from the bottom. A package may import its own layer and those below.
const (
	terms    = iota // what the nodes say to each other
	logic           // state machines
	drivers         // sockets, disks and goroutines
	sdk             // the module's root
	programs        // what is built on the SDK
	proving
	commands
)

// layers places each folder and, unless they are listed too, the folders in it.
var layers = map[string]int{
	"internal/protocol": terms, "internal/sys/ration": terms, "internal/sys/prefetch": terms,

	"internal/endpoint": logic, "internal/relay": logic, "internal/coordinator/registrar": logic, "internal/coordinator/roster": logic, "internal/coordinator/mirror": logic,
	"internal/coordinator/relays": logic,

	"internal/driver": drivers, "internal/relay/server": drivers, "internal/relay/kernel": drivers, "internal/coordinator": drivers,
	"backend": drivers, "internal/auth": drivers, "internal/client": drivers, "internal/relay/envelope": drivers, "internal/relay/ring": drivers, "internal/relay/datapath": drivers,
	"internal/relay/websocket": drivers,
	"internal/ops":             drivers, "internal/sys": drivers,

	"internal/gateway": programs, "internal/telephone": programs, "internal/recorder": programs, "internal/ops/local": programs, "clients": programs, "examples": programs, "audit": programs,

	"internal/proving": proving,
	"cmd":              commands,
}

func layerOf(dir string) (layer int, ok bool) {
	if dir == "." {
		return sdk, true
	}
	for ; dir != "." && !ok; dir = path.Dir(dir) {
		layer, ok = layers[dir]
	}
	return layer, ok
}

func under(dir string, parents ...string) bool {
	return slices.ContainsFunc(parents, func(p string) bool { return dir == p || strings.HasPrefix(dir, p+"/") })
}

// eachImport visits the imports of every file but the tests, whatever system it is for.
// It names this module's packages by their folders.
func eachImport(t *testing.T, visit func(file, dir, imported string, ours bool)) {
	err := fs.WalkDir(os.DirFS(".."), ".", func(file string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && file != "." && !under(file, "audit", "backend", "clients", "cmd", "examples", "internal") {
			return fs.SkipDir
		}
		if err != nil || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") {
			return err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), "../"+file, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range parsed.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			visit(file, path.Dir(file), path.Clean("./"+imported), ours)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestImportsPointDown(t *testing.T) {
	eachImport(t, func(file, dir, imported string, ours bool) {
		from, placed := layerOf(dir)
		if !placed {
			t.Fatalf("%s is in no layer: add it to layers", dir)
		}
		if to, _ := layerOf(imported); ours && to > from {
			t.Errorf("%s imports %s, which is above it", file, imported)
		}
	})
}

// The simulator can replay only what is handed its time, packets and randomness.
func TestLogicImportsNoIO(t *testing.T) {
	outside := []string{"context", "crypto/rand", "log", "log/slog", "math/rand", "net", "net/http", "os", "syscall"}
	eachImport(t, func(file, dir, imported string, _ bool) {
		if layer, _ := layerOf(dir); layer <= logic && slices.Contains(outside, imported) {
			t.Errorf("%s imports %s", file, imported)
		}
	})
}

func TestPartsThatMustStayApartDo(t *testing.T) {
	party, relay, coordinator := []string{"internal/endpoint", "internal/driver"}, []string{"internal/relay"}, []string{"internal/coordinator"}
	rules := []struct {
		these, never []string
		why          string
	}{
		{party, slices.Concat(relay, coordinator), "nodes share only their terms"},
		{relay, slices.Concat(party, coordinator), "nodes share only their terms"},
		{coordinator, slices.Concat(party, relay), "nodes share only their terms"},
		{[]string{"internal/proving/check"}, slices.Concat(party, relay, coordinator), "it would share the mistakes that it looks for"},
		{[]string{"cmd/harborlined", "cmd/internal"}, []string{"internal/proving", "internal/ops/local"}, "a server's binary has nothing in it that tests it"},
		{[]string{"audit", "examples"}, []string{"internal"}, "they see only what any application sees"},
	}
	eachImport(t, func(file, dir, imported string, ours bool) {
		for _, rule := range rules {
			if ours && under(dir, rule.these...) && under(imported, rule.never...) {
				t.Errorf("%s must not import %s: %s", file, imported, rule.why)
			}
		}
	})
}
