package statefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestSaveAndLoad(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "state.json")
	var got []int
	if err := Load(path, 1, &got); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("missing file: %v", err)
	}
	testkit.Check(t, Save(path, 1, []int{1}))
	testkit.Check(t, Save(path, 1, []int{2, 3}))
	if testkit.Check(t, Load(path, 1, &got)); !slices.Equal(got, []int{2, 3}) {
		t.Errorf("loaded %v", got)
	}
	if err := Load(path, 2, &got); !errors.Is(err, ErrVersion) {
		t.Errorf("other version: %v", err)
	}
	if info, _ := os.Stat(path); runtime.GOOS != "windows" && info.Mode().Perm() != 0o600 {
		t.Errorf("mode %v", info.Mode())
	}
	if entries, _ := os.ReadDir(filepath.Dir(path)); len(entries) != 1 {
		t.Errorf("temporary files were left: %v", entries)
	}
	for _, junk := range []string{"", "{", "{}", `{"version":1}`, `{"version":1,"data":"text"}`} {
		testkit.Check(t, os.WriteFile(path, []byte(junk), 0o600))
		if err := Load(path, 1, &got); !errors.Is(err, ErrDamaged) {
			t.Errorf("%q: %v", junk, err)
		}
	}
}

func TestCreateNeverReplaces(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	testkit.Check(t, Create(path, []byte("first")))
	if err := Create(path, []byte("second")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second Create: %v", err)
	}
	if data, _ := os.ReadFile(path); string(data) != "first" {
		t.Errorf("the file holds %q", data)
	}
	if err := Write(filepath.Dir(path), nil); err == nil {
		t.Error("wrote over a folder")
	}
}

func readAll(l Log) (entries []string, err error) {
	err = l.Read(func(entry []byte) error {
		entries = append(entries, string(entry))
		return nil
	})
	return entries, err
}

// A power cut can leave any prefix of an append.
func TestLogSurvivesATornAppend(t *testing.T) {
	l := Log{filepath.Join(t.TempDir(), "log"), 1}
	testkit.Check(t, l.Append([]byte("one"), nil))
	before, _ := os.ReadFile(l.Path)
	testkit.Check(t, l.Append([]byte(strings.Repeat("long", 2000))))
	whole, _ := os.ReadFile(l.Path)
	for _, cut := range []int{len(before), len(before) + 1, len(before) + 9, len(before) + 4096, len(whole) - 2} {
		testkit.Check(t, os.WriteFile(l.Path, whole[:cut], 0o600))
		if got, err := readAll(l); err != nil || !slices.Equal(got, []string{"one", ""}) {
			t.Fatalf("cut at %d: read %q, %v", cut, got, err)
		}
		testkit.Check(t, l.Append([]byte("two")))
		if got, err := readAll(l); err != nil || !slices.Equal(got, []string{"one", "", "two"}) {
			t.Fatalf("cut at %d, then appended: read %q, %v", cut, got, err)
		}
	}
}

func TestAWholeLastLineNeedsNoNewline(t *testing.T) {
	l := Log{filepath.Join(t.TempDir(), "log"), 1}
	testkit.Check(t, l.Append([]byte("one")))
	testkit.Check(t, os.Truncate(l.Path, testkit.Must(os.Stat(l.Path)).Size()-1))
	if got, err := readAll(l); err != nil || !slices.Equal(got, []string{"one"}) {
		t.Fatalf("read %q, %v", got, err)
	}
	testkit.Check(t, l.Append([]byte("two")))
	if got, err := readAll(l); err != nil || !slices.Equal(got, []string{"one", "two"}) {
		t.Fatalf("after an append: read %q, %v", got, err)
	}
}

func TestFilesThatWindowsHasRewrittenAreRead(t *testing.T) {
	l := Log{filepath.Join(t.TempDir(), "log"), 1}
	testkit.Check(t, l.Append([]byte("one")))
	testkit.Check(t, Write(l.Path, []byte(strings.ReplaceAll(string(testkit.Must(os.ReadFile(l.Path))), "\n", "\r\n"))))
	testkit.Check(t, l.Append([]byte("two\r")))
	if got, err := readAll(l); err != nil || !slices.Equal(got, []string{"one", "two\r"}) {
		t.Errorf("a log with CRLF gives %q, %v", got, err)
	}
	const text = `{"version":1,"data":7}`
	for _, marked := range []string{"\ufeff" + text, "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00"} {
		testkit.Check(t, Write(l.Path, []byte(marked)))
		if n := 0; Load(l.Path, 1, &n) != nil || n != 7 {
			t.Errorf("%q is not read", marked)
		}
	}
}

func TestLogNamesTheDamagedLine(t *testing.T) {
	l := Log{filepath.Join(t.TempDir(), "log"), 1}
	testkit.Check(t, l.Replace([]byte("one"), []byte("two"), []byte("three")))
	if err := l.Append([]byte("a\nb")); err == nil {
		t.Error("took an entry of two lines")
	}
	if _, err := readAll(Log{l.Path, 2}); !errors.Is(err, ErrVersion) {
		t.Errorf("other version: %v", err)
	}
	data, _ := os.ReadFile(l.Path)
	testkit.Check(t, os.WriteFile(l.Path, []byte(strings.Replace(string(data), "two", "twa", 1)), 0o600))
	got, err := readAll(l)
	if !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "log:3") || len(got) != 1 {
		t.Errorf("read %q, %v", got, err)
	}
}

func FuzzLogRead(f *testing.F) {
	f.Add([]byte("larchway log 1\n7a6c86f1 one\n\n00000000 \ntorn"))
	l := Log{filepath.Join(f.TempDir(), "log"), 1}
	f.Fuzz(func(t *testing.T, data []byte) {
		testkit.Check(t, os.WriteFile(l.Path, data, 0o600))
		if _, err := readAll(l); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrVersion) {
			t.Fatal(err)
		}
	})
}

func TestOverwriteReusesTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a", "b", "count")
	if err := errors.Join(Save(path, 1, "a long value"), Overwrite(path, 1, "short")); err != nil {
		t.Fatal(err)
	}
	var got string
	if err := Load(path, 1, &got); got != "short" {
		t.Errorf("got %q, %v", got, err)
	}
}
