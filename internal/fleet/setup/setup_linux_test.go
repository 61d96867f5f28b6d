package setup_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/setup"
	"larchway.example/larchway/internal/lab/netns"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestMain(m *testing.M) { bedtest.Main(m) }

// These addresses count as public, and exist only in the test's namespaces.
const site, first, second = "11.22.0.1", "11.22.1.2", "11.22.2.2"

// A world is an operator's computer, which also routes between the servers and has a web site.
type world struct {
	*testing.T
	desk   *netns.Namespace
	folder string
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	bedtest.NeedNamespaces(t)
	bedtest.Need(t, "ssh", "sshd", "ssh-keygen", "sudo", "unshare", "nft", "curl")
	w := &world{t, namespace(t), t.TempDir()}
	key := filepath.Join(w.folder, "key")
	testkit.Check(t, exec.Command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key).Run())
	testkit.Check(t, os.WriteFile(filepath.Join(w.folder, "ssh"), fmt.Appendf(nil,
		"#!/bin/sh\nexec %s -F /dev/null -i %s -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o LogLevel=error -o BatchMode=yes \"$@\"\n",
		testkit.Must(exec.LookPath("ssh")), key), 0o700))
	testkit.Check(t, w.desk.IP("link set lo up\naddr add %s dev lo\n", site))
	testkit.Check(t, w.desk.Sysctl("net/ipv4/ip_forward=1"))
	testkit.Check(t, w.desk.Do(func() error {
		pages := http.NewServeMux()
		pages.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.RemoteAddr) })
		pages.HandleFunc("/large", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 2e6)) })
		server := &http.Server{Handler: pages}
		ln := testkit.Must(net.Listen("tcp", site+":80"))
		go func() { _ = server.Serve(ln) }()
		t.Cleanup(func() { server.Close() })
		return nil
	}))
	return w
}

func namespace(t *testing.T) *netns.Namespace {
	ns := testkit.Must(netns.New())
	t.Cleanup(func() { netns.Close(ns) })
	return ns
}

// addServer makes the one at 11.22.n.2. Its NAT, if any, sends nothing back to it.
func (w *world) addServer(n int, nat bool, sshdOptions ...string) *netns.Namespace {
	ns, subnet := namespace(w.T), fmt.Sprint("11.22.", n)
	if nat {
		subnet = fmt.Sprint("10.0.", n)
		w.must("nft", fmt.Sprintf(`table ip nat%[1]d { chain in { type nat hook output priority -100; ip daddr 11.22.%[1]d.2 dnat to %[2]s.2; }
			chain through { type nat hook prerouting priority -100; iifname != "to%[1]d" ip daddr 11.22.%[1]d.2 dnat to %[2]s.2; }
			chain out { type nat hook postrouting priority 100; ip saddr %[2]s.2 snat to 11.22.%[1]d.2; }; }`, n, subnet))
	}
	testkit.Check(w, w.desk.IP("link add to%[1]d type veth peer name eth0 netns %[2]s\naddr add %[3]s.1/24 dev to%[1]d\nlink set to%[1]d up\n"+
		"route add 11.22.%[1]d.2 dev to%[1]d src %[4]s\n", n, ns.Path(), subnet, site))
	testkit.Check(w, ns.IP("link set lo up\naddr add %[1]s.2/24 dev eth0\nlink set eth0 up\nroute add default via %[1]s.1\n", subnet))
	w.spawn(ns, exec.Command("unshare", append([]string{"--mount-proc", "--pid", "--kill-child", "testdata/server.sh", w.folder}, sshdOptions...)...))
	testkit.Eventually(w, "sshd", func() bool { return w.reaches(site, fmt.Sprintf("11.22.%d.2:22", n)) })
	return ns
}

func (w *world) spawn(ns *netns.Namespace, cmd *exec.Cmd) {
	cmd.Stderr, cmd.WaitDelay = w.Output(), time.Second
	testkit.Check(w, ns.Start(cmd))
	w.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
}

