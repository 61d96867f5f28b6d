package main

import (
	"net/netip"
	"slices"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/firewall"
)

func TestTheNextOwnerOfARetiredExitsAddressSeesNoControlPort(t *testing.T) {
	testkit.KnownIssue(t, `^the control port admits`, "an exit's control port stays open to whoever gets a retired exit's address")
	d, exit := newLiveDesk(t)
	d.run("node set --name e1 --firewall --operator-from 198.51.100.1/32")
	d.run("node add --role exit --name e2 --addr ~2:17000")
	d.run("node retire --name e2")
	node, former := d.file("e1.toml"), d.file("e2.toml").Addr().Addr()
	rule := firewall.For(node.Addr().Addr(), &node.Settings, exit.Records()).Control
	if rule == nil || slices.ContainsFunc(rule, func(p netip.Prefix) bool { return p.Contains(former) }) {
		t.Errorf("the control port admits %v", former)
	}
}
