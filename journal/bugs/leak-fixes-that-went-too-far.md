# Fixes of leaks that went too far

**Found by** an independent tester of those fixes, a model.

| How it showed | Fix |
|---|---|
| A provider's multicast was dropped as UDP from the Internet | Multicast is spared |
| A private subnet was dropped if a policy rule routed it, or a route that came after `kill-switch on` | Rules by address are spared, and that command relies on its unreachable routes |
| Every direct connection waited 5 s behind a resolver that ignores AAAA | The wait is 1.1 s, and the server's silence is remembered. An AAAA answer that is later than that does not count |
| A burst of direct names filled a router's dnsmasq | Eight are looked up early at once. A local host that is beyond those gets a stand-in, which is refused to guests until they ask again |
| On overloaded cores, such a burst still lost 112 of 300 connections | A probe that a full forwarder refuses is sent again, where it used to end in a stand-in (`TestAForwarderThatIsFullForAMomentCostsNoDirectName`). That is the likely cause, but the loss did not show again to prove it. A forwarder that refuses every probe costs 0.9 s |
| A slow resolver left a guest such a stand-in | The look-up has 4 s, and so has the exit's check of a private answer |
| A site in a second provider's IPv4 subnet was reached in the clear, since that lease looked like a fixed address | Such a subnet is the guests' only on a bridge. On another link its packets are dropped |
| Neighbours on a second uplink with only a route to a /24 were carried | Only an IPv6 prefix counts as delegated |
| `--block ::/0` blocked sites that have IPv4 too | A block of a whole family only removes those addresses |

Later entries take up [the slow resolver](the-exits-resolver-gave-up-early.md), and [bursts and AAAA](direct-names-on-a-router.md).

**Tests.** `TestOnlyARoutersOwnPublicSubnetsAreReachedOutsideTheTunnel`, `TestABlockOfAllIPv6LeavesAHostItsIPv4`,
`TestADatagramForTheRealAddressReachesOnlyTheClient`, `TestTheRouterAndWhatItHasARouteForAreReachedAsBefore`, `TestARouterWaitsForASlowLocalNameButNotForABurst`, `TestAServerThatIgnoresIPv6IsNotWaitedFor`.
