# A former LAN's port leaked a provider's subnet, and the roll call marked a user

**Found by** an independent tester of the fixes of LANs, a model. Both came of [those fixes](a-lan-is-known-by-its-hosts.md).

**How it showed.** A port that had been a LAN's was given to a provider, and sites in the provider's IPv6 subnet were reached in the clear.
A provider's link with fixed addresses was pinged from `2001:db8::/32`, which no other program does.

**Cause.** Evidence was kept for a link, and so vouched for subnets that came later. That held for the kernel's count of advertisements, and also for a packet that a host had once sent from the private subnet.
The ping went to exactly those links that could not be told from a provider's.

**Fix.** Evidence is now kept for a subnet, and counts only if it is seen while the link has that subnet. An advertisement must also name it, since radvd may be left running on the port.
The ping is gone. So that a quiet LAN need not wait ten minutes for its next advertisement, the client solicits one from the machine's own address, by loopback.
On real processes, radvd 2.19 and dnsmasq 2.90 had run for 90 s, and the hosts of both LANs were reached 2 s after the client's start. odhcpd and systemd-networkd were not tried.

| Other option | Against |
|---|---|
| Distrust a link on which a router was heard | The machine hears its own advertisements, and a provider with fixed addresses sends none |
| Count any advertisement that is sent after the subnet came | A radvd that was left running would vouch for the provider's subnet |
| Ping from an address that looks ordinary | The source must be off the link, or no host would answer by its router. Such a ping to all hosts is itself the mark |
| Trust a neighbour that does not call itself a router | A site in the provider's subnet is such a neighbour |

**Cost.** A LAN whose subnet the machine does not advertise gets only replies, until up to 5 s after one of its hosts has sent through the machine. The ping used to find most of those.
A silent LAN has the settings and the packets of the link in `TestASecondProvidersLinkWithAPrivateAddressIsNoLAN`, so only a probe could tell them apart.
`TestASilentLANsPublicSubnetIsReached` and `TestASilentLANIsWholeIfItsRouterStartsWithItsLineDown` are expected to fail. They keep what two tests asked before LANs were known by their hosts.
Each subnet in doubt takes 32 more rules in each of two tables. With 60 silent LANs, a tester of the fix, a model, saw the client use 3.1 s of CPU in 10 s soon after its start, where it had used 0.6 s (one run each).

**Still open.** A radvd that advertises every prefix of the port, the provider's too, makes the machine a router for that subnet in fact, and is believed.

**Tests.** These failed without the fix: `TestAFormerLANsAdvertisementVouchesForNoLaterSubnet`, `TestAFormerLANsHostsVouchForNoLaterSubnet`, `TestAnAdvertisementVouchesOnlyForItsOwnPrefixesAndLink` and `TestAProviderWithFixedAddressesHearsNothingOfTheClient`.
`TestAQuietLANNeedNotWaitForTheNextAdvertisement` and `TestAQuietLANsSubnetOutlastsAShortBreak` hold what the fix could have broken.
