package phone_test

import (
	"context"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/clients/phone"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func TestTheFacadeAndTheHeaderSkipNothingOfTheSDK(t *testing.T) {
	header, err := os.ReadFile("c/harborline.h")
	if err != nil {
		t.Fatal(err)
	}
	flat := strings.ReplaceAll(string(header), "_", "")
	inHeader := func(before, name, after string) {
		if !regexp.MustCompile(`(?i)\b` + before + name + after).MatchString(flat) {
			t.Errorf("harborline.h lacks %s", name)
		}
	}
	for method := range reflect.TypeFor[*harborline.Call]().Methods() {
		name := strings.Replace(method.Name, "Events", "NextEvent", 1)
		if _, ok := reflect.TypeFor[*phone.Call]().MethodByName(name); !ok {
			t.Errorf("phone.Call lacks %s", name)
		}
		inHeader("hl", name, `\(`)
	}
	for theirs, ours := range map[reflect.Type]reflect.Type{
		reflect.TypeFor[harborline.Frame](): reflect.TypeFor[*phone.Frame](), reflect.TypeFor[harborline.Order](): reflect.TypeFor[*phone.Order](),
	} {
		for _, field := range reflect.VisibleFields(theirs) {
			name := strings.Replace(field.Name, "Kind", "Video", 1)
			_, isField := ours.Elem().FieldByName(name)
			if _, isMethod := ours.MethodByName(name); !field.Anonymous && !isField && !isMethod {
				t.Errorf("%v lacks %s", ours, name)
			}
			inHeader("", name, `[;,[]`)
		}
	}
	files, _ := filepath.Glob("../../*.go")
	for _, file := range slices.DeleteFunc(files, func(f string) bool { return strings.HasSuffix(f, "_test.go") }) {
		parsed, err := parser.ParseFile(token.NewFileSet(), file, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		ast.Inspect(parsed, func(n ast.Node) bool {
			f, isFunc := n.(*ast.FuncDecl)
			if isFunc && f.Recv == nil && f.Name.IsExported() {
				inHeader("hl", f.Name.Name, `\(`)
			} else if v, ok := n.(*ast.ValueSpec); ok && strings.HasPrefix(v.Names[0].Name, "Err") {
				inHeader("hl", v.Names[0].Name[len("Err"):], ",")
			}
			return !isFunc
		})
	}
}

func TestAWaitEndsWithItsTimeOrWithClose(t *testing.T) {
	call, err := phone.Join("127.0.0.1:1", localtest.ForeignToken(t), fmt.Sprintf(`{"Outbox": %q}`, t.TempDir()), phone.NewNetworks())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := call.Read(0); phone.CodeOf(err) != phone.CodeTimeout {
		t.Errorf("a Read with no wait gave %v", err)
	}
	time.AfterFunc(10*time.Millisecond, call.Close)
	for err == nil {
		_, err = call.NextEvent(-1)
	}
	if _, read := call.Read(-1); phone.CodeOf(err) != phone.CodeEnded || phone.CodeOf(read) != phone.CodeEnded {
		t.Errorf("after Close, the waits gave %v and %v", err, read)
	}
}

// Halfway through, the C program takes away the network that the call is on, and supplies another.
func TestACProgramCallsAKotlinOne(t *testing.T) {
	need.Time(t)
	need.That(t, runtime.GOOS == "linux", "Linux")
	for _, program := range []string{"gcc", "javac", "kotlinc"} {
		need.Program(t, program)
	}
	dir := t.TempDir()
	if out, err := exec.Command("testdata/build.sh", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	cluster := localtest.Start(t, "a", "b")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var running sync.WaitGroup
	run := func(party string, wanted []string, program ...string) {
		cmd := exec.CommandContext(ctx, program[0], append(program[1:], cluster.URL(), cluster.Token("c1", party), fmt.Sprintf(`{"Outbox": %q}`, t.TempDir()))...)
		cmd.Dir = dir
		running.Go(func() {
			out, err := cmd.CombinedOutput()
			var report harborline.Report
			if found := regexp.MustCompile(`(?m)^report: (.*)`).FindSubmatch(out); found != nil {
				json.Unmarshal(found[1], &report)
			}
			unsettled := len(report.Ledgers) != 6 || slices.ContainsFunc(report.Ledgers, func(l harborline.Ledger) bool { return !l.Confirmed || l.Played < 120 })
			if err != nil || unsettled || slices.ContainsFunc(wanted, func(s string) bool { return !strings.Contains(string(out), s) }) {
				t.Errorf("%s ended with %v. Want six confirmed ledgers and %q in:\n%s", party, err, wanted, out)
				cancel()
			}
		})
	}
	run("tech", []string{`"Party":"clinic"`, `"Party":"tech","Track":"","Stay":0,"Frame":9`, `"Network":"wifi"`, `"Network":"cell"`, "sockets on 2 networks", "file: a scan, signed", `"Type":"Reported"`}, filepath.Join(dir, "tech"))
	run("clinic", []string{`"Type":"StateChange"`, `"Frame":7,"Lines":[[[0,1]]]`, `"Screen":true,"Reachable":true,"Tracks":[{"Name":"exam","Content":"motion"}]`, `"Acked":true`}, "java", "-Djava.library.path=.", "-cp", "classes:clinic.jar", "ClinicKt")
	running.Wait()
}
