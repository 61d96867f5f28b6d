package tcpsock

import (
	"context"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// ranUnderGVisor runs a test in a sandbox, and reports true. There it reports false, and the test goes on.
func ranUnderGVisor(t *testing.T) bool {
	const inside = "LARCHWAY_TEST_GVISOR"
	if os.Getenv(inside) != "" {
		return false
	}
	testkit.Long(t)
	dir := testkit.Must(os.MkdirTemp("/tmp", "gvisor")) // the sandbox has a /dev/shm of its own
	defer os.RemoveAll(dir)
	program := dir + "/test"
	testkit.Check(t, exec.Command("cp", os.Args[0], program).Run())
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

func TestAnExchangeEndsCleanlyUnderGVisor(t *testing.T) {
	if ranUnderGVisor(t) {
		return
	}
	c, peer := pair(t)
	testkit.Must(c.Write([]byte("request")))
	testkit.Check(t, c.CloseWrite())
	testkit.Must(io.ReadAll(peer))
	testkit.Check(t, peer.CloseWrite())
	if _, err := io.ReadAll(c); err != nil {
		t.Fatal("a clean end was read as", err)
	}
	testkit.Check(t, c.WaitDelivered(t.Context()))
}
