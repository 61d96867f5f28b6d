# Carriers stayed outside a VPN after undocking, and the status blamed a route that worked

**Found by** an independent tester, a model.

| Case | Cause | Fix |
|---|---|---|
| `undocked-laptop-goes-round-vpn` | Sockets were bound to their uplink once the routing table had shown two. The pilot closes bound carriers when a VPN takes over, but only once it has been offered two ways, which under a VPN it never was. | Both go by the ways that were offered. |
| `standby-status-blames-default-route` | Any live carrier on another uplink gave that sentence. | It is given only if no carrier lives on the default route. |

**Cost.** None.

**Tests.** `TestUplinksUnderAVPNBindNoLaterSocket`, `TestACarrierThatStandsByDoesNotBlameTheDefaultRoute`.
