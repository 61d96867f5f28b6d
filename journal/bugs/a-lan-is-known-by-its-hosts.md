# A LAN is known by its hosts

**Found by** independent testers of the fixes of leaks and of the clients, all models.

| Case | How it showed |
|---|---|
| `tun-second-link-claims-ipv6-site` with a private address, `tun-announced-prefixes-claim-site` | A provider's link with no default route had a private and a public subnet. A site in the public one was reached in the clear |
| `tun-second-link-claims-site` | A site in a second provider's subnet was dropped, where it had once been tunnelled |
| `tun-public-lan-loses-router` | A wired LAN with public IPv4 got no answer from its router |
| `tun-router-starts-with-wan-down` | A router that started with its line down kept its LAN's hosts from each other's DNS and IPv6 |
| `tun-vlan-router-cuts-own-lan`, `tun-redirect-cuts-delegated-prefix` | The same for a LAN on a VLAN of the bridge, and for a second router's prefix |

**Cause.** A link was judged by its settings, and a LAN's can equal a provider's. What was known of a bridge was kept only in memory, and took in only the bridge's own addresses.

**Fix.** A link counts as a LAN only once a host in one of its subnets has sent a packet through the machine. Counters in the firewall note that, so it outlasts a crash, as a bridge's subnets now do.
A quiet LAN is pinged from an address that its hosts can answer only by their router. On a link in doubt, replies take the link, and TCP is tunnelled if nothing suggests a LAN.

| Other option | Against |
|---|---|
| Require the uplink's own /32 | Delegated prefixes often come from another range, and PPP links may have no public IPv6 address |
| Count any packet that is forwarded from the link | A scanner's packets to a prefix that the provider routes to us would count |
| Tunnel UDP too | If the link is a LAN after all, the datagram comes back by the uplink in the clear. Of TCP, only the SYN does |

**Cost.** A second provider's link with fixed private and IPv6 addresses, and no router advertisements, sees a ping every 10 to 15 s, which marks a user, and sites in its IPv6 subnet are dropped. A link that has been an uplink is not pinged.
If no host of a LAN answers the ping, the router opens no connection to its public addresses until 5 s after one has sent something out.

**Still open.** A provider on such a link that sends through the machine is taken for a guest, since its settings and packets are then a guest's (`TestAProviderCannotPoseAsAGuestOnALinkWithFixedAddresses`).

**Tests.** `TestASecondProvidersLinkWithAPrivateAddressIsNoLAN`, `TestAProviderCannotAnnounceThatItsLinkIsALAN`, `TestAPublicSubnetIsTunnelledUntilItsHostsAreSeenToBeGuests`, `TestOnlyRepliesTakeALinkThatMayBeAProviders`,
`TestARoutersLANIsWholeIfItStartsWithItsLineDown`, `TestAQuietLANOutlastsARestartWithTheLineDown`, `TestTheHostsOfAVLANReachEachOtherAndASecondRoutersPrefix`.
