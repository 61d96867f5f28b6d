# Growing a network undid retirements and settings

**Found by** independent testers of the operator's tools and of the edge, models: `retired-exit-revived`, `deploy-undoes-set`,
`stale-file-undoes-set`, `replacement-never-starts`, `replaced-exit-old-firewall`, `firewall-cuts-moved-relay`, `firewall-strands-relay`,
`firewall-drops-ipv6-relay` and `bulk-firewall-relays`.

**How it showed.** `node bulk` and deploy.sh gave a seized exit new keys, and copied old settings over new ones. `node set` did the same
from an old file. The exits' rules dropped relays that had moved, that had an IPv6 address, or that stood behind a CDN.

**Cause.** A node's settings lived in the list, the kit, the working folder, the server and the network's folder, and the last one
copied won. The rules took a node's present public address for the only one that it sends from.

**Fix.** The network's folder has the last word.

- A file counts only for what was edited in it since the folder wrote it. An edit that clashes with a later change is refused.
- `node bulk` writes every file afresh, and leaves out a line whose node was retired at that address.
- A file's last line has its revision and checksum. By those deploy.sh never replaces a later file or one edited on the server, and fails
  if that holds a change back. It renames files into place, refuses an unknown name, and first stops and disables retired nodes on the machine.
- The rules admit every address that the operator has given a relay, and delete retired exits' tables. `--machine` names a node's own
  addresses. While some node's is unknown, the ports that it needs stay open and `node bulk` says so.

**Options that lost.** Never touching a server's file would leave `node set` with no way to get there but by hand. Asking each machine
for its address is wrong behind NAT. Refusing a list with a relay behind a proxy would break those whose proxy is on the relay's machine.

**Cost.** A network with such a relay, or with both families of address, has looser rules until it is given `--machine`. `node bulk`
refuses names that systemd cannot take.

**Tests.** `cmd/larchway/deploy_linux_test.go`, `TestAnOlderFileUndoesNoSetting`, `TestTheRulesAdmitWhereverARelayMaySendFrom`.
