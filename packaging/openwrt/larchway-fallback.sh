#!/bin/sh
# The firewall runs this whenever it starts. New firmware keeps this file and the settings, but not the
# client, and the LAN would then go direct. So it stays offline until the package is installed again.
# The router itself stays online, to fetch that. To go direct instead:
#
#	uci set larchway.client.enabled=0 && uci commit larchway && service firewall restart

larchway_option() {
	case $(/sbin/uci -q get "larchway.client.$1" || echo "$2") in
	1 | on | true | yes | enabled) return 0 ;;
	*) return 1 ;;
	esac
}

if ! larchway_option enabled 0 || ! larchway_option tun 1; then
	nft delete table inet larchway_fallback 2>/dev/null || true
elif [ ! -x /usr/bin/larchway-client ]; then
	logger -t larchway -p daemon.err "the package is missing, so the LAN is offline; install it again, or set larchway.client.enabled to 0 and restart the firewall"
	nft -f - <<'END'
table inet larchway_fallback
flush table inet larchway_fallback
table inet larchway_fallback {
	chain forward {
		type filter hook forward priority filter - 1; policy drop;
	}
	# The router's resolver would pass the LAN's look-ups on in the clear.
	chain input {
		type filter hook input priority filter - 1; policy accept;
		iifname != "lo" meta l4proto { tcp, udp } th dport 53 drop
	}
}
END
fi
