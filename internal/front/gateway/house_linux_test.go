package gateway

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

// machine is the test's own namespace.
var machine *netns.Namespace

// ranIsolated runs a test in a process with an empty network, and reports true. There it reports false, and the test goes on.
func ranIsolated(t *testing.T) bool {
	const variable = "LARCHWAY_TEST_PARENT_NETNS"
	own, err := os.Readlink("/proc/self/ns/net")
	if _, noIP := exec.LookPath("ip"); err != nil || noIP != nil {
		t.Skip("needs root and ip")
	}
	if parent := os.Getenv(variable); parent != "" && parent != own {
		testkit.Check(t, machine.IP("link set lo up"))
		testkit.Check(t, machine.Sysctl("net/ipv6/conf/default/accept_dad=0"))
		return false
	}
	t.Parallel()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
	child.Env = append(os.Environ(), variable+"="+own)
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if out, err := child.CombinedOutput(); child.Process == nil {
		t.Skip("cannot make a network namespace:", err)
	} else if err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
	return true
}

// above returns a router that is the default gateway of another host. Their link has the
// subnets NET.0/24 and 2001:db8:N::/64, in which the router is 1 and the other host 2.
func above(t *testing.T, host *netns.Namespace, net string, n int) *netns.Namespace {
	router := testkit.Must(netns.New())
	t.Cleanup(func() { netns.Close(router) })
	testkit.Check(t, router.Sysctl("net/ipv4/ip_forward=1", "net/ipv6/conf/all/forwarding=1", "net/ipv6/conf/default/accept_dad=0"))
	const end = "link set lo up\nlink set %[1]s up\naddr add %[2]s.%[4]d/24 dev %[1]s\naddr add 2001:db8:%[3]d::%[4]d/64 dev %[1]s\n"
	testkit.Check(t, host.IP("link add name wan type veth peer name lan netns %s\n%s", router.Path(), fmt.Sprintf(end, "wan", net, n, 2)))
	testkit.Check(t, router.IP("%sroute add 192.168.0.0/16 via %s.2\nroute add 2001:db8::/47 via 2001:db8:%d::2", fmt.Sprintf(end, "lan", net, n, 1), net, n))
	testkit.Check(t, host.IP("route add default via %s.1\nroute add default via 2001:db8:%d::1", net, n))
	return router
}
