package testkit

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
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

// RanUnderGVisor runs a test in a sandbox, and reports true. There it reports false, and the test goes on.
func RanUnderGVisor(t testing.TB) bool {
	const inside = "LARCHWAY_TEST_GVISOR"
	if os.Getenv(inside) != "" {
		return false
	}
	Long(t)
	dir := Must(os.MkdirTemp("/tmp", "gvisor")) // the sandbox has a /dev/shm of its own
	defer os.RemoveAll(dir)
	program := dir + "/test"
	Check(t, exec.Command("cp", os.Args[0], program).Run())
	run := func(pattern string) ([]byte, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		cmd := exec.CommandContext(ctx, "runsc", "--network=none", "--ignore-cgroups", "--root", dir, "do", program, "-test.timeout=2m", "-test.run="+pattern)
		cmd.Env, cmd.WaitDelay = append(os.Environ(), inside+"=1"), time.Minute
		return cmd.CombinedOutput()
	}
	if out, err := run("^$"); err != nil {
		t.Skipf("gVisor does not run here: %v\n%s", err, out)
	}
	if out, err := run(t.Name()); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return true
}
