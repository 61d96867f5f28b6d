# A second uplink was never tried

**Found by** an independent tester of the core, a model: `second-uplink-never-tried`.

**How it showed.** The preferred uplink died, and the client stayed on it if that device had another address before the one that it routes from, or if it was PPPoE and the second had a route to its name server.

**Cause.** An uplink's source was its device's first address, so the real source looked like a VPN's. PPP counts as a VPN if another uplink has a route to a single host.

**Fix.** The kernel is asked which address the route sends from. A route to a name server and one to an L2TP server can have the same gateway, metric and protocol. So a route is now passed over if its host is one of the system's or systemd-resolved's name servers.

**Cost.** A VPN whose server's public address is also a name server of the machine is taken for a DSL line. A route to any other single host still makes a DSL line look like a VPN, since to guess wrongly would show relays the user's address outside their VPN.

**Tests.** `TestAnUplinksOtherAddressHidesNoSecondUplink`, `TestADSLLineIsNoTunnelThoughAnotherUplinkRoutesToItsNameServer`. `TestADSLLineIsNoTunnelThoughAnotherUplinkRoutesToSomeHost` is expected to fail.
