// Package kit writes what puts a network's nodes on their servers: firewall
// rules, the part of each systemd unit that loads them, and a script that copies
// and starts everything over ssh.
package kit

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

// Script is the name of the script that Write leaves.
const Script = "deploy.sh"

// Node names have only characters that a shell, a path and a unit's name take as they are.
const scriptHead = `#!/bin/sh
# Usage: sh deploy.sh PACKAGE.deb [NAME...]
# Installs the package and starts the nodes, all or those named, as root over ssh.
# A node that is running keeps running, and only its firewall is brought up to date.
set -eu
package=${1:?give the .deb file}
shift
wanted=" $* " here=$(dirname "$0") failed=

install() {
	ssh "root@$3" 'cat >/root/larchway.deb && apt-get install -qy /root/larchway.deb nftables' <"$package" || return
	unit=larchway-$2@$1
	for file in "toml /etc/larchway/$1.toml" "nft /etc/larchway/$1.nft" "conf /etc/systemd/system/$unit.service.d/firewall.conf"; do
		to=${file#* }
		[ ! -e "$here/$1.${file%% *}" ] || ssh "root@$3" "umask 077 && mkdir -p ${to%/*} && cat >$to" <"$here/$1.${file%% *}" || return
	done
	ssh -n "root@$3" "nft -f /etc/larchway/$1.nft && systemctl daemon-reload && systemctl enable --now $unit"
}

node() {
	case $wanted in "  " | *" $1 "*) install "$@" || failed="$failed $1" ;; esac
}

`

const scriptTail = `
[ -z "$failed" ] || { echo "Not started:$failed" >&2; exit 1; }
`

// Write fills dir for the nodes in service, beside their NAME.toml. An exit's
// directory also admits the operators' ranges, or anybody if there are none.
func Write(dir string, nodes []*authority.Node, operators []netip.Prefix) error {
	sources := map[fleet.Role][]netip.Prefix{}
	for _, n := range nodes {
		sources[n.Role] = append(sources[n.Role], n.MoveWithin...)
		for _, addr := range append([]netip.AddrPort{n.Addr, n.Settings.Listen}, n.Spares...) {
			if ip := addr.Addr(); ip.IsGlobalUnicast() {
				sources[n.Role] = append(sources[n.Role], netip.PrefixFrom(ip, ip.BitLen()))
			}
		}
	}
	script := scriptHead
	var errs []error
	write := func(name, text string) { errs = append(errs, statefile.Write(filepath.Join(dir, name), []byte(text))) }
	for _, n := range nodes {
		script += fmt.Sprintf("node %s %s %s\n", n.Name, n.Role, n.Addr.Addr())
		write(n.Name+".nft", firewall(n, sources, operators))
		write(n.Name+".conf", fmt.Sprintf("[Service]\nExecStartPre=+/usr/sbin/nft -f /etc/larchway/%s.nft\n", n.Name))
	}
	write(Script, script+scriptTail)
	return errors.Join(errs...)
}

// firewall returns rules that concern only the node's own ports, so they cannot lock anybody out.
func firewall(n *authority.Node, sources map[fleet.Role][]netip.Prefix, operators []netip.Prefix) string {
	port := n.Addr.Port()
	if listen := n.Settings.Listen; listen.IsValid() {
		port = listen.Port()
	}
	rules := fmt.Sprintf("\t\t# Port %d is public, for TCP and UDP. Open it in any other firewall too.\n", port)
	if n.Role == fleet.RoleExit {
		exits, relays := sources[fleet.RoleExit], sources[fleet.RoleRelay]
		rules = "\t\tiif lo accept\n" + only("udp", port, relays) + only("tcp", port, exits)
		if len(operators) > 0 {
			rules += only("tcp", port+2, slices.Concat(exits, relays, operators))
		}
	}
	return fmt.Sprintf("table inet larchway_%d\nflush table inet larchway_%[1]d\ntable inet larchway_%[1]d {\n"+
		"\tchain input {\n\t\ttype filter hook input priority 0\n%s\t}\n}\n", n.ID, rules)
}

// only returns the rules that close a port to all but some sources.
func only(protocol string, port uint16, sources []netip.Prefix) (rules string) {
	var byFamily [2][]string
	for _, p := range sources {
		if p.Addr().Is4() {
			byFamily[0] = append(byFamily[0], p.String())
		} else {
			byFamily[1] = append(byFamily[1], p.String())
		}
	}
	for i, family := range []string{"ip", "ip6"} {
		if len(byFamily[i]) > 0 {
			rules += fmt.Sprintf("\t\t%s dport %d %s saddr { %s } accept\n", protocol, port, family, strings.Join(byFamily[i], ", "))
		}
	}
	return rules + fmt.Sprintf("\t\t%s dport %d drop\n", protocol, port)
}
