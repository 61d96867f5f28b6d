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

const module = "larchway.example/larchway/"

// layers lists folders from the lowest up, without "internal/". A package is in the layer
// of the nearest listed folder, and may import only from that layer and lower ones.
var layers = [][]string{
	{"base", "client/report", "client/system", "packaging"},
	{"sys"},
	{"session", "join", "upgrade"},
	{"standby", "metrics"},
	{"carrier", "cover"},
	{"fleet", "advice", "dial", "client/texts"},
	{"pilot", "trunk"},
	{"client", "exit", "relay"},
	{"front"},
	{"client/tun", "cli"},
	{"lab"},
	{"cmd"},
}

func TestNoImportPointsUpwards(t *testing.T) {
	for pkg, imports := range packages(t) {
		own := layerOf(t, pkg)
		for _, imported := range imports {
			if layerOf(t, imported) > own {
				t.Errorf("%s imports %s, which is in a higher layer", pkg, imported)
			}
		}
	}
}

func TestNoTwoPackagesShareAName(t *testing.T) {
	byName := map[string]string{}
	for pkg := range packages(t) {
		if other, taken := byName[path.Base(pkg)]; taken {
			t.Errorf("%s and %s have the same name", pkg, other)
		}
		byName[path.Base(pkg)] = pkg
	}
}

func layerOf(t *testing.T, pkg string) int {
	t.Helper()
	for dir := strings.TrimPrefix(pkg, "internal/"); dir != "."; dir = path.Dir(dir) {
		if i := slices.IndexFunc(layers, func(l []string) bool { return slices.Contains(l, dir) }); i >= 0 {
			return i
		}
	}
	t.Fatalf("%s is in no layer", pkg)
	return 0
}

// packages returns what each package imports from this module, on any system.
// It leaves out tests, and packages that hold nothing but tests.
func packages(t *testing.T) map[string][]string {
	t.Helper()
	found := map[string][]string{}
	add := func(name string, d fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.Name() == "testdata":
			return fs.SkipDir
		case path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join("..", name), nil, parser.ImportsOnly)
		if err != nil || d.Name() == "doc.go" && len(file.Imports) == 0 {
			return err
		}
		imports := found[path.Dir(name)]
		for _, spec := range file.Imports {
			if imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module); ours && !slices.Contains(imports, imported) {
				imports = append(imports, imported)
			}
		}
		found[path.Dir(name)] = imports
		return nil
	}
	for _, top := range []string{"client", "cmd", "internal"} {
		if err := fs.WalkDir(os.DirFS(".."), top, add); err != nil {
			t.Fatal(err)
		}
	}
	if len(found["cmd/larchway"]) == 0 {
		t.Fatalf("cmd/larchway imports nothing from %s", module)
	}
	return found
}
