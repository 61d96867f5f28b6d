package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
)

func TestLookUpAsksTheExitAndLeavesNoStream(t *testing.T) {
	c := start(t, client.Config{OnEvent: func(e report.Event) {
		if e.Name == report.StreamReset {
			t.Errorf("a look-up ended in %+v", e)
		}
	}})
	if addrs, err := c.LookUp(t.Context(), "localhost"); fmt.Sprint(addrs) != "[127.0.0.1]" || err != nil {
		t.Errorf("localhost is at %v, %v", addrs, err)
	}
	_, err := c.LookUp(t.Context(), `no\name.test`) // which the exit denies without asking anybody
	if failure, ok := errors.AsType[*net.DNSError](err); !ok || !failure.IsNotFound {
		t.Errorf("a name that does not exist gave %v", err)
	}
	testkit.Eventually(t, "the streams' end", func() bool { return c.Status().Streams == 0 })
	if _, err := c.DialContext(t.Context(), "tcp", "localhost:0"); err == nil {
		t.Error("a program could take a look-up's answer for a server's")
	}
}

func TestALookUpThatIsGivenUpIsNoProgramsReset(t *testing.T) {
	events := newResets()
	withNetwork(t.TempDir(), func(invite string, stop exits) {
		for _, exit := range stop {
			exit()
		}
		c := testkit.Must(client.New(client.Config{Invite: invite, StateDir: t.TempDir(), OnEvent: events.add}))
		defer c.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		failed := make(chan error)
		go func() { _, err := c.LookUp(ctx, "localhost"); failed <- err }()
		testkit.Eventually(t, "its stream", func() bool { return c.OpenStreams() == 1 })
		if cancel(); !errors.Is(testkit.Receive(t, failed), context.Canceled) {
			t.Error("it did not end with its context")
		}
	})
	events.expectNone(t)
}