func (w *world) reaches(from, to string) bool {
	return nil == w.desk.Do(func() error {
		conn, err := (&net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", to)
		if err == nil {
			conn.Close()
		}
		return err
	})
}

func (w *world) run(program string, args ...string) (out, said string, err error) {
	var stdout, stderr strings.Builder
	cmd := exec.Command(program, args...)
	cmd.Env = append(os.Environ(), "HOME="+w.folder, "PATH="+w.folder+":"+os.Getenv("PATH"))
	cmd.Stdout, cmd.Stderr = &stdout, io.MultiWriter(&stderr, w.Output())
	testkit.Check(w, w.desk.Start(cmd))
	err = cmd.Wait()
	return strings.TrimSpace(stdout.String()), stderr.String(), err
}

func (w *world) must(program string, args ...string) (out, said string) {
	w.Helper()
	out, said, err := w.run(program, args...)
	testkit.Check(w, err)
	return out, said
}

func (w *world) setUp(args string) (link, said string) {
	w.Helper()
	return w.must(bedtest.Binary(w), strings.Fields("setup "+args)...)
}

func (w *world) refuses(args, cause string) {
	w.Helper()
	if out, said, err := w.run(bedtest.Binary(w), strings.Fields("setup "+args)...); err == nil || out != "" || !strings.Contains(said, cause) {
		w.Errorf("setup %s: %v, and it does not say %q", args, err, cause)
	}
}

func (w *world) onServer(host, script string) string {
	w.Helper()
	out, _ := w.must("sh", filepath.Join(w.folder, "ssh"), "ada@"+host, "sudo sh -c '"+script+"'")
	return out
}

func (w *world) connect(link string) *os.Process {
	client := exec.Command(bedtest.Binary(w), "client", link, "--state", filepath.Join(w.folder, "client"), "--listen", "127.0.0.1:1080",
		"--events", filepath.Join(w.folder, "events"))
	w.spawn(w.desk, client)
	return client.Process
}

// fetch returns the address that the site sees.
func (w *world) fetch() string {
	w.Helper()
	out, _ := w.must("curl", "-sS", "--retry", "10", "--retry-delay", "1", "--retry-all-errors", "-m", "20", "--noproxy", "", "--proxy", "socks5://127.0.0.1:1080", site)
	host, _, _ := net.SplitHostPort(out)
	return host
}

func TestOneCommandMakesANetworkAndOneMoreOutlivesItsServer(t *testing.T) {
	testkit.Long(t)
	w := newWorld(t)
	machine := w.addServer(1, true)
	link, said := w.setUp("ada@" + first)
	for _, want := range []string{"█", "learns this relay's address", "ends the service", "--domain"} {
		if !strings.Contains(said, want) || strings.Contains(said, "Warning") {
			t.Errorf("it warns, or does not say %q", want)
		}
	}
	w.connect(link)
	if from := w.fetch(); from != "10.0.1.2" {
		t.Fatalf("the site saw %q", from)
	}

	w.addServer(2, false, "-o", "DisableForwarding=yes")
	if _, said = w.setUp("ada@" + second); strings.Contains(said, "ends the service") {
		t.Error("two servers were said to be one")
	}
	for end := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second / 4) {
		w.fetch()
		if regexp.MustCompile(`carrier_up.*` + second).Match(testkit.Must(os.ReadFile(filepath.Join(w.folder, "events")))) {
			break
		} else if time.Now().After(end) {
			t.Fatal("the client never used the second server")
		}
	}
	testkit.Check(t, machine.IP("link set eth0 down\n"))
	if from := w.fetch(); from != second {
		t.Errorf("without the first server, the site saw %q", from)
	}
}

func TestASecondRunChangesOnlyWhatIsAmiss(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	net := filepath.Join(w.folder, "larchway-net")
	_, said := w.setUp("ada@" + first)
	control := first + ":" + regexp.MustCompile(`ports \d+ to (\d+)`).FindStringSubmatch(said)[1]
	state := func() string {
		accounts, _ := w.must(bedtest.Binary(t), "user", "list", net)
		return accounts + w.onServer(first, "ls /etc/larchway; cat /run/units/*@e?")
	}
	before := state()

	const elsewhere = "11.22.1.1"
	if w.reaches(elsewhere, control) {
		t.Error("a stranger reaches an exit's port")
	}
	testkit.Check(t, w.desk.IP("route replace %s dev to1 src %s\n", first, elsewhere))
	w.onServer(first, "systemctl disable --now larchway-relay@r1; rm /etc/larchway/r1.toml /usr/lib/systemd/system/larchway-relay@.service")
	link, _ := w.setUp("ada@" + first)
	if after := state(); after != before {
		t.Errorf("before:\n%s\nafter:\n%s", before, after)
	}
	testkit.Eventually(t, "the operator's new address", func() bool { return w.reaches(elsewhere, control) })
	w.setUp("--upgrade ada@" + first)
	w.onServer(first, "ls /run/units/helper-restarted")
	w.connect(link)
	w.fetch()

	w.must(bedtest.Binary(t), "init", net+"2")
	w.refuses("--net "+net+"2 ada@"+first, "another network")
	w.refuses("--net "+net+"3 ada@"+first, "holds no network")
	w.refuses("--addr 11.22.9.9 ada@"+first, "and not at 11.22.9.9")
}

