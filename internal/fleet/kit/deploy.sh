#!/bin/sh
# Usage: sh deploy.sh PACKAGE.deb [NAME...]
# Installs the package and starts the nodes, all or those named, as root over ssh.
# A node that is running keeps running. Its firewall is brought up to date, and so is
# its file for the next restart, unless the server's is later. Edits that were made there stay.
set -eu
package=${1:?give the .deb file}
shift
wanted=" $* " here=$(dirname "$0") failed=

# Each line is a name, a role, the address to log in to, and the checksums of the settings that it has had,
# or "stale" if its file here may be older than the server's. ",edited" follows if it has edits that came with no new edition.
nodes='@NODES@'
# Each line is a name, a role and an id. If that turned out to be another node's, the revision of a file follows.
retired='@RETIRED@'
# Each line is a name, a role, an id, an address that the node has left, and its present IP address.
left='@LEFT@'

# This runs on the server, once the node's files are there with the ending .new.
# It is one block, so that nothing happens unless all of it arrives.
on_server() {
	printf "name='%s' role='%s' had='%s' retired='%s' left='%s' sent='%s'\n" "$1" "$2" "$3" "$retired" "$left" "$(sort -u "$here/$1.sent" 2>/dev/null)"
	cat <<'END'
{
set -eu
cd /etc/larchway
old=$name.toml new=$name.toml.new unit=larchway-$role@$name status=0
trap 'rm -f "$new" "$name.nft.new" "$name.sh.new" "$name.conf.new"' EXIT
stamp() { awk -v n="$2" '/^# written for network/ { print $n }' "$1"; }
network() { stamp "$1" 5; }
revision() { stamp "$1" 8 | grep . || echo 0; }
edition() { stamp "$1" 14; }
checksum() { sed '/^# written for network/d' "$1" | sha256sum | cut -d' ' -f1; }
unedited() { [ "$(checksum "$1")" = "$(stamp "$1" 11)" ]; }
node() { sed -n 's/^# Larchway \([a-z]*\) ".*", node \([0-9]*\)\..*/\1 \2/p' "$1"; }
settings() { sed -e '/^#/d' -e '/^credentials/,/^"""/d' "$1"; }
# An earlier release wrote no stamp, so its file counts as unedited if the folder gave it those settings.
as_given() { [ -z "$(network "$1")" ] && echo "$had" | grep -q "$(settings "$1" | grep -v -e '^version ' -e '^$' | sha256sum | cut -c-12)"; }
credentials() { sed -n '/^credentials = """$/,/^"""$/p' "$1"; }
# A file with no stamp still has the network's key, after the bytes that announce an Ed25519 key in its root certificate.
owner() {
	network "$1" | grep . || credentials "$1" | sed '1d;$d' | base64 -d | grep -ao '"TLSRoot":"[^"]*' | cut -d'"' -f4 | base64 -d |
		od -An -vtx1 | tr -d ' \n' | sed -n 's/.*2b6570032100\(.\{12\}\).*/\1/p'
}
ours() { [ -z "$(owner "$1")" ] || [ -z "$(owner "$2")" ] || [ "$(owner "$1")" = "$(owner "$2")" ]; }
keep() { echo "$name: the file on the server stays, since $*" >&2; }
# An exit's unit runs this too, since its file may have been given another address by hand.
cat >"$name.sh.new" <<'AIM'
# Usage: sh NAME.sh NAME.toml NAME.nft [PORT [IP]]
# Fits an exit's rules to the port and the address that it binds. The machine's others may have the same ports in use.
addr() { sed -n 's/^#   addr  *//p' "$1"; }
listen() { sed -n 's/^[[:space:]]*listen[[:space:]]*=[[:space:]]*.\([][0-9A-Fa-f.:]*\).*/\1/p' "$1"; }
bound() { listen "$1" | grep . || addr "$1"; }
host() { echo "${1%:*}" | tr -d '[]'; }
anywhere() { [ "$(host "$1")" = 0.0.0.0 ] || [ "$(host "$1")" = :: ]; }
is_local() { ip route get "$1" 2>/dev/null | grep -q '^local '; }
aim() {
	own=${4:-$(host "$(bound "$1")")}
	case $own in *:*) match="ip6 daddr $own " ;; *) match="ip daddr $own " ;; esac
	if anywhere "$own:"; then
		match=
	elif ! is_local "$own"; then
		return 0 # it is in doubt, and rules from the kit close the ports on all
	fi
	rules=$(awk -v where="$match" -v port="${3:-$(bound "$1" | sed 's/.*://' | tr -d '\r')}" '
		/# The exit listens on port / { was = $NF; sub(/[0-9]+$/, port) }
		was && $0 ~ "[tu][cd]p dport (" was "|" (was + 2) ") " {
			sub(/ip6? daddr [^ ]+ /, "")
			sub(/dport [0-9]+/, "dport " ($3 - was + port))
			if ($4 == "drop") sub(/[tu][cd]p/, where "&")
		}
		{ print }' "$2") || return
	[ "$rules" = "$(cat "$2")" ] || { printf '%s\n' "$rules" >"$2.aimed" && sync "$2.aimed" && mv "$2.aimed" "$2"; }
}
[ $# -eq 0 ] || aim "$@"
AIM
. "./$name.sh.new"
# Two files are of nodes that cannot both run here.
clash() {
	set -- "$(bound "$1")" "$(bound "$2")"
	[ "$1" = "$2" ] || { [ "${1##*:}" = "${2##*:}" ] && { anywhere "$1" || anywhere "$2"; }; }
}
# An edit that came from this kit can be undone there.
as_sent() {
	echo "$sent" | grep -Fqx "$(cksum <"$1")" || return
	[ "$(edition "$1")" = "$(edition "$new")" ] || echo "$sent" | grep -Fqx "edition $(edition "$1") became $(edition "$new")"
}
# The old file keeps its edits, and takes the new one's records, which say where the exits are.
renew() {
	text=$(sed -e '/^credentials = """$/,$d' -e '/^# written for network/d' "$old" && credentials "$new" &&
		awk 'ended && !/^# written for network/; /^credentials = """$/ { begun = 1 } begun && /^"""$/ { ended = 1 }' "$old" &&
		grep '^# written for network' "$new")
	printf '%s\n' "$text" >"$new"
	mv "$new" "$old"
}
# Its rules would go on closing its ports to those who call the next node there.
stop() {
	table=$(sed -n 's/^table inet \(.*\) {$/\1/p' "$1.nft" 2>/dev/null) || true
	systemctl disable --now "larchway-$2@$1"
	rm -f "$1.nft" "$1.sh" "/etc/systemd/system/larchway-$2@$1.service.d/firewall.conf"
	[ -z "$table" ] || nft delete table inet "$table" 2>/dev/null || true
}
withdraw() {
	stop "$1" "$2"
	mv "$1.toml" "$1.toml.retired"
}

if [ -e "$new" ]; then mine=$new; else mine=$old; fi
[ -e "$mine" ] || { echo "$name: neither the server nor the kit has its file" >&2; exit 1; }
# A retired node would hold its ports while it drains, and come back with its rules at the next boot.
echo "$retired" | while read -r other its_role id only; do
	if [ "$other" = "$its_role:$id" ]; then # a restored folder knows it only by its number
		for file in *.toml; do
			[ -e "$file" ] && ours "$file" "$mine" && [ "$(node "$file")" = "$its_role $id" ] && other=${file%.toml} || true
		done
	fi
	[ -e "$other.toml" ] && ours "$other.toml" "$mine" && [ "$(node "$other.toml")" = "$its_role $id" ] || continue
	if [ -z "$only" ] || [ "$(revision "$other.toml")" = "$only" ]; then
		withdraw "$other" "$its_role" </dev/null
	fi
done
# An exit cannot run with the file of an address that it has left. A relay can, and may have moved within
# this machine, so it stops only if it is in the way. The file stays, since it may have edits.
echo "$left" | while read -r other its_role id was now; do
	[ "$other" != "$name" ] && [ -e "$other.nft" ] && [ -e "$other.toml" ] && ours "$other.toml" "$mine" || continue
	[ "$(node "$other.toml") $(addr "$other.toml")" = "$its_role $id $was" ] || continue
	if [ "$its_role" = exit ] || { [ "$(addr "$mine")" = "$was" ] && clash "$other.toml" "$mine" && ! is_local "$now"; }; then
		stop "$other" "$its_role" </dev/null
	fi
done

if [ ! -e "$new" ]; then
	[ -e "$old" ]
elif [ ! -s "$old" ]; then
	mv "$new" "$old"
elif ! ours "$old" "$new"; then
	if ! clash "$old" "$new"; then
		keep "it is of another network's node of that name. Give this one another name, or stop that one and remove its file"
		exit 1
	fi
	echo "$name: stopping another network's node of that name and address" >&2
	withdraw "$name" "$(node "$old" | cut -d' ' -f1)" </dev/null
	mv "$new" "$old"
elif [ -n "$(node "$old")" ] && [ "$(node "$old")" != "$(node "$new")" ]; then
	keep "it is of another node, $(node "$old"), which is not retired"
	exit 1
elif [ "$(revision "$old")" -gt "$(revision "$new")" ]; then
	keep 'it is later than the one here; "larchway node bulk" brings that up to date'
elif unedited "$old" || as_given "$old" || as_sent "$old" || [ "$(settings "$old")" = "$(settings "$new")" ]; then
	mv "$new" "$old"
elif [ "$(edition "$old")" = "$(edition "$new")" ] && unedited "$new" && [ "$had" = "${had%,edited}" ] &&
	[ "$(credentials "$old" | tail -n 1)" = '"""' ] && { [ "$(addr "$old")" = "$(addr "$new")" ] || [ "$(listen "$old")" = "$(listen "$new")" ]; }; then
	renew
else
	keep "it was edited there. Fetch it, run \"larchway node set --name $name\" on it, and copy it back"
	status=1
fi

mkdir -p "/etc/systemd/system/$unit.service.d"
mv "$name.conf.new" "/etc/systemd/system/$unit.service.d/firewall.conf"
# An exit that runs has the port and the address of its last start, whatever its file says now.
port=$(sed -n 's/.*# The exit listens on port //p' "$name.nft" 2>/dev/null) || true
[ -z "$port" ] || systemctl is-active --quiet "$unit" || port=
at=$([ -z "$port" ] || awk '/ dport [0-9]+ drop$/ { print ($2 == "daddr" ? $3 : "0.0.0.0"); exit }' "$name.nft")
aim "$old" "$name.nft.new" "$port" "$at"
mv "$name.sh.new" "$name.sh"
mv "$name.nft.new" "$name.nft"
sync "$old" "$name.nft" "$name.sh" .
nft -f "$name.nft"
systemctl daemon-reload
systemctl enable --now "$unit"
exit $status
}
END
}

