package e2e

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

const adviceZone = "t.larchway.example"

// strictUnbound mixes the case of names, asks for one label at a time, stops at a denial, and takes only 512 bytes.
const strictUnbound = `server:
	interface: %[1]s
	access-control: 0.0.0.0/0 allow
	directory: %[2]q
	chroot: ""
	username: ""
	pidfile: ""
	do-daemonize: no
	use-syslog: no
	log-queries: yes
	module-config: "iterator"
	use-caps-for-id: yes
	qname-minimisation-strict: yes
	edns-buffer-size: 512
	max-udp-size: 512
stub-zone:
	name: %[3]q
	stub-addr: %[4]s
`

func startUnbound(t *testing.T, bed *testbed.Bed, nameServer netip.Addr) netip.Addr {
	site, conf := must(bed.AddSite()), filepath.Join(bed.Dir, "unbound.conf")
	testkit.Check(t, os.WriteFile(conf, fmt.Appendf(nil, strictUnbound, site.Addr, bed.Dir, adviceZone, nameServer), 0o600))
	unbound := must(site.Spawn("unbound", exec.Command("unbound", "-c", conf)))
	testkit.Check(t, unbound.Await(t.Context(), func() error { return connects(t.Context(), site.Host, site.Addr) }))
	return site.Addr
}

func connects(ctx context.Context, from *testbed.Host, nameServer netip.Addr) error {
	conn, err := from.Dial(ctx, "tcp", netip.AddrPortFrom(nameServer, 53).String())
	if err == nil {
		conn.Close()
	}
	return err
}

// startBehind starts a client whose system has only that resolver.
func startBehind(ctx context.Context, t *testing.T, bed *testbed.Bed, resolver netip.Addr, flags ...string) *testbed.Client {
	c, conf := must(bed.DefineClient(ctx, flags...)), filepath.Join(t.TempDir(), "resolv.conf")
	testkit.Check(t, os.WriteFile(conf, fmt.Appendln(nil, "nameserver", resolver), 0o600))
	args := []string{"--mount", "sh", "-c", `mount --bind "$0" /etc/resolv.conf && exec "$@"`, conf, c.Binary, "client", "--state", c.StateDir}
	c.Process = must(c.Host.Spawn(c.Name, exec.Command("unshare", append(args, c.Args...)...)))
	must(c.AwaitEvent(ctx, report.SessionStarted, 1))
	return c
}

func asksByDNS(c *testbed.Client) bool {
	return slices.ContainsFunc(must(c.Events(report.Dial)), func(e report.Event) bool { return e.Kind == "advice" })
}

func TestAClientThatReachesNoRelayAsksThroughARealResolver(t *testing.T) {
	testkit.Long(t)
	bedtest.Need(t, "unbound", "unshare")
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	bed := bedtest.Fleet(t, "clean", testbed.Config{NetworkConfig: testbed.NetworkConfig{Relays: 3}})
	server := bed.Relays[2]
	must(bed.Operate(ctx, "node", "set", bed.Net, "--name", server.Name, "--out", server.File, "--pool", fleet.NameServerPool))
	resolver := startUnbound(t, bed, server.Addr.Addr())
	quiet := startBehind(ctx, t, bed, resolver, "--no-dns-advice")
	clients := []*testbed.Client{quiet, startBehind(ctx, t, bed, resolver), startBehind(ctx, t, bed, resolver, "--tun")}

	// The zone reaches clients that are running already.
	records := string(must(bed.Operate(ctx, "fleet", "dns-zone", bed.Net, "--name", adviceZone)))
	if !strings.Contains(records, " IN A "+server.Addr.Addr().String()) {
		t.Errorf("the records to add are:\n%s", records)
	}
	answers := func() bool { return connects(ctx, server.Host, server.Addr.Addr()) == nil }
	testkit.Eventually(t, "the name server opens its port", answers)
	testkit.Check(t, server.Upgrade(ctx, server.Binary))
	testkit.Eventually(t, "its next process does", answers)
	for _, c := range clients {
		for len(must(c.Events(report.CarrierProven))) < 2 {
			testkit.Check(t, c.User().Echo(ctx, 50_000)) // an idle client may leave its second carrier unproven
		}
		testkit.Check(t, c.User().Fetch(ctx))
		if asksByDNS(c) {
			t.Errorf("%s has asked with no outage", c.Name)
		}
	}

	// No dial can get through before the query, whatever its kind.
	for _, relay := range bed.Relays[:2] {
		must(bed.Box.Fault("burn relay=" + relay.Addr.String()))
	}
	for _, c := range clients[1:] {
		must(c.AwaitEvent(ctx, report.AdviceReceived, 1))
	}
	must(quiet.AwaitEvent(ctx, report.DialFailed, 2))
	must(bed.Box.Fault("clear"))
	for _, c := range clients {
		must(c.AwaitEvent(ctx, report.SessionResumed, 1))
		testkit.Check(t, c.User().Fetch(ctx))
	}
	if asksByDNS(quiet) {
		t.Errorf("a client that must not ask has these events:\n%s", must(quiet.EventLines()))
	}
	if flows := bed.Box.Stats().MostDials; flows > 6 {
		t.Errorf("%d flows in a minute", flows)
	}
	log := must(os.ReadFile(filepath.Join(bed.Dir, "unbound.log")))
	if !regexp.MustCompile(`\.` + adviceZone + `\. TXT IN`).Match(log) {
		t.Errorf("the resolver has seen no query:\n%s", log)
	}

	must(bed.Operate(ctx, "fleet", "dns-zone", bed.Net, "--withdraw"))
	testkit.Eventually(t, "the name server closes its port", func() bool { return !answers() })
}
