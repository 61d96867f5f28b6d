# UDP to a name stayed with an address that could not answer

Found by an independent tester of the servers' edges, a model (`udp-unroutable-family`). The manual had the general case as a caveat.

**How it showed.** On an exit with no IPv6, a name's AAAA answer came before its A answer, and 0 of 30 datagrams were answered. A name whose first address was dead did the same.

**Cause.** A flow took the first address that the policy allowed, and kept it for as long as it sent.

**Fix.** An address with no route is passed over. The rest are searched with the client's own datagrams, a second each, and the first to reply is kept. If none of eight replies
the traffic may be one-way, and the first is kept. After 30 s of sending in vain, addresses that the search has not tried get their second. A flow with over 32 names now
forgets the one that it used longest ago; it forgot the oldest, in mid-conversation.

To send each datagram to every address would break "at most once". ICMP errors tell of a closed port, but not of a dead machine.

**Cost.** One-way traffic to a name with several addresses sends a second's datagrams to each of the others, once.

**Tests** (internal/exit/egress): `TestUDPToANameLeavesADeadAddress`, `TestOneWayUDPToANameSettlesOnItsFirstAddress`, `TestAnAddressWithNoRouteIsNotChosenForUDP`, `TestAFlowKeepsTheNameThatItIsUsing`.
