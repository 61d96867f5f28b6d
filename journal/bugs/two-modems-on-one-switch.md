# Two modems on one switch were one uplink

**How it showed.** A machine had two default routes by one interface. When the preferred modem's line died, no packet took the other in 70 s.

**Cause.** A socket can be bound to an interface, but not to one of its gateways.

| Option | Against |
|---|---|
| A source route in the IP header | It needs a privilege too, and shows on the wire |
| A routing rule for the interface alone | It would move other programs' bound sockets, such as a DHCP client's |
| A rule for a range of source ports | A censor could see the range |
| **A mark on the socket, with a rule and a table for that mark and interface** | It needs `CAP_NET_ADMIN`, and a socket has only one mark |

Only the last was built. The rule and its route are added at the first dial by that gateway, and stay, since they match no other socket. In one run an open stream stood for 1.5 s.

**A later fix.** The table's number first came from the last byte of the gateway's address. Most modems' addresses end in 1, so with three of them, a dial by one moved another's carriers.
A gateway now takes the first table that is its own or empty (`TestModemsWhoseAddressesEndAlikeKeepTheirOwnSockets`). With two or three modems in subnets of their own, a stream stood for 1.7 s when the first died.

**Still open.** A client with no such privilege sees one uplink. So does one with `--tun`, whose kill switch admits only its own mark (`TestTwoModemsOnOneSwitchAreTwoUplinksForMarkedSockets`).

**Test.** `TestTwoModemsOnOneSwitchAreTwoUplinks`.
