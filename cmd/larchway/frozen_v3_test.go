package main

import (
	"net/netip"
	"os"
	"testing"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

func TestFrozenAmendmentsMonitorsAndKit(t *testing.T) {
	dir := t.TempDir()
	testkit.Check(t, os.CopyFS(dir, os.DirFS("testdata/v3")))
	t.Chdir(dir)
	d := &desk{T: t}
	a := testkit.Must(authority.Open("net"))
	equal(t, "the quota of the later of two accounts with one name", testkit.Must(a.FindUsers("test-ada"))[0].QuotaMB, 5000)
	var m authority.Monitor
	testkit.Check(t, statefile.Load("monitor.json", authority.MonitorVersion, &m))
	equal(t, "monitors", testkit.Must(a.Monitors()), []fleet.NodeID{m.ID})
	testkit.Check(t, a.Close())

	keys := d.file("servers/test-r1.toml").Certificate
	d.run("node bulk --list nodes.txt --out servers --offline")
	equal(t, "ranges", d.file("servers/test-e1.toml").AllowDest, []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")})
	equal(t, "keys", d.file("servers/test-r1.toml").Certificate, keys)
	testkit.Check(t, d.file("servers/test-r1.toml").MayMove())

	d.run("node add --role relay --name test-next --addr 127.91.3.5:17443 --offline")
	equal(t, "the id after the reserved one", d.file("test-next.toml").ID, d.file("later.toml").ID+1)
	d.run("node set --name test-later --out later.toml --offline")
}
