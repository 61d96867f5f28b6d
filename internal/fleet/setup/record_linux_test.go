package setup_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func (w *world) inFolder(name string) string { return filepath.Join(w.folder, "larchway-net", name) }

func (w *world) address() string { return w.operate("pages", "address", "--name", "first") }

func (w *world) liveKeys() (names []string) {
	for _, found := range regexp.MustCompile(`(?m)^(server-\S+)\s+active`).FindAllStringSubmatch(w.operate("accounts", "key", "list"), -1) {
		names = append(names, found[1])
	}
	return names
}

func (w *world) expectPage(address string, curlFlags ...string) {
	w.Helper()
	testkit.Eventually(w, "the page at "+address, func() bool { // the service may be starting
		page, _, _ := w.run("curl", append([]string{"-ksS", "-m", "20", "--noproxy", "*", address}, curlFlags...)...)
		return strings.Contains(page, "larchway://")
	})
}

// expectService checks that the short addresses work at a host, and that one key is in force.
func (w *world) expectService(host string) {
	w.Helper()
	address := w.address()
	if keys := w.liveKeys(); len(keys) != 1 || !strings.HasPrefix(address, "https://"+host+"/") {
		w.Errorf("the keys in force are %q, and the address %s is not at %s", keys, address, host)
	}
	w.expectPage(address)
}

// wipe leaves a server with only its address.
func (w *world) wipe(host string) {
	w.onServer(host, "cd /run/units; for u in larchway-*; do case $u in *.log) ;; *) systemctl disable --now $u ;; esac; done; "+
		"while ss -Hlntup | grep -q larchway; do sleep 0.1; done; rm -rf /etc/larchway /var/lib/larchway-*")
}

// killingSSH passes on what the server says, and kills its caller in place of the answer to one script.
const killingSSH = `#!/bin/sh
caller=$PPID left=%d
%q "$@" | while IFS= read -r line; do
	case $line in larchway-ended-with*) left=$((left - 1)) ;; esac
	if [ $left = 0 ]; then kill -KILL $caller; exit; fi
	printf '%%s\n' "$line"
done
`

// killAtStep runs setup until the server has done so many steps, and reports whether it has got that far.
func (w *world) killAtStep(step int, args string) bool {
	w.Helper()
	dir := w.TempDir()
	testkit.Check(w, os.WriteFile(filepath.Join(dir, "ssh"), fmt.Appendf(nil, killingSSH, step, filepath.Join(w.folder, "ssh")), 0o700))
	_, said, err := w.run("env", append([]string{"PATH=" + dir + ":" + os.Getenv("PATH"), bedtest.Binary(w), "setup"}, strings.Fields(args)...)...)
	if err != nil && !strings.Contains(err.Error(), "killed") {
		w.Fatalf("before step %d, the run fails: %s", step, said)
	}
	return err != nil
}

func TestAFirstRunIsFinishedAfterAKillAtEachStep(t *testing.T) {
	testkit.Long(t)
	w := newWorld(t)
	w.addServer(1, false)
	step := 1
	for w.killAtStep(step, "ada@"+first) {
		step++
	}
	const files = "accounts.env accounts.key e1.toml e2.toml r1.toml"
	if got := strings.Fields(w.onServer(first, "ls /etc/larchway | grep -v ^kit-")); step < 20 || strings.Join(got, " ") != files {
		t.Errorf("after %d steps, the server has %s", step, got)
	}
	if nodes := w.operate("node", "list"); strings.Count(nodes, first) != 3 {
		t.Errorf("the nodes are\n%s", nodes)
	}
	w.expectService(first + ":8443")
}

func TestAMoveAndANewKeyAreFinishedAfterAKillAtEachStep(t *testing.T) {
	testkit.Long(t)
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("--no-accounts ada@" + first)
	const args = "--accounts-only ada@" + second
	step := 1
	for w.killAtStep(step, args) {
		step++
	}
	w.expectService(second)

	for step, killed := 1, true; killed; step++ {
		for _, key := range testkit.Must(filepath.Glob(w.inFolder("servers/*.key"))) {
			testkit.Check(t, os.Remove(key)) // so that it is replaced
		}
		host := fmt.Sprint(second, ":", 9000+step)
		killed = w.killAtStep(step, args+" --pages-url "+host)
		w.setUp(args + " --pages-url " + host)
		w.expectService(host)
	}
}

