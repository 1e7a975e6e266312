package kernel

import (
	"bytes"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/btf"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay"
)

// compiler made the committed object. It is Debian 12's.
const compiler = "clang version 14.0.6"

func TestTheCommittedObjectMatchesItsSource(t *testing.T) {
	if version, _ := exec.Command("clang", "--version").Output(); !bytes.Contains(version, []byte(compiler)) {
		if os.Getenv("CI") == "true" {
			t.Fatalf("CI needs %s, and has %q", compiler, version)
		}
		t.Skip("only " + compiler + " gives the same bytes")
	}
	fresh := filepath.Join(t.TempDir(), "forward.o")
	if out, err := exec.Command("./compile.sh", fresh).CombinedOutput(); err != nil && os.Getenv("CI") != "true" {
		t.Skipf("compiling needs llvm and libbpf-dev too: %s", out)
	} else if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if compiled, _ := os.ReadFile(fresh); !bytes.Equal(compiled, object) {
		t.Error("forward.o is out of date: run go generate ./internal/relay/kernel")
	}
}

func TestTheProcessAndTheProgramAgreeOnTheirMemory(t *testing.T) {
	spec, err := ebpf.LoadCollectionSpecFromReader(bytes.NewReader(object))
	if err != nil {
		t.Fatal(err)
	}
	for _, ours := range []reflect.Type{reflect.TypeFor[route](), reflect.TypeFor[history](), reflect.TypeFor[party](),
		reflect.TypeFor[hop](), reflect.TypeFor[flow](), reflect.TypeFor[seat](), reflect.TypeFor[truce](), reflect.TypeFor[core](), reflect.TypeFor[relay.Tally](), reflect.TypeFor[relay.Dues]()} {
		var theirs *btf.Struct
		if err := spec.Types.TypeByName(strings.ToLower(ours.Name()), &theirs); err != nil || uintptr(theirs.Size) != ours.Size() {
			t.Fatalf("%s has %d bytes here, and is %v there (%v)", ours.Name(), ours.Size(), theirs, err)
		}
		offsets := map[string]uintptr{}
		for _, m := range theirs.Members {
			offsets[strings.ReplaceAll(m.Name, "_", "")] = uintptr(m.Offset.Bytes())
		}
		for f := range ours.Fields() {
			if offset, ok := offsets[strings.ToLower(f.Name)]; f.Name != "_" && (!ok || offset != f.Offset) {
				t.Errorf("%s.%s is at %d here, and at %d there", ours.Name(), f.Name, f.Offset, offset)
			}
		}
	}
}

// Linux gives up on a program after a million steps, and a relay then takes the portable path.
// Run this on an old kernel too: a program that took 7.3 only 1,600 steps was too much for 6.18.
func TestTheVerifierHasRoomToSpare(t *testing.T) {
	need.Root(t)
	var f Forwarder
	own := netip.MustParseAddr("198.18.0.1")
	if err := f.load(Config{Listen: netip.AddrPortFrom(own, 7500), WebPort: 7501, Workers: 3, Now: monotonic}, []netip.Addr{own}); err != nil {
		t.Fatal(err)
	}
	for _, program := range []*ebpf.Program{f.objects.Forward, f.objects.Learn} {
		info, err := program.Info()
		if err != nil {
			t.Fatal(err)
		}
		steps, _ := info.VerifiedInstructions()
		if t.Log(info.Name, steps); steps > 250_000 {
			t.Errorf("verifying %s took %d steps", info.Name, steps)
		}
	}
}
