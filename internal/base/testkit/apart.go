package testkit

import (
	"os"
	"os/exec"
	"testing"
)

// RanApart runs a top-level test in a process of its own, and reports true. In
// that process it reports false, and the test goes on.
func RanApart(t testing.TB) bool {
	const variable = "LARCHWAY_TEST_APART"
	if os.Getenv(variable) == t.Name() {
		return false
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), variable+"="+t.Name())
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
	return true
}
