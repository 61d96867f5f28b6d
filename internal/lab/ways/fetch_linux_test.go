package ways

import (
	"context"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/lab/testbed"
)

// startFetching starts a client with --tun whose short address has no server, and waits for its kill switch.
func startFetching(t *testing.T, bed *site, flags ...string) *testbed.Client {
	c := testkit.Must(bed.DefineClient(t.Context()))
	address := fleet.Address{Base: "https://" + net.JoinHostPort(bed.OriginHost.Addr.String(), "1") + "/"}
	args := append([]string{"client", address.String(), "--tun", "--state", c.StateDir}, flags...)
	c.Process = testkit.Must(c.Host.Spawn(c.Name, exec.Command(c.Binary, args...)))
	testkit.Eventually(t, "the device has the routes", func() bool {
		_, err := c.Host.Output(t.Context(), "sh", "-c", "ip route get 192.0.2.1 | grep -q larchway0")
		return err == nil
	})
	return c
}

func stopClient(t *testing.T, c *testbed.Client, signal os.Signal) (killSwitch string) {
	ctx, cancel := context.WithTimeout(t.Context(), testkit.Patience)
	defer cancel()
	testkit.Check(t, c.Process.Signal(signal))
	testkit.Check(t, c.AwaitEnd(ctx))
	return string(testkit.Must(c.Host.Output(t.Context(), c.Binary, "kill-switch")))
}

// A DNS forwarder on the machine sends the look-up of the address's own name there.
func TestTheDeviceAnswersLookUpsDuringAFetch(t *testing.T) {
	t.Parallel()
	standIn(t, startFetching(t, startSite(t)).Host, "site.example")
}

func TestAStopDuringAFetchKeepsAKillSwitchThatIsToBeKept(t *testing.T) {
	t.Parallel()
	if state := stopClient(t, startFetching(t, startSite(t), "--keep-kill-switch"), syscall.SIGTERM); state != "on\n" {
		t.Errorf("the kill switch is %s", state)
	}
}

func TestABadNameOfALANDoesNotLeaveTheKillSwitchOff(t *testing.T) {
	t.Parallel()
	c := testkit.Must(startSite(t).DefineClient(t.Context()))
	if _, err := c.Host.Output(t.Context(), c.Binary, "kill-switch", "on", "--lan=192.168.1.0/24"); err == nil {
		t.Error("the name was taken")
	}
	if state := testkit.Must(c.Host.Output(t.Context(), c.Binary, "kill-switch")); string(state) != "on\n" {
		t.Errorf("the kill switch is %s", state)
	}
}
