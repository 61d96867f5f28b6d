package testkit

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestAKnownIssueIsRunAndReported(t *testing.T) {
	report := filepath.Join(t.TempDir(), "report")
	t.Setenv("LARCHWAY_KNOWN_ISSUES", report)
	t.Setenv("LARCHWAY_SLOW", "1")
	t.Run("open", func(t *testing.T) {
		KnownIssue(t, `it shows`, "a bug")
		Remark(t, "a trace\n        of two lines")
		KnownFailure(t, "a rare bug", "this time")
		t.Fatal("it shows\nand it shows again")
	})
	t.Run("gone", func(t *testing.T) { KnownIssue(t, `it shows`, "another") })
	if os.Getenv(apartVariable) != "" {
		return
	}
	want := t.Name() + "/open fails, as expected: a bug\n" + t.Name() + "/gone PASSED, so its bug is fixed or did not show: another\n"
	if got := string(Must(os.ReadFile(report))); got != want {
		t.Errorf("the report is %q, want %q", got, want)
	}
}

func TestAKnownIssueExcusesNoOtherFailure(t *testing.T) {
	const variable = "LARCHWAY_TEST_FAILURE"
	failures := map[string]func(){
		"another message": func() { t.Error("a wrong byte") },
		"one more":        func() { t.Error("it shows"); t.Error("a wrong byte") },
		"one more line":   func() { t.Error("it shows\na wrong byte") },
		"in a subtest":    func() { t.Error("it shows"); t.Run("sub", func(t *testing.T) { t.Error("a wrong byte") }) },
		"a panic":         func() { t.Error("it shows"); panic("it shows") },
		"no message":      t.Fail,
	}
	if name := os.Getenv(variable); name != "" {
		KnownIssue(t, `it shows`, "a bug")
		failures[name]()
		return
	}
	Slow(t)
	for name := range failures {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), variable+"="+name, "LARCHWAY_KNOWN_ISSUES=")
		if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "expected to fail only") {
			t.Errorf("%s is excused: %v\n%s", name, err, out)
		}
	}
}
