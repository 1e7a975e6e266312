package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"
)

// longConditions is how many conditions of four or more terms each folder has, outside its tests. The numbers may only fall.
var longConditions = map[string]int{".": 213, "internal/endpoint": 108}

// termsOf counts what && and || join, through parentheses and negations.
func termsOf(e ast.Expr) int {
	switch e := e.(type) {
	case *ast.ParenExpr:
		return termsOf(e.X)
	case *ast.UnaryExpr:
		return termsOf(e.X)
	case *ast.BinaryExpr:
		if e.Op == token.LAND || e.Op == token.LOR {
			return termsOf(e.X) + termsOf(e.Y)
		}
	}
	return 1
}

func TestLongConditionsDoNotMultiply(t *testing.T) {
	found, files := map[string]int{}, token.NewFileSet()
	err := fs.WalkDir(os.DirFS(".."), ".", func(file string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Name() == "node_modules" || file == "out") {
			return fs.SkipDir
		}
		if err != nil || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") {
			return err
		}
		parsed, err := parser.ParseFile(files, "../"+file, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		ast.Inspect(parsed, func(n ast.Node) bool {
			e, ok := n.(ast.Expr)
			if !ok || termsOf(e) < 4 {
				return true
			}
			if found["."]++; under(path.Dir(file), "internal/endpoint") {
				found["internal/endpoint"]++
			}
			return false
		})
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for dir, most := range longConditions {
		if n := found[dir]; n > most {
			t.Errorf("%s has %d conditions of four or more terms, and may have %d: name a part of the new one, or split it", dir, n, most)
		} else if n < most {
			t.Errorf("%s has only %d conditions of four or more terms: lower its number in longConditions", dir, n)
		}
	}
}
