package routes

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAStartEmptiesOnlyThisNetworksForwarder(t *testing.T) {
	if !isolate(t) {
		return
	}
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // or under nohup they would ignore it
	path := filepath.Join(t.TempDir(), "dnsmasq")
	testkit.Check(t, os.Symlink(testkit.Must(exec.LookPath("sleep")), path))
	ours, guests := &exec.Cmd{Path: path, Args: []string{"sleep", "300"}}, &exec.Cmd{Path: path, Args: []string{"sleep", "300"}}
	testkit.Check(t, ours.Start())
	testkit.Check(t, attach(t, "box", 1).Do(guests.Start))
	testkit.Eventually(t, "it has its name", func() bool { return setting(fmt.Sprint("/proc/", ours.Process.Pid, "/comm")) == "dnsmasq" })
	capture(t)
	for forwarder, want := range map[*exec.Cmd]syscall.Signal{ours: syscall.SIGHUP, guests: syscall.SIGTERM} {
		testkit.Check(t, forwarder.Process.Signal(syscall.SIGTERM))
		if err := forwarder.Wait(); forwarder.ProcessState.Sys().(syscall.WaitStatus).Signal() != want {
			t.Errorf("it ended with %v, want %v", err, want)
		}
	}
}
