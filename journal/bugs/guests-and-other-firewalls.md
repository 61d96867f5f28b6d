# Bridged guests leaked, and routed ones and firewalld's machines had no service

**Found by** an independent tester of the clients, a model.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `tun-bridged-guest-leaks` | A guest bridged to the uplink went in the clear, while the kill switch said `on` | Its frames never meet a route or an `inet` hook | A table of the `bridge` family keeps it to the local network |
| `tun-guest-global-ipv6` | A guest with a public address timed out | Replies to it were routed back into the device | What comes from the device takes the main table's specific routes, though never to an uplink |
| `tun-firewalld-ipv6` | No session over IPv6 | That firewall drops a packet whose way back is another interface, and replies had no mark | The mark is kept with the connection, and put on its replies |

A reviewer, a model, found both fixes short. The bridge's table stood only while the machine had a route by that bridge (`tun-bridge-without-route-leaks`). Now it always stands, and
tells a guest's port by its kind. That script's uplink is a veth, which without a route cannot be told from a guest's, so it still failed; the Go test uses another kind.
And firewalld still dropped IPv6 that was no reply (`tun-firewalld-guest-global-ipv6`, `tun-firewalld-ipv6-router-probe`). That now has the mark while firewalld checks it, and loses it before it is routed.

| Lost | Why |
|---|---|
| Tunnelling a bridged guest | Its gateway is the router. Taking its frames over would also take those of a second machine behind the bridge. |
| Keeping every bridge with no route to the local network, which would cover a veth | It cuts off a guest whose gateway is another guest, as with Whonix. |
| Leaving the mark on every packet that comes in | With `tcp_fwmark_accept`, a stranger's connection would then pass the kill switch. |

**Cost.** A bridged guest is offline under `--tun`, and must be put behind NAT. A guest that has a device of its own passes no hook of the machine's, and is another machine. We thought so of [one on a macvlan](a-macvlan-guest-passed-the-kill-switch.md) too.

**Tests.** `TestAGuestThatIsBridgedToTheUplinkIsKeptIn`, `TestABridgeThatIsMadeAfterTheSwitchWentOnKeepsItsGuestsIn`, `TestAGuestMayHaveAPublicAddress`, `TestRepliesPassAFirewallThatChecksTheWayBack`.

## A bridge whose way out is a veth

**Fix.** A machine with no network card is a container, and one of its veths is its way out. There, on a bridge where it has no address, every veth to another namespace counts as leading out.
Machines with a card, and bridges of virtual machines such as Whonix's, are as before.

**Cost.** Inside a container, a nested container cannot be another's gateway or resolver on a bridge with no address. Give the bridge one.

**Open then**, and [since fixed](the-kill-switch-on-a-router.md). With a fixed address on the bridge and no route by it, the links, addresses and routes are those of Docker's own bridge with a gateway or a resolver in a container.
`TestABridgeWithAnAddressButNoRouteKeepsItsGuestsIn`, which is expected to fail, and `TestAGuestOnTheMachinesOwnBridgeMayBeAnothersGateway` build the same network and want opposite things.
A bridge of veths that is made while no client runs is not covered either, since the table that outlasts the client knows a port only by its name or kind.
That shows only where `br_netfilter` is off. `TestABridgeOfVethsThatIsMadeWhileNoClientRunsKeepsItsGuestsIn` is expected to fail.

**Test.** `TestABridgeWhoseWayOutIsAVethKeepsItsGuestsIn`.
