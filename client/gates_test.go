package client_test

import (
	"net/netip"
	"os"
	"sync/atomic"
	"testing"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestTheCountOfDialsPassesToAnInviteThatWasSet(t *testing.T) {
	t.Parallel()
	invite := testkit.Must(fleet.ParseInvite(os.Getenv("LARCHWAY_INVITE")))
	invite.Relays = invite.Relays[1:]
	config := client.Config{LocalAddr: netip.IPv4Unspecified(), Control: blocked(new(atomic.Int32))}
	c := start(t, config)
	testkit.Eventually(t, "it dials", func() bool { return len(c.Status().Gate.Recent) > 0 })
	testkit.Check(t, c.SetInvite(invite.String()))
	testkit.Check(t, c.Close())

	config.Invite = "  " + invite.String() + "\n"
	next := testkit.Must(client.New(config))
	defer next.Close()
	if s := next.Status(); len(s.Carriers) > 0 || len(s.Gate.Recent) == 0 {
		t.Errorf("the next Client dialled at once, or knows of no dial: %+v", s.Gate)
	}
}