install() {
	ssh "root@$3" 'cat >/root/larchway.deb && apt-get install -qy /root/larchway.deb nftables iproute2 && rm -f /etc/larchway/'"$1"'.*.new' <"$package" || return
	for file in "$1.toml" "$1.nft" "$1.conf"; do
		[ "$file $4" != "$1.toml stale" ] || continue
		[ ! -e "$here/$file" ] || ssh "root@$3" "umask 077 && mkdir -p /etc/larchway && cat >/etc/larchway/$file.new" <"$here/$file" || return
	done
	# Until the server has answered, it may have this file or an earlier one.
	sum=$([ "$4" = stale ] || [ ! -e "$here/$1.toml" ] || cksum <"$here/$1.toml")
	echo "$sum" >>"$here/$1.sent"
	on_server "$1" "$2" "$4" | ssh "root@$3" sh || return
	echo "$sum" >"$here/$1.sent" || true
}

for name; do
	echo "$nodes" | cut -d' ' -f1 | grep -Fqx -e "$name" || { echo "No node in service is named $name." >&2; exit 1; }
done
set -- $nodes
while [ $# -gt 0 ]; do
	case $wanted in "  " | *" $1 "*) install "$1" "$2" "$3" "$4" || failed="$failed $1" ;; esac
	shift 4
done
[ -z "$failed" ] || { echo "Not started, or not up to date:$failed" >&2; exit 1; }
