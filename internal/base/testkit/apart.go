package testkit

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// apartVariable names the test that a process was started for.
const apartVariable = "LARCHWAY_TEST_APART"

func isApart(t testing.TB) bool { return os.Getenv(apartVariable) == t.Name() }

// runApart runs the test in a process of its own.
func runApart(t testing.TB) (output []byte, err error) {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+pattern)
	cmd.Env = append(os.Environ(), apartVariable+"="+t.Name())
	return cmd.CombinedOutput()
}

// RanApart runs a test in a process of its own, and reports true. In that process
// it reports false, and the test goes on.
func RanApart(t testing.TB) bool {
	if isApart(t) {
		return false
	}
	if out, err := runApart(t); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
	return true
}
