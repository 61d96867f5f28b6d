package main

import (
	"os"
	"os/signal"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestAHangupEndsTheDrainForAMove(t *testing.T) {
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, syscall.SIGHUP) // so that the tests outlive it, and nohup does not hide it
	defer signal.Stop(caught)
	d := newBusyDesk(t, "")
	ended := d.beginMove()
	if testkit.Check(t, syscall.Kill(os.Getpid(), syscall.SIGHUP)); testkit.Receive(t, ended) == nil {
		t.Error("it reports success")
	}
	d.wantE2("2", fleet.Active)
}