func TestAnInterruptedMoveToASecondServerIsFinished(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("ada@" + first)
	w.onServer(second, "mv /usr/bin/systemctl /usr/bin/stand-in; "+
		`printf "#!/bin/sh\n[ \$1 != enable ] && exec stand-in \"\$@\"" >/usr/bin/systemctl; chmod +x /usr/bin/systemctl`)
	w.refuses("--accounts-only ada@"+second, "the server says")
	if address := w.address(); !strings.Contains(address, first) {
		t.Error("links name a service that has not started:", address)
	}
	w.onServer(second, "mv /usr/bin/stand-in /usr/bin/systemctl")
	w.setUp("--accounts-only ada@" + second)
	if address := w.address(); !strings.Contains(address, second) {
		t.Error("the repeat leaves the addresses at", address)
	}

	w.wipe(second)
	w.setUp("ada@" + second)
	w.expectPage(w.address())
	w.refuses("--port 8444 ada@"+second, "give --relay-only")
	w.refuses("--relay-only ada@"+second, "the short addresses have port 443")
	if nodes := w.operate("node", "list"); strings.Contains(nodes, second) {
		t.Errorf("a server for the accounts service has got nodes:\n%s", nodes)
	}
	if _, said := w.setUp("--relay-only --port 8444 ada@" + second); !strings.Contains(said, "the relay r2 on port 8444") {
		t.Error("it adds no relay on request")
	}
}

func TestLinksNameANewHostOnceSetupHasEnded(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("ada@" + first)
	_, ticket, _ := strings.Cut(w.address(), ":8443/")
	w.setUp("--accounts-only ada@" + second)
	page, _ := w.must("curl", "-ksS", "--noproxy", "*", "https://"+second+"/"+ticket)
	invite := testkit.Must(fleet.ParseInvite(regexp.MustCompile(`larchway://[^"<]+`).FindString(page)))
	if len(invite.Mirrors) != 1 || invite.Mirrors[0].Addr.Addr().String() != second {
		t.Error("the new host gives out a link with the mirrors", invite.Mirrors)
	}
}

func TestASeizureEndsTheServersKeyAndItsAddresses(t *testing.T) {
	for _, records := range []string{"kept", "lost"} {
		t.Run(records, func(t *testing.T) {
			w := newWorld(t)
			w.addServer(1, false)
			w.addServer(2, false)
			w.setUp("ada@" + first)
			w.setUp("ada@" + second)
			token := w.operate("accounts", "admin", "add", "--name", "bot")
			if records == "lost" {
				testkit.Check(t, os.RemoveAll(w.inFolder("servers")))
			}
			_, said := w.must(bedtest.Binary(t), "node", "retire", w.inFolder(""), "--name", "e1", "--seized")
			if keys := w.liveKeys(); keys != nil || !strings.Contains(said, "e2, r1") || strings.Contains(w.operate("pages", "show"), first) {
				t.Errorf("the keys %q are in force, links name the server, or its other nodes are not named", keys)
			}
			w.onServer(first, `curl -sS -m 20 --noproxy "*" -H "Authorization: Bearer `+token+`" -X DELETE 127.0.0.1:8000/api/user/first || true`)
			if list := w.operate("user", "list"); strings.Contains(list, "revoked") {
				t.Errorf("the seized server has ended an account:\n%s", list)
			}
			w.refuses("ada@"+first, "e1 was seized")

			w.operate("node", "retire", "--name", "e2", "--seized")
			w.wipe(first)
			w.refuses("ada@"+first, "r1 was on this server")
			w.operate("node", "retire", "--name", "r1", "--seized")
			w.setUp("ada@" + first)
			w.operate("node", "retire", "--name", "e1", "--seized")
			w.expectService(first + ":8443")
		})
	}
}

