# A provider's hosts heard the user's address from the exit

**Found by** an independent tester of the clients, a model. In both cases the exit learned the user's address, and the provider the exit's.

## The renewal of a lease

**How it showed.** In `tun-dhcp-renewal-crosses-exit`, dhclient's renewals reached the provider's server from the exit, with the machine's address and name in them. None succeeded.

**Cause.** It renews from a socket that is tied to no link. The firewall let DHCP out, but no routing rule did, so it took the device.

**Fix.** A routing rule takes the machine's own datagrams from port 68 to port 67 past all of ours. In IPv6 a renewal by unicast is dropped at the device, and the DHCP client then asks its link by multicast.

**Cost.** A program that may bind port 68 can send to any host's port 67 in the clear, as one that ties its socket to the link already could. An earlier release's `kill-switch off` leaves the two new rules behind.

**Still open, with no attempt.** After `kill-switch on` with no client, the unreachable routes for private ranges also stop a renewal at a private server off the link, so the lease waits for the later broadcast.
`TestWithNoClientALeaseIsRenewedAtAPrivateServerOffTheLink` is expected to fail.

**Test.** `TestALeaseIsRenewedByTheUplink` was seen to fail without the fix.

## A search by multicast

**How it showed.** In `tun-multicast-answered-by-exit`, a neighbour with a public address sent an SSDP search, and a program's reply came to it from the exit.

**Cause.** Datagrams from public addresses are kept from the machine's programs, but all multicast was spared. That included the groups that every host is in, by which any open UDP port is reached.

**Fix.** Those groups, and the ones that searches use, are no longer spared: `224.0.0.0/24`, `239.255.255.0/24`, `ff02::/16`, and the site's groups for routers, DHCP, SSDP and mDNS.

To drop all multicast was not built, since a provider's television comes that way. Nor was dropping replies to the uplink's subnet, since a neighbour can give any source.

**Cost.** mDNS from a neighbour's public IPv6 address is lost, and so is RIP on an uplink with public addresses. While a program has joined some other group, a datagram for that group can still draw a reply.

**Test.** `TestAPublicNeighboursSearchReachesNoProgram` was seen to fail without the fix, for four groups.

A tester of that fix, a model, found that the machine's own programs no longer heard each other's searches, which come back by the uplink: `tun-own-multicast-not-heard`. The machine's own addresses are now spared.
`TestTheMachinesProgramsHearEachOthersSearches` was seen to fail without that. The first fix also dropped the groups of NTP and PTP, which draw no reply.

Another tester, a model, found `site-group-answered-by-exit`. A machine that forwards is in `ff05::2`, which we had spared, so a datagram for it reached any open UDP port. The test now has that group, and failed for it before the fix.