func TestWhatCannotWorkIsRefusedWithItsCause(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, true)
	for args, cause := range map[string]string{
		"eve@" + first:                   "Permission denied",
		"ada@" + first + ":23":           "refused",
		"bob@" + first:                   "sudo asks for a password",
		"ada@10.0.1.2":                   "--addr",
		"--port 22 ada@" + first:         "another program",
		"--relay-only ada@" + first:      "needs exits",
		"--program /bin/sh ada@" + first: "the server needs Larchway for linux-",
	} {
		w.refuses(args, cause)
	}
	w.onServer(first, "! ls /etc/larchway && ! ls /usr/bin/larchway && mount -o remount,size=8m /run")
	w.refuses("ada@"+first, "No space left")
	w.onServer(first, "! ls /usr/bin/larchway* && mount -o remount,size=1g /run")
	w.setUp("ada@" + first)
}

func TestAServerIsStillKnownAfterItsRelayHasMovedToItsOtherAddress(t *testing.T) {
	w := newWorld(t)
	testkit.Check(t, w.addServer(1, false).IP("addr add 11.22.1.3/24 dev eth0\n"))
	w.setUp("ada@" + first + " --exit-addr " + first)
	w.must(bedtest.Binary(t), "node", "set", filepath.Join(w.folder, "larchway-net"), "--name", "r1", "--addr", "11.22.1.3:443", "--out", filepath.Join(w.folder, "r1.toml"))
	link, _ := w.setUp("--upgrade ada@" + first)
	w.connect(link)
	w.fetch()
}

// A relay refuses a reload until it has heard of the address that its new file has.
func TestAnUpgradeOutlastsARelaysPassingRefusal(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.setUp("ada@" + first)
	w.onServer(first, "touch /run/units/r1.busy")
	w.setUp("--upgrade ada@" + first)
	w.onServer(first, "test ! -e /run/units/r1.busy -a -e /run/units/helper-restarted")
}

func TestAFirstAccountThatHasEndedNeitherFailsARunNorReturns(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.setUp("ada@" + first)
	net := filepath.Join(w.folder, "larchway-net")
	accounts := func() string {
		list, _ := w.must(bedtest.Binary(t), "user", "list", net)
		return list
	}
	expectNoInvite := func(args, state string) {
		before := accounts()
		if link, said := w.setUp(args); link != "" || !strings.Contains(said, "is "+state) || !strings.Contains(said, "on ports") || accounts() != before {
			t.Errorf("setup %s prints %q, makes an account, or does not say that the first is %s and what runs", args, link, state)
		}
	}
	w.must(bedtest.Binary(t), "user", "set", net, "--name", "first", "--expires", "2s")
	testkit.Eventually(t, "the expiry", func() bool { return strings.Contains(accounts(), "expired") })
	expectNoInvite("--upgrade ada@"+first, "expired")
	w.refuses("--name first ada@"+first, "the server is set up, but there is no invite")
	w.must(bedtest.Binary(t), "user", "revoke", net, "--name", "first")
	expectNoInvite("ada@"+first, "revoked")
}

func TestSetupSaysThatAnAccountHasSpentItsQuota(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.setUp("ada@" + first)
	net := filepath.Join(w.folder, "larchway-net")
	w.must(bedtest.Binary(t), "user", "set", net, "--name", "first", "--quota", "1MB")
	link, _ := w.setUp("ada@" + first)
	w.connect(link)
	w.fetch()
	_, _, _ = w.run("curl", "-so", os.DevNull, "-m", "10", "--noproxy", "", "--proxy", "socks5://127.0.0.1:1080", site+"/large") // the quota may cut it
	testkit.Eventually(t, "the end of the quota", func() bool {
		use, _ := w.must(bedtest.Binary(t), "user", "usage", net, "--json")
		return strings.Contains(use, `"limited"`)
	})
	if link, said := w.setUp("ada@" + first); link != "" || !strings.Contains(said, "has spent its quota") {
		t.Errorf("it prints %q, or does not name the cause", link)
	}
	if link, said := w.setUp("--name first ada@" + first); link == "" || !strings.Contains(said, "does not work at present") {
		t.Errorf("for a named account, it prints %q, or does not warn", link)
	}
}

