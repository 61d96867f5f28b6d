package internal

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// A list names, in the last column of its tables, the tests that are expected to fail.
type list struct {
	file string
	// mark is what such a test calls. Every test that does must be in the list.
	mark string
	// excuses are what an ordinary test calls if only one of its checks may fail.
	excuses []string
}

var lists = []list{
	{"docs/known-issues.md", "KnownIssue", []string{"KnownFailure", "Excuses", "WithoutExcusedStalls"}},
	{"journal/limits-and-their-tests.md", "KnownLimit", nil},
}

func TestEveryExpectedFailureIsListed(t *testing.T) {
	for _, l := range lists {
		listed := l.tests(t)
		for _, pkg := range testPackages() {
			for name := range pkg {
				if strings.HasPrefix(name, "Test") && pkg.reaches(name, l.mark) && !slices.Contains(listed, name) {
					t.Errorf("%s calls %s, but has no row in %s", name, l.mark, l.file)
				}
			}
		}
	}
}

func TestEveryListedTestIsExpectedToFail(t *testing.T) {
	for _, l := range lists {
		marks := append([]string{l.mark}, l.excuses...)
		for _, name := range l.tests(t) {
			if !slices.ContainsFunc(testPackages(), func(pkg callGraph) bool { return pkg.reaches(name, marks...) }) {
				t.Errorf("%s has a row for %s, but no test of that name calls %s", l.file, name, l.mark)
			}
		}
	}
}

var (
	lastCell = regexp.MustCompile(`(?m)^\|.* \| ([^|]+) \|$`)
	testName = regexp.MustCompile("`(Test\\w+)`")
)

// tests returns the names in the list. A row that has none must begin its cell with "None", and go on to say why.
func (l list) tests(t *testing.T) (names []string) {
	t.Helper()
	text := testkit.Must(os.ReadFile(path.Join("..", l.file)))
	for _, row := range lastCell.FindAllStringSubmatch(string(text), -1) {
		cell := row[1]
		if cell == "Test" || strings.HasPrefix(cell, "None") && cell != "None" {
			continue
		}
		found := testName.FindAllStringSubmatch(cell, -1)
		if found == nil {
			t.Errorf("a row of %s names no test, and does not say why: %s", l.file, row[0])
		}
		for _, name := range found {
			names = append(names, name[1])
		}
	}
	return names
}

// A callGraph has the names that each function of one folder's tests mentions. It goes by
// names alone, so that it covers the files of every system and needs no compiler.
type callGraph map[string][]string

// reaches reports whether a function mentions one of the targets, itself or through others.
func (g callGraph) reaches(from string, targets ...string) bool {
	seen := map[string]bool{}
	var visit func(string) bool
	visit = func(name string) bool {
		if seen[name] {
			return false
		}
		seen[name] = true
		return slices.Contains(targets, name) || slices.ContainsFunc(g[name], visit)
	}
	return visit(from)
}

func (g callGraph) add(file *ast.File) {
	for _, decl := range file.Decls {
		function, ok := decl.(*ast.FuncDecl)
		if !ok {
			continue
		}
		for node := range ast.Preorder(function) {
			if id, ok := node.(*ast.Ident); ok {
				g[function.Name.Name] = append(g[function.Name.Name], id.Name)
			}
		}
	}
}

// testPackages has a graph for each folder, except that of testkit, whose tests try the marks themselves.
var testPackages = sync.OnceValue(func() (graphs []callGraph) {
	byFolder := map[string]callGraph{}
	add := func(name string, _ fs.DirEntry, err error) error {
		folder := path.Dir(name)
		if err != nil || !strings.HasSuffix(name, "_test.go") || folder == "internal/base/testkit" {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join("..", name), nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		if byFolder[folder] == nil {
			byFolder[folder] = callGraph{}
			graphs = append(graphs, byFolder[folder])
		}
		byFolder[folder].add(file)
		return nil
	}
	for _, top := range []string{"client", "cmd", "internal"} {
		if err := fs.WalkDir(os.DirFS(".."), top, add); err != nil {
			panic(err)
		}
	}
	return graphs
})
