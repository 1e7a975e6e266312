package strip

import (
	"bytes"
	"compress/gzip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
)

func run(t *testing.T, wasm []byte) (printed, complaint string) {
	const script = `const w = new (require('wasi').WASI)({version: 'preview1'});
		w.start(new WebAssembly.Instance(new WebAssembly.Module(fs.readFileSync(0)), {wasi_snapshot_preview1: w.wasiImport}))`
	var out, errs strings.Builder
	cmd := exec.Command(need.Program(t, "node"), "-e", script)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(wasm), &out, &errs
	cmd.Run() // it ends in a panic
	return out.String(), errs.String()
}

func zipped(b []byte) int {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	w.Write(b)
	w.Close()
	return out.Len()
}

func TestAStrippedProgramIsSmallerAndDoesTheSame(t *testing.T) {
	need.Time(t)
	for _, curve := range []string{"x25519", "p256"} {
		whole := build(t, "./testdata", curve)
		stripped, err := Module(whole)
		if before, after := zipped(whole), zipped(stripped); err != nil || after > before*8/10 {
			t.Fatalf("%d bytes became %d: %v. Is this Go still %s?", before, after, err, knownRelease)
		}
		want, _ := run(t, whole)
		got, complaint := run(t, stripped)
		if got != want || !strings.Contains(got, "[7] with length 1") || !strings.Contains(complaint, "main.outOfRange(") {
			t.Errorf("with %s it printed\n%s%s\nwant\n%s", curve, got, complaint, want)
		}
		if _, err := Module(whole[: len(whole)/2 : len(whole)/2]); err == nil {
			t.Error("took half a module")
		}
	}
}

func TestTheEndpointUnpacksToTheSameBytes(t *testing.T) {
	need.Time(t)
	whole := build(t, "../endpoint", "")
	for _, wasm := range [][]byte{whole, bytes.ReplaceAll(whole, []byte(knownRelease), []byte("go9.99"))} {
		packed, err := Pack(wasm)
		cmd := exec.Command(need.Program(t, "node"), "-e", `import('../src/worker/unpack.js').then(({unpack}) => process.stdout.write(unpack(fs.readFileSync(0))))`)
		cmd.Stdin, cmd.Stderr = bytes.NewReader(packed), os.Stderr
		if got, failed := cmd.Output(); !bytes.Equal(got, wasm) {
			t.Errorf("%d bytes became %d others: %v, %v", len(wasm), len(got), err, failed)
		}
	}
}

func build(t *testing.T, program, tags string) []byte {
	file := filepath.Join(t.TempDir(), "main.wasm")
	cmd := exec.Command("go", "build", "-ldflags=-s -w", "-trimpath", "-buildvcs=false", "-tags", tags, "-o", file, program)
	cmd.Env = append(os.Environ(), "GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0", "GOFLAGS=")
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	wasm, _ := os.ReadFile(file)
	return wasm
}
