package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

const tracedCommand = "LARCHWAY_TEST_KILLED_COMMAND"

// isTraced reports whether this is the process that traced has started, in which it runs the command.
func isTraced(t *testing.T) bool {
	if line := os.Getenv(tracedCommand); line != "" {
		runtime.LockOSThread() // strace counts each thread's calls apart
		testkit.Check(t, (&desk{T: t, ctx: t.Context()}).execute(line, io.Discard, io.Discard))
		return true
	}
	testkit.Long(t)
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil {
		t.Skipf("needs strace: %v", err)
	}
	return false
}

// killedAt runs a command in another process, and reports whether that made the nth of some system calls, which kills it.
func killedAt(t *testing.T, line, calls string, nth int) bool {
	return traced(t, line, "-o", os.DevNull, "-e", fmt.Sprintf("inject=%s:signal=KILL:when=%d", calls, nth))
}

func traced(t *testing.T, line string, options ...string) (killed bool) {
	first := exec.Command("strace", append(options, "-f", testkit.Must(os.Executable()), "-test.run=^"+t.Name()+"$")...)
	first.Env = append(os.Environ(), tracedCommand+"="+line)
	out, err := first.CombinedOutput()
	if err != nil && first.ProcessState.Exited() {
		t.Fatalf("%s: %v\n%s", line, err, out)
	}
	return err != nil
}

func TestACommandThatIsKilledAtAnyWriteCanBeRepeated(t *testing.T) {
	if isTraced(t) {
		return
	}
	d := newDesk(t)
	d.run("node add --role exit --name e1 --addr 192.0.2.1:7000 --offline")
	for _, c := range []struct{ line, refusal, check, want string }{
		{"node add --role relay --name r1 --addr 192.0.2.2:443", "already a node", "node list", "192.0.2.2:443"},
		{"node set --name r1 --addr 192.0.2.3:443", "", "node list", "192.0.2.3:443"},
		{"user add --name ada", "already an account", "user list", "\nada\t"},
		{"user set --name ada --quota 5GB", "", "user list", "\t5000\n"},
		{"user revoke --name ada", "", "user list", "revoked"},
		{"fleet deny --add example.com", "", "fleet deny --offline", "example.com"},
		{"node drain --name e1", "", "node list", "draining"},
		{"node retire --name r1", "", "node list", "retired"},
	} {
		restore, line := d.backup(), c.line+" --offline"
		for _, calls := range []string{"pwrite64", "fsync", "/^rename"} {
			for nth, killed := 1, true; killed; nth++ {
				restore()
				testkit.Check(t, os.RemoveAll("r1.toml"))
				killed = killedAt(t, line, calls, nth)
				when := fmt.Sprintf("%s, after a kill at call %d of %s", line, nth, calls)
				if _, err := d.try(line); err != nil && (c.refusal == "" || !strings.Contains(err.Error(), c.refusal)) {
					t.Errorf("%s: %v", when, err)
				}
				equal(t, when, strings.Count(d.run(c.check), c.want), 1)
			}
		}
	}
}

// The first run may have been killed after it removed SQLite's journal, which commits, and before it synced the folder.
func TestARepeatThatFindsItsWorkDoneSyncsTheFolder(t *testing.T) {
	if isTraced(t) {
		return
	}
	d := newDeskWithItsExitDown(t)
	const line = "user revoke --name ada --offline"
	d.run(line)
	traced(t, line, "-o", "syncs", "-y", "-e", "trace=fsync")
	d.contains("the repeat's syncs", string(testkit.Must(os.ReadFile("syncs"))), "/net>")
}

func TestAnExtensionThatIsKilledInItsLastInstantCanBeRepeated(t *testing.T) {
	if isTraced(t) {
		return
	}
	d := newDeskWithItsExitDown(t)
	const line = "user set --name ada --extend 30d --key payment --offline"
	if !killedAt(t, line, "exit_group", 1) {
		t.Fatal("the command was not killed")
	}
	if d.run(line); !strings.Contains(d.run("user list"), "2090-01-31") {
		t.Error("it was extended twice")
	}
}

func TestAnExtensionWithAKeyThatIsKilledAtAnySyncCountsOnce(t *testing.T) {
	if isTraced(t) {
		return
	}
	d := newDeskWithItsExitDown(t)
	const line = "user set --name ada --extend 30d --key payment --offline"
	restore := d.backup()
	for nth, killed := 1, true; killed; nth++ {
		restore()
		killed = killedAt(t, line, "fsync", nth)
		d.run(line)
		d.contains(fmt.Sprint("after a kill at sync ", nth), d.run("user list"), "2090-01-31")
	}
}
