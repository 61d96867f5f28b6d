# Bridged guests leaked, and routed ones and firewalld's machines had no service

**Found by** an independent tester of the clients, a model.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `tun-bridged-guest-leaks` | A guest bridged to the uplink went in the clear, while the kill switch said `on` | Its frames never meet a route or an `inet` hook | A table of the `bridge` family keeps it to the local network |
| `tun-guest-global-ipv6` | A guest with a public address timed out | Replies to it were routed back into the device | What comes from the device takes the main table's specific routes, though never to an uplink |
| `tun-firewalld-ipv6` | No session over IPv6 | That firewall drops a packet whose way back is another interface, and replies had no mark | The mark is kept with the connection, and put on its replies |

A reviewer, a model, found both fixes short. The bridge's table stood only while the machine had a route by that bridge (`tun-bridge-without-route-leaks`). Now it always stands, and
tells a guest's port by its kind. That script's uplink is a veth, which without a route cannot be told from a guest's, so it still fails; the Go test uses another kind.
And firewalld still dropped IPv6 that was no reply (`tun-firewalld-guest-global-ipv6`, `tun-firewalld-ipv6-router-probe`). That now has the mark while firewalld checks it, and loses it before it is routed.

| Lost | Why |
|---|---|
| Tunnelling a bridged guest | Its gateway is the router. Taking its frames over would also take those of a second machine behind the bridge. |
| Keeping every bridge with no route to the local network, which would cover a veth | It cuts off a guest whose gateway is another guest, as with Whonix. `TestABridgeWhoseWayOutIsAVethKeepsItsGuestsIn` is expected to fail. |
| Leaving the mark on every packet that comes in | With `tcp_fwmark_accept`, a stranger's connection would then pass the kill switch. |

**Cost.** A bridged guest is offline under `--tun`, and must be put behind NAT. A macvlan guest, or one that has a device of its own, passes no hook of the machine's, and is another machine.

**Tests.** `TestAGuestThatIsBridgedToTheUplinkIsKeptIn`, `TestABridgeThatIsMadeAfterTheSwitchWentOnKeepsItsGuestsIn`, `TestAGuestMayHaveAPublicAddress`, `TestRepliesPassAFirewallThatChecksTheWayBack`.
