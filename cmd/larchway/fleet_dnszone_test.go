package main

import (
	"strings"
	"testing"
)

func TestADNSZoneNeedsANameServerThatGivesNothingAway(t *testing.T) {
	d := newDesk(t)
	d.refuses("fleet dns-zone --offline --name t.example.org", "--pool dns:zone")
	d.run("node add --offline --role exit --name e9 --addr 192.0.2.90:7000")
	d.run("node add --offline --role relay --name r9 --addr 192.0.2.91:443")
	const add = "node add --offline --role relay --name ns --pool dns:zone --addr "
	d.refuses(add+"192.0.2.90:443", "cannot share 192.0.2.90")
	d.refuses(add+"192.0.2.91:8443", "cannot share 192.0.2.91")
	d.refuses(add+"192.0.2.92:443 --spare 192.0.2.93:443", "one public address")
	d.run(add + "192.0.2.92:443")
	if strings.Contains(d.said, "--spare") {
		t.Errorf("it advises what it would refuse:\n%s", d.said)
	}
	d.refuses("node add --offline --role exit --name e10 --addr 192.0.2.92:7000", "cannot share 192.0.2.92")
	d.refuses("user add --offline --name eve --pool dns:zone", "not for accounts")

	for _, name := range []string{"org", "a..org", "192.0.2.1", "-a.org", strings.Repeat("a", 53) + ".org"} {
		d.refuses("fleet dns-zone --offline --name="+name, "must be a domain")
	}
	for _, name := range []string{"example.org", "Example.co.uk.", "co.uk"} {
		d.refuses("fleet dns-zone --offline --name="+name, "not a whole domain")
	}
	d.refuses("fleet dns-zone --offline --port 5353", "goes with --name")
	records := d.run("fleet dns-zone --offline --name T.Example.org.")
	d.contains("the records", records, "t.example.org. IN NS t-ns")
	d.contains("the records", records, ".example.org. IN A 192.0.2.92\n")
	equal(t, "the records", d.run("fleet dns-zone --offline"), records)
	d.run("node retire --offline --name ns")
	d.contains("the report", d.said, "no relay answers for it")
	equal(t, "the records", d.run("fleet dns-zone --offline --withdraw"), "")
}