func TestAnOperatorWhoLogsInOverAPrivateLinkIsAdmittedByTheExits(t *testing.T) {
	w := newWorld(t)
	testkit.Check(t, w.addServer(1, false).IP("addr add 10.9.0.2/24 dev eth0\n"))
	testkit.Check(t, w.desk.IP("addr add 10.9.0.1/24 dev to1\n"))
	_, said := w.setUp("--addr " + first + " ada@10.9.0.2")
	control := first + ":" + regexp.MustCompile(`ports \d+ to (\d+)`).FindStringSubmatch(said)[1]
	if own, strangers := w.reaches(site, control), w.reaches("11.22.1.1", control); !own || strangers {
		t.Errorf("the operator reaches an exit: %v; a stranger does: %v", own, strangers)
	}
}

func TestAPrivateLinkWithNoForwardingNeedsOnlyARestartOfAnExit(t *testing.T) {
	testkit.Long(t)
	w := newWorld(t)
	testkit.Check(t, w.addServer(1, false, "-o", "DisableForwarding=yes").IP("addr add 10.9.0.2/24 dev eth0\n"))
	testkit.Check(t, w.desk.IP("addr add 10.9.0.1/24 dev to1\n"))
	args := "--addr " + first + " ada@10.9.0.2"
	if _, _, err := w.run(bedtest.Binary(t), strings.Fields("setup "+args)...); err != nil {
		w.onServer(first, "systemctl restart larchway-exit@e1")
		w.setUp(args)
	}
}

func TestAServerThatIsFullCanBeUpgraded(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	link, _ := w.setUp("ada@" + first)
	net := filepath.Join(w.folder, "larchway-net")
	w.connect(link)
	w.fetch()
	for _, exit := range []string{"e1", "e2"} {
		w.must(bedtest.Binary(t), "node", "set", net, "--name", exit, "--max-sessions", "1", "--out", filepath.Join(w.folder, exit+".toml"))
	}
	testkit.Eventually(t, "an exit to be full", func() bool {
		status, _, _ := w.run(bedtest.Binary(t), "fleet", "status", net)
		return strings.Contains(status, " full ")
	})
	w.setUp("--upgrade ada@" + first)
	w.onServer(first, "ls /run/units/helper-restarted")
}

func TestASecondRunPutsBackAllTheNodesFiles(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.setUp("ada@" + first)
	w.onServer(first, "rm /etc/larchway/*.toml")
	w.setUp("ada@" + first)
	w.onServer(first, "cd /etc/larchway; ls e1.toml e2.toml r1.toml")
}

func TestAServerGetsNoKeysOfAnotherWithItsAddress(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("ada@" + first)
	w.refuses("--port 8443 --addr "+first+" ada@"+second, "another server runs e1")
	w.onServer(second, "! ls /etc/larchway")
}

// replaceFirst sets up a third server in place of the first, while some units of the second are stopped.
func (w *world) replaceFirst(units ...string) {
	each := "for u in " + strings.Join(units, " ") + "; do systemctl %s --now larchway-$u; done"
	w.onServer(second, fmt.Sprintf(each, "disable"))
	w.addServer(3, false)
	w.setUp("ada@11.22.3.2")
	for _, name := range []string{"r1", "e1", "e2"} {
		w.must(bedtest.Binary(w.T), "node", "retire", filepath.Join(w.folder, "larchway-net"), "--name", name)
	}
	testkit.Check(w, w.desk.IP("link set to1 down\n"))
	w.onServer(second, fmt.Sprintf(each, "enable"))
}

func (w *world) callsThird() bool {
	return strings.Contains(w.onServer(second, "ss -Htn state established"), "11.22.3.2:")
}

func (w *world) controlPort(server string) (control string) {
	listening := w.onServer(server, "ss -Hltn")
	for _, found := range regexp.MustCompile(server+`:(\d{5})`).FindAllString(listening, -1) {
		control = max(control, found)
	}
	return control
}

