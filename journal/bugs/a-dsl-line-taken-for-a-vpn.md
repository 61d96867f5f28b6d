# A dead DSL line was taken for a VPN

**Found by** an independent tester of the core, a model. It was left over from [A second uplink was never tried](a-second-uplink-is-never-tried.md).

**How it showed.** The client stayed on a dead PPPoE line if the second uplink had a route to any single host other than a name server.

**Cause.** Such a route is the only sign that a PPP link is a VPN, and other programs add them too.

**Fix.** The kernel lists its PPPoE sessions in `/proc/net/pppoe`. If they have as many different peers as there are PPP links, no link can be a VPN. In any other case the old caution stands.

**Not tried on a real line.** The kernel at hand has no PPP, so the tests use a table in the format that the kernel's source prints.

**Still open.** The count proves nothing for PPPoE in user space, for two lines to one peer, or beside a PPP link that is a VPN. A serial modem has [its own proof](a-modem-taken-for-a-vpn.md).

**Tests.** `TestADSLLineIsNoTunnelThoughAnotherUplinkRoutesToSomeHost` failed without the fix. `TestADSLLineVouchesForNoVPNBesideIt` holds the caution.