func TestTheServiceFollowsItsServerToANewAddress(t *testing.T) {
	const moved = "11.22.1.9"
	w := newWorld(t)
	machine := w.addServer(1, false)
	w.setUp("ada@" + first)
	testkit.Check(t, machine.IP("addr del %s/24 dev eth0\naddr add %s/24 dev eth0\nroute replace default via 11.22.1.1\n", first, moved))
	w.refuses("ada@"+moved, "node retire")
	for _, name := range []string{"e1", "e2", "r1"} {
		w.operate("node", "retire", "--offline", "--name", name)
	}
	w.setUp("ada@" + moved)
	w.expectService(moved + ":8443")
}

func TestTheServiceFollowsANATToANewAddress(t *testing.T) {
	const moved = "11.22.1.9"
	w := newWorld(t)
	w.addServer(1, true)
	w.setUp("ada@" + first)
	testkit.Check(t, w.desk.IP("route add %s dev to1 src %s\n", moved, site))
	w.must("nft", "add rule ip nat1 in ip daddr "+moved+" dnat to 10.0.1.2")
	for _, name := range []string{"e1", "e2", "r1"} {
		w.operate("node", "retire", "--offline", "--name", name)
	}
	w.setUp("ada@" + moved)
	w.expectService(moved + ":8443")
}

// The issuer cannot be reached here, so only the earlier address has a certificate.
func TestANameForThePagesKeepsTheirEarlierAddress(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("--no-accounts ada@" + first)
	w.setUp("--accounts-only ada@" + second)
	earlier := w.address()
	w.onServer(second, `sed -i "s/^PAGES_FLAGS=./&--pages-acme my.example /" /etc/larchway/accounts.env; systemctl restart larchway-accounts`)
	w.expectPage(earlier)
}

func TestACDNKeepsEarlierAddressesAndOutlastsALostDisk(t *testing.T) {
	w := newWorld(t)
	testkit.Check(t, w.addServer(1, false).IP("addr add %s/24 dev eth0\n", besideFirst))
	testkit.Check(t, w.desk.IP("route add %s dev to1 src %s\naddr add 11.22.8.8 dev lo\n", besideFirst, site))
	w.must("nft", "table ip cdn { chain out { type nat hook output priority -100; ip daddr 11.22.8.8 dnat to "+first+"; }; }")
	w.setUp("ada@" + first)
	earlier := w.address()
	w.operate("pages", "set", "--url", "my.example:8443", "--ip", "11.22.8.8", "--self-signed")
	// A proxy's name in the environment spares the run its check of a certificate that no real CDN shows.
	run := func(flags ...string) {
		w.must("env", append([]string{"LARCHWAY_PROXY=127.0.0.1:1", bedtest.Binary(t), "setup", "ada@" + first}, flags...)...)
		w.expectPage(earlier)
		w.expectPage(w.address(), "--resolve", "my.example:8443:11.22.8.8")
	}
	run("--pages-url", "my.example:8443", "--pages-ip", "11.22.8.8")
	w.wipe(first)
	run()
}

func TestAnUpgradeAddsNothingThatWasRetiredOrDeclined(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("--no-accounts ada@" + first)
	w.setUp("--relay-only ada@" + second)
	w.operate("node", "retire", "--name", "r1")
	if _, said := w.setUp("--upgrade ada@" + first); strings.Contains(w.operate("node", "list"), "r3") || !strings.Contains(said, "--relay-only would add") {
		t.Error("the relay is back, or nothing says how to get one")
	}
	if keys := w.liveKeys(); keys != nil {
		t.Error("the server has got the service that was declined, with the keys", keys)
	}
	w.operate("node", "retire", "--name", "r2")
	w.refuses("--upgrade ada@"+second, "nothing to upgrade")
}

func TestANewNetworkGetsADatabaseAndAPortOfItsOwn(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.setUp("ada@" + first)
	w.onServer(first, "rm /etc/larchway/accounts.env")
	w.setUp("ada@" + first)
	w.onServer(first, "! ls -d /var/lib/larchway-accounts/earlier-*")

	// The first network's service goes on as a shop's would, on the usual port.
	w.onServer(first, "for u in exit@e1 exit@e2 relay@r1 accounts; do systemctl disable --now larchway-$u; done; mv /etc/larchway /var/shop; "+
		"while ss -Hlntup | grep -q larchway; do sleep 0.1; done; "+
		"setsid larchway accounts serve /var/shop/accounts.key --pages-listen :8443 >/dev/null 2>&1 </dev/null & "+
		"until ss -Hltn | grep -q :8443; do sleep 0.1; done")
	testkit.Check(t, os.RemoveAll(w.inFolder("")))
	w.setUp("ada@" + first)
	w.expectService(first + ":8444")
	w.onServer(first, "ls /var/lib/larchway-accounts/earlier-*/accounts.db")
}

