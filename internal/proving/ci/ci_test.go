//go:build linux

package main

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// TestMain lets go test hand its programs to this one, as it does to the real runner.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "keep" {
		main()
		return
	}
	m.Run()
}

func wantAll(t *testing.T, said string, wanted ...string) {
	t.Helper()
	for _, want := range wanted {
		if !strings.Contains(said, want) {
			t.Errorf("no %q in:\n%s", want, said)
		}
	}
}

// runOn runs CI in a module of these files, and returns what it printed.
func runOn(t *testing.T, o options, files map[string]string) (string, error) {
	need.TimeOrCI(t)
	need.Program(t, "taskset")
	module := fstest.MapFS{"go.mod": {Data: []byte("module example.com/m\n")}, timesFile: {}, "cmd/node/main.go": {Data: []byte("package main\nfunc main() {}\n")}}
	for name, text := range files {
		module[name] = &fstest.MapFile{Data: []byte(text)}
	}
	t.Chdir(t.TempDir())
	if err := os.CopyFS(".", module); err != nil {
		t.Fatal(err)
	}
	var said bytes.Buffer
	err := run(t.Context(), o, &report{out: &said, began: time.Now()})
	return said.String(), err
}

func goTests(body string) string {
	return "package p\nimport (\"os\"; \"testing\")\nvar _ = os.Exit\n" + body
}

func TestNewPackagesAndTaggedTestsAreFoundAndRun(t *testing.T) {
	said, err := runOn(t, options{job: "^(long|browsers) "}, map[string]string{
		"a/p/p_test.go":      goTests(`func TestOne(t *testing.T) { t.Log("long is", os.Getenv("HARBORLINE_LONG")) }`),
		"b/p/p_test.go":      goTests("func TestTwo(t *testing.T) { t.Skip() }\nfunc TestInABrowser(t *testing.T) {}"),
		"b/p/tagged_test.go": "//go:build browsers\n\n" + goTests("func TestTagged(t *testing.T) {}"),
	})
	if err != nil {
		t.Fatal(err, said)
	}
	wantAll(t, strings.Join(strings.Fields(said), " "), "ok alone", "long 2 1 0", "browsers 2 0 0", "0 failures")
	log, _ := os.ReadFile(logs + "/long-a-p.log")
	wantAll(t, string(log), "long is 1")
}

func TestEveryWayToGoWrongFailsTheRun(t *testing.T) {
	said, err := runOn(t, options{job: "^long "}, map[string]string{
		"fails/p_test.go":  goTests(`func TestFails(t *testing.T) { t.Error("the complaint") }`),
		"panics/p_test.go": goTests(`func TestPanics(t *testing.T) { panic("the panic") }`),
		"broken/p_test.go": goTests(`func TestBroken(t *testing.T) { undeclared() }`),
		"leaves/p_test.go": "package p\nimport (\"syscall\"; \"testing\")\nfunc TestLeaves(*testing.T) { syscall.Exit(0) }\nfunc TestNeverBegun(*testing.T) {}",
		"passes/p_test.go": goTests(`func TestPasses(t *testing.T) {}`),
	})
	if err == nil {
		t.Error("it passed")
	}
	wantAll(t, said, "FAIL  long fails: TestFails", "the complaint", "panic: the panic", "undefined: undeclared", "long broken has no results",
		"no result: TestLeaves, TestNeverBegun", "CPU  long passes", "--job '^long fails$'")
}

func TestThePagesTestsMustEachHaveAResult(t *testing.T) {
	need.TimeOrCI(t)
	need.Program(t, "node")
	reporter, err := os.ReadFile("../../../clients/web/test/reporter.mjs")
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(t.TempDir())
	cases := map[string]struct{ body, complaint string }{
		"passes": {"test('one', () => {}); test('two', t => t.todo('a known bug'));", ""},
		"fails":  {"test('one', () => { throw new Error('no'); }); test('two', () => {});", "failed: one"},
		"leaves": {"test('one', () => {}); test('two', () => new Promise(() => setTimeout(process.exit, 500, 0))); test('three', () => {});", "no result: three, two"},
		"empty":  {"", "no test has a result"},
	}
	files := fstest.MapFS{"clients/web/test/reporter.mjs": {Data: reporter}, logs + "/keep": {}}
	for name, c := range cases {
		files["clients/web/test/"+name+".test.mjs"] = &fstest.MapFile{Data: []byte("import {test} from 'node:test';\n" + c.body)}
	}
	if err := os.CopyFS(".", files); err != nil {
		t.Fatal(err)
	}
	cores, _ := ownCores()
	jobs := pageJobs(workshop{})
	if len(jobs) != len(cases) {
		t.Fatalf("%d jobs for %d files", len(jobs), len(cases))
	}
	for _, j := range jobs {
		want := cases[strings.TrimPrefix(j.name, "page ")].complaint
		if o := j.run(t.Context(), cores, func(string, string) {}); (o.err == nil) != (want == "") {
			t.Errorf("%s: %v, want %q", j.name, o.err, want)
		} else if o.err != nil {
			wantAll(t, o.err.Error(), want)
		}
	}
}

func TestALaneHidesNoCoresFromGo(t *testing.T) {
	need.Program(t, "taskset")
	cores, _ := ownCores()
	j := &job{lane: store, framed: true, args: []string{"sh", "-c", "unset OMP_NUM_THREADS; echo $(nproc) $GOMAXPROCS"}}
	out, err := j.command(t.Context(), cores[:1]).Output()
	if want := fmt.Sprintln(1, runtime.GOMAXPROCS(0)); string(out) != want {
		t.Errorf("its cores and GOMAXPROCS are %q (%v), want %q", out, err, want)
	}
}
