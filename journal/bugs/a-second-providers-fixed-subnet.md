# A second provider's fixed subnet

**Found by** reading the code (IPv6), and by an independent tester of the fixes of leaks, a model (IPv4 on a bridge).

**How it showed.** A machine that forwards had a second link with a fixed public address and no default route. A site in that subnet was reached in the clear by the machine, by its guest, and after a crash. At 8c0759b0 it was tunnelled.

**Cause.** A fixed address on a link with no default route was enough to make its subnet the guests'.

**Fix.** The link must also be a bridge whose ports all lead to guests or, for IPv6, have a private subnet too.

**Cost.** Packets for such a site are dropped, not tunnelled: if the link is a LAN after all, they would come back by the uplink in the clear. So a router cannot itself reach a wired LAN's public IPv4 addresses, or the IPv6 ones of a LAN with no private subnet.

A provider's link that also had a private address was still taken for a LAN. [A later entry](a-lan-is-known-by-its-hosts.md) deals with that, and with most of the cost.

**Tests.** `TestASecondProvidersFixedSubnetIsNotTheGuests`, `TestThePublicSubnetsOfABridgeOfContainersAreTheGuests`.