func TestAServerThatWasDownHearsOfTheExitsThatReplacedTheOthers(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("ada@" + first)
	w.setUp("ada@" + second)
	w.replaceFirst("relay@r2", "exit@e3", "exit@e4")
	testkit.Eventually(t, "it calls the third server", w.callsThird)
	control := w.controlPort(second)
	testkit.Eventually(t, "its port is hidden", func() bool { return w.reaches(site, control) && !w.reaches("11.22.2.1", control) })
}

func TestASecondRunMendsARelayThatKnowsOnlyRetiredExits(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("ada@" + first)
	w.setUp("--relay-only ada@" + second)
	w.replaceFirst("relay@r2")
	w.setUp("ada@" + second) // which waits until the exits hear the relay
}

func TestTheAdviceCanBePasted(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	program, args := bedtest.Binary(t), []string{"setup", "ada@" + first, "--net", filepath.Join(w.folder, "Ada's $own net")}
	_, said := w.must(program, args...)
	w.must("sh", "-c", `"$0"`+regexp.MustCompile(`For another invite: larchway(.*)`).FindStringSubmatch(said)[1], program)
}

func TestRunsAtOnceAllSucceed(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.setUp("ada@" + first)
	w.must(bedtest.Binary(t), "user", "add", filepath.Join(w.folder, "larchway-net"), "--name", "ada")
	var runs sync.WaitGroup
	for range 3 {
		runs.Go(func() {
			if _, said, err := w.run(bedtest.Binary(t), "setup", "ada@"+first); err != nil {
				t.Errorf("%v: %s", err, said)
			}
		})
	}
	runs.Wait()
}

func TestAServerWithBothFamiliesLeavesNoPortOpen(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	both := w.addServer(2, false)
	testkit.Check(t, w.desk.IP("addr add 2a0b:2::1/64 dev to2 nodad\n"))
	testkit.Check(t, both.IP("addr add 2a0b:2::2/64 dev eth0 nodad\n"))
	_, said := w.setUp("ada@" + first)
	control := first + ":" + regexp.MustCompile(`ports \d+ to (\d+)`).FindStringSubmatch(said)[1]
	if _, said = w.setUp("--relay-only ada@2a0b:2::2"); strings.Contains(said, "open to all") || w.reaches("11.22.1.1", control) {
		t.Error("a stranger can reach an exit's port")
	}
}

func TestNoPortIsCalledDirectlyIfTheOperatorHasAProxy(t *testing.T) {
	t.Setenv(directory.ProxyVariable, "127.0.0.1:1080")
	// A call would fail, since the address is not valid.
	testkit.Check(t, new(setup.Server).CheckPorts(t.Context(), []netip.AddrPort{{}}))
}

func TestARelayThatWasDownForOneDialIsNotCalledBurned(t *testing.T) {
	testkit.Long(t)
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("ada@" + first)
	link, _ := w.setUp("--relay-only ada@" + second)
	w.onServer(second, "systemctl disable --now larchway-relay@r2")
	w.must("nft", "table ip down { chain out { type filter hook output priority 0; ip daddr "+second+" drop; }; }")
	client := w.connect(link)
	failed := regexp.MustCompile(`dial_failed.*` + second)
	for end := time.Now().Add(90 * time.Second); time.Now().Before(end); time.Sleep(time.Second / 4) {
		if w.fetch(); failed.Match(testkit.Must(os.ReadFile(filepath.Join(w.folder, "events")))) {
			break
		}
	}
	time.Sleep(3 * time.Second) // for its report to reach an exit
	testkit.Check(t, client.Kill())
	w.must("nft", "delete table ip down")
	w.setUp("ada@" + second)
	if _, said := w.setUp("ada@" + second); strings.Contains(said, "burned") {
		t.Error("the relay serves, and is said to be burned")
	}
}

func TestAFolderThatIsOlderThanAServerTakesUpItsNodes(t *testing.T) {
	testkit.Long(t)
	w := newWorld(t)
	w.addServer(1, false)
	w.setUp("ada@" + first)
	folder := filepath.Join(w.folder, "larchway-net")
	before, _ := w.must(bedtest.Binary(t), "node", "list", folder)
	w.must("sh", "-c", `cd "$0" && rm -r nodes.log log.db servers`, folder)
	w.setUp("ada@" + first)
	if after, _ := w.must(bedtest.Binary(t), "node", "list", folder); after != before {
		t.Errorf("its nodes were\n%s\nand are\n%s", before, after)
	}
}
