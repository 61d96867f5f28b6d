package main

import (
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/nodefile"
)

const nodeList = "\ufeff# name, role, address\r\nr1 relay 203.0.113.1:443 --spare 203.0.113.2:443\r\n\r\ne1\tEXIT\t192.0.2.1:7000 --zone ams\r\ne2 exit [2001:db8::2]:7000\r\n"

func addFromList(t *testing.T, list string) error {
	testkit.Check(t, os.WriteFile("nodes.txt", []byte(list), 0o600))
	cmd := nodeBulkCommand()
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	cmd.SetArgs(strings.Fields("net --list nodes.txt --out servers --operator-from 198.51.100.0/24 --offline"))
	return cmd.Execute()
}

func TestARelayOnAnExitsAddressIsAWeakSpot(t *testing.T) {
	t.Chdir(t.TempDir())
	testkit.Check(t, testkit.Must(authority.Init("net")).Close())
	testkit.Check(t, addFromList(t, nodeList))
	a := testkit.Must(authority.Open("net"))
	defer a.Close()
	for line, want := range map[string]bool{"r2 relay 192.0.2.1:443": true, "e3 exit 203.0.113.1:7000": true, "r2 relay 203.0.113.1:8443": false} {
		found := a.Weaknesses(testkit.Must(parseNodeLine(strings.Fields(line))))
		equal(t, line, strings.Contains(strings.Join(found, "\n"), "share its IP address"), want)
	}
}

func TestARelayThatMovesFromItsCertificatesNameIsAWeakSpot(t *testing.T) {
	d, _ := newLiveDesk(t)
	d.run("node add --role relay --name r2 --addr ~21:443 --spare ~22:443 --server-name www.shop.example --acme")
	d.contains("the report", d.said, "point the name there")
}

func TestNodesFromAList(t *testing.T) {
	t.Chdir(t.TempDir())
	testkit.Check(t, testkit.Must(authority.Init("net")).Close())
	testkit.Check(t, addFromList(t, nodeList))
	for line, want := range map[string]string{"r2 relay": "line 6: want a name", "r2 relay 203.0.113.9:443 --colour red": "unknown flag", "e1 exit 192.0.2.1:7000": "line 6: e1 is on line 4 too"} {
		if err := addFromList(t, nodeList+line); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
	if err := addFromList(t, "e1 exit 192.0.2.9:7000"); err == nil || !strings.Contains(err.Error(), "already the exit") {
		t.Errorf("a new address for e1: got %v", err)
	}
	testkit.Check(t, addFromList(t, nodeList+"r2 relay 203.0.113.9:443"))
	equal(t, "zone", testkit.Must(nodefile.Load("servers/e1.toml", fleet.RoleExit)).Record.Exit.Zone, "ams")
	if rules := string(testkit.Must(os.ReadFile("servers/e1.nft"))); !strings.Contains(rules, "udp dport 7000 ip saddr { 203.0.113.1/32, 203.0.113.2/32, 203.0.113.9/32 } accept") {
		t.Errorf("the exit's firewall:\n%s", rules)
	}
	if _, err := exec.LookPath("nft"); err == nil && os.Geteuid() == 0 {
		if out, err := exec.Command("unshare", "-n", "sh", "-ec", "for n in e1 e1 e2 r1; do nft -f servers/$n.nft; done").CombinedOutput(); err != nil {
			t.Errorf("nft: %v: %s", err, out)
		}
	}
}

func TestTheRulesAdmitWhereverARelayMaySendFrom(t *testing.T) {
	d := newDesk(t)
	rules := func(list string) string {
		testkit.Check(t, addFromList(t, "e1 exit 192.0.2.1:7000\nr1 relay 203.0.113.1:443\n"+list))
		return d.read("servers/e1.nft")
	}
	rules("")
	d.run("node set --name r1 --addr 203.0.113.2:443 --offline")
	d.contains("the advice", d.said, "firewall")
	d.contains("the rules", rules(""), "udp dport 7000 ip saddr { 203.0.113.1/32, 203.0.113.2/32 } accept")
	for name, rest := range map[string]string{
		"six": "[2001:db8::6]:443",
		"cdn": "203.0.113.80:443 --server-name cdn.example --behind-proxy --listen 127.0.0.1:8080",
	} {
		if open := rules(name + " relay " + rest); strings.Contains(open, "udp dport 7000 drop") || strings.Contains(open, "tcp dport 7002 drop") {
			t.Errorf("the rules shut %s out:\n%s", name, open)
		}
		d.run("node set --name " + name + " --machine 203.0.113.6 --offline")
		d.contains("the rules", rules(""), "203.0.113.6/32")
		d.contains("the rules", rules(""), "udp dport 7000 drop")
		d.contains("the script", d.read("servers/deploy.sh"), name+" relay 203.0.113.6")
	}
}