// olderProgram stands in for a release that does not know one of the relay's settings.
const olderProgram = `#!/bin/sh
if [ $1 = relay ] && grep -q ^hide-from-scans $3; then echo "$3:9: hide-from-scans: unknown key; the settings are few"; exit 1; fi
exec /usr/bin/larchway.real "$@"
`

func TestNoNodeGetsAFileThatItsProgramCannotRead(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.setUp("--no-accounts ada@" + first)
	program := filepath.Join(w.folder, "older")
	testkit.Check(t, os.WriteFile(program, []byte(olderProgram), 0o700))
	w.onServer(first, "mv /usr/bin/larchway /usr/bin/larchway.real; cp "+program+" /usr/bin/larchway; cd /etc/larchway; "+
		`sed -i -e /^hide-from-scans/d -e "/^# written for/d" r1.toml; cp r1.toml /run/r1.toml`)
	if _, said := w.setUp("--no-accounts ada@" + first); !strings.Contains(said, "could not read new ones: r1.") {
		t.Error("it does not say that the relay keeps its file")
	}
	w.onServer(first, "cmp /etc/larchway/r1.toml /run/r1.toml && rm /etc/larchway/r1.toml")
	w.refuses("--no-accounts ada@"+first, "run this with --upgrade")
}

func TestAServerThatCouldNotCallTheExitsIsRefused(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	machine := w.addServer(2, false)
	testkit.Check(t, w.desk.IP("addr add 2a0b:2::1/64 dev to2 nodad\n"))
	testkit.Check(t, machine.IP("addr add 2a0b:2::2/64 dev eth0 nodad\n"))
	w.setUp("--no-accounts ada@" + first)
	w.refuses("ada@2a0b:2::2", "e1 is not known to have IPv6")
	testkit.Check(t, machine.IP("addr del %s/24 dev eth0\n", second))
	for _, flags := range []string{"", "--relay-only", "--accounts-only"} {
		w.refuses(flags+" ada@2a0b:2::2", "the server has no IPv4")
	}
}

func TestARelayThatWasAddedByHandIsHeardBehindANAT(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, true)
	w.setUp("--no-accounts ada@" + first)
	w.operate("node", "add", "--role", "relay", "--name", "own", "--addr", second+":443", "--out", filepath.Join(w.folder, "own.toml"))
	if _, said := w.setUp("--relay-only ada@" + second); !strings.Contains(said, "has logged in to own") {
		t.Error("users cannot reach it")
	}
}

func TestAConnectedUserReachesThePagesAndNoOtherPortOfTheExits(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	link, _ := w.setUp("ada@" + first)
	w.connect(link)
	w.fetch()
	tunnel := []string{"--noproxy", "", "--proxy", "socks5://127.0.0.1:1080"}
	w.expectPage(w.address(), tunnel...)
	if _, said, _ := w.run("curl", append(tunnel, "-sS", "-m", "10", "--http0.9", "-o", "/dev/stderr", net.JoinHostPort(first, "22"))...); strings.Contains(said, "SSH") {
		t.Error("a user reaches ssh on the exits' machine")
	}
}

func TestAServiceThatCannotServeFailsTheRun(t *testing.T) {
	testkit.Long(t)
	w := newWorld(t)
	w.addServer(1, false)
	machine := w.addServer(2, false)
	w.setUp("ada@" + first)
	rule := exec.Command("nft", "table ip other { chain c { type filter hook output priority 0; ip daddr "+first+" reject; }; }")
	testkit.Check(t, machine.Start(rule))
	testkit.Check(t, rule.Wait())
	w.refuses("--accounts-only ada@"+second, "still does not serve")
	if address := w.address(); !strings.Contains(address, first) {
		t.Error("the addresses have moved to", address)
	}
}
