package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A reader takes the header of an if for a question, and misses what it does.
func TestNoIfChangesAFieldInItsHeader(t *testing.T) {
	files := token.NewFileSet()
	check := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		afterElse := map[ast.Stmt]bool{} // which leaves no line for it
		for node := range ast.Preorder(file) {
			statement, ok := node.(*ast.IfStmt)
			if !ok {
				continue
			}
			afterElse[statement.Else] = true
			if acts(statement.Init) && !afterElse[statement] {
				t.Errorf("%v: put this statement on a line of its own", files.Position(statement.Init.Pos()))
			}
		}
		return nil
	}
	for _, top := range []string{"../client", "../cmd", "../internal"} {
		if err := filepath.WalkDir(top, check); err != nil {
			t.Fatal(err)
		}
	}
}

// acts reports whether a statement does more than set variables.
func acts(statement ast.Stmt) bool {
	assignment, ok := statement.(*ast.AssignStmt)
	if !ok {
		return statement != nil
	}
	return slices.ContainsFunc(assignment.Lhs, func(target ast.Expr) bool {
		_, variable := target.(*ast.Ident)
		return !variable
	})
}
