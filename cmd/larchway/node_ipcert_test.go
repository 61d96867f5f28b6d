package main

import "testing"

func TestARelaysServerNameMayBeItsOwnAddress(t *testing.T) {
	d := newDesk(t)
	d.run("node add --offline --role exit --name e1 --addr 192.0.2.1:7000 --out e1.toml")
	const add = "node add --offline --role relay --name r9 --out r.toml --addr "
	d.refuses(add+"203.0.113.9:443 --server-name 203.0.113.9", "--acme or --cert-file")
	d.refuses(add+"203.0.113.9:443 --server-name 203.0.113.8 --acme", "not the relay's IP address")
	d.refuses(add+"203.0.113.9:443 --server-name 203.0.113.9 --acme --spare 203.0.113.10:443", "cannot move")
	d.run(add + "[2001:db8::9]:443 --server-name 2001:db8::9 --acme")
	equal(t, "server name", d.file("r.toml").Record.Relay.ServerName, "2001:db8::9")
}
