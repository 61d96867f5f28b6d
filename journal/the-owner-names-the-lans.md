# The owner names the LANs

**Problem.** `--tun` took every link that did not lead out for its guests', and watched packets and router advertisements to decide which public subnets were theirs. A LAN and a second provider's link can have the same
settings, so each guess failed one way or the other. Six tests were expected to fail and one excused a check: a provider could pose as a guest, a mark could send private packets to one, and a silent LAN was cut off.

**Choice.** `--lan` names the trusted links. `survey` reads the machine, and `plan` turns that and the names into a layout with no system call, so a table of twelve kinds of link tests it without root.
The counters, the advertisements' rules, the solicitations, the doubtful subnets and the unit's `CAP_NET_RAW` are gone. So is the recognition of the second release's firewall, which no reboot keeps. `kill-switch` now calls that one off, and says to run `kill-switch on`.

| Question | Options | Choice |
|---|---|---|
| Which links need no name? | Only bridges of veths and taps; or also a lone veth or tap | Also those. Whether a veth's namespace has another way out is a fact that the kernel tells. A tap may be a VPN's, so its public subnets need the name. |
| What of a link that is named and has the default route? | Obey, or keep it an uplink | An uplink, with a line in the log. A wildcard, or OpenWrt's `lan` zone on an access point, would otherwise open the provider's network. |
| What of an unnamed link's public subnet? | Tunnel it, or drop it | Drop it, if the link leads nowhere. A forgotten LAN's DNS replies would otherwise come back from the exit in the clear. A second provider with no route out loses only its own subnet. |
| A rule that routes by source | Spare its private packets, as before, or drop them | Drop them. That is the usual rule of a router with two providers. The first try also dropped the link's own subnet where such a table had only a default route, so that is spared. |
| A PPP link | Guess from host routes and pppd's files, or ask | It is a line unless `--vpn` names it, and the log says so. The wrong guess cost a session. The wrong default now lets carriers pass a VPN that has stopped working, or with `--uplinks` one that works. That was a leak, and [was mended](bugs/carriers-pass-a-ppp-vpn.md). |

**Cost.** A router that is set up by hand, or a hotspot, is offline until its LAN is named. The script `tun-router-cuts-own-lan` builds such a router with no setting, and passes only with `--lan br-lan`.
`TestTheHostsOfARoutersLANReachEachOther` and `TestARoutersLANIsWholeIfItStartsWithItsLineDown` check the same. Tests that used an empty namespace for a provider now give it a way out, since without one it is a container.

## Flows from before the start

An offloaded flow passes no route and no firewall until connection tracking forgets it. The client made it forget only if no part of the kill switch was there, and only flows whose destination had become unreachable.
That missed a start after a partial switch, a machine with a rule ahead of ours, and DNS over TLS to the upstream router. It now goes by the plan at every start. A flow with no NAT is kept if the routes were whole already,
since it is then an earlier device's, and is needed to reset its guest. The test kernel has no flow tables, so offloading itself was not run.

## New firmware

| Option | Why not, or why |
|---|---|
| Keep the program through `sysupgrade` | Its kernel modules are lost, and the backup must fit in memory. |
| A fixed rule in the firewall's settings | It would have to be written to flash at each start and stop. |
| A script that the firewall includes | Chosen. It acts only if the client is enabled and its program is missing. It is in `/etc/nftables.d`, which the firewall's own package keeps, so it outlasts a second upgrade too. |

The router's own traffic stays direct, or it could not fetch the package. `sysupgrade` and the firewall's include were read in their source, and not run.
