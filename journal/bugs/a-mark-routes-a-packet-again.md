# A packet that a mark routed again left in the clear

**Found by** an independent tester of the clients, a model: `tun-rerouted-mark-leaks` and `tun-marked-private-leaks`.

**How it showed.** A machine's firewall marked its own packets, and a routing rule gave that mark a default route. If the rule came before ours, as one with no priority does when it is added later,
look-ups and all other marked traffic reached the provider while `kill-switch` said `on`. With any priority, packets for the exit's private network did.

**Cause.** The kernel routes a packet again when its mark changes, but the rest of the output hook still sees the first route's interface. That was the device, so our firewall let the packet pass.

**Fix.** The firewall gives the same verdicts again in the postrouting hook, where the interface is the true one (`routes/rerouted_linux.go`). It knows the machine's own packets there by their source.

| Other option, not built | Against |
|---|---|
| Know them only by having no incoming interface | Nor has a packet that a bridge switches, or before Linux 5.5 any other. Containers would lose each other's DNS. |
| Ask the kernel whether the source is local | It needs the `nft_fib` module, without which the client could not start. |
| Clear the mark, so that the packet takes the tunnel | The mark may be what keeps another VPN's packets out of that VPN, or may lead to its private hosts. |

**Cost.** Such packets are dropped, and not tunnelled, as those of a marked socket already were. The firewall has about 45 more rules, and its echo needs 120 KB of a socket's buffer where it needed 90.

**Tests.** `TestAPacketThatAMarkRoutesAgainStaysOffTheUplink` was seen to fail without the fix, for both priorities, both families and bound sockets.
`TestAMarkStillLeadsToAnotherVPNsPrivateHosts` and `TestAMarkThatIsSetLateStopsNoCarrier` hold what must still work.

## What a tester of that fix found

An independent tester, a model, showed these. Each test was seen to fail without its repair.

| How it showed | Repair | Test |
|---|---|---|
| A socket bound to a link-local address, or to one of a `local` route, still leaked | Those count as the machine's own. On Linux 5.12 or later, a packet with no incoming interface is also judged whatever its source, unless it leaves by a bridge | `TestAPacketFromAnUnusualSourceStaysOffTheUplinkToo`, `TestAPacketFromALocalRouteStaysOffAnUplinkThatIsABridge` |
| Private destinations still leaked to a second provider whose default route is only in the mark's table | Such a route counts if its link is no tunnel, and has a leased or a public IPv4 address | `TestAMarkSendsNoPrivatePacketToAProviderThatLeasesAnAddress`, `TestAMarkSendsNoPrivatePacketToAProviderThatGaveAPublicAddress` |
| After `kill-switch on` with no client, a guest's marked packet for a private address reached the provider, since the unreachable routes are in the main table | Until a client starts, a rule has marked packets for private addresses try that table first. So a mark leads to no office's router meanwhile | `TestWithNoClientAMarkSendsNoPrivatePacketToTheProvider`, `TestTheFenceIsNotTakenForARuleThatSparesPrivateAddresses` |
| That repair cut off an office which leases its address, where rules with no mark lead to it | By a link with a leased private address, only marked packets are dropped | `TestARuleWithNoMarkStillLeadsToAnOfficeThatLeasesAnAddress` |
| No reply came from an office to which a mark leads, as before the fix, since the socket keeps the device's address | A reply from a private address may reach that address if its flow was masqueraded | `TestAMarkStillLeadsToAnotherVPNsPrivateHosts` |
| The fix broke a container's port 853 that is published on the machine's own address | A translated flow may go to that port of a private address, by any link but an uplink | `TestAContainersPublishedPortForDNSOverTLSIsReached` |
| Look-ups at 127.0.0.1 failed if the firewall turned them to a container, as they did before the fix | The device takes loopback's address, for look-ups alone | `TestALookUpAtAContainersPortOnLoopbackIsAnswered` |

**Cost.** An office on a second link now needs routes for its own subnets, or a rule that names them, if that link has a public address, or has a leased one and a mark leads there.

**Still open.** A second provider behind a fixed private address, or at another gateway on the first one's link, has the very settings of an office's router, which must work.
So has one that leases a private address, if a rule with no mark leads there.
`TestAMarkSendsNoPrivatePacketToAProviderBehindAFixedPrivateAddress` is expected to fail.
