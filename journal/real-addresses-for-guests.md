# Real addresses on a machine with guests

**Problem.** Stand-ins come from 65,000 addresses, since Windows refuses the larger range. A guest could try them and reach the sites that others had looked up. It also keeps them through the router's reboot,
so after a restored state folder one could lead to another site. And the client dialled a direct name's private address for a guest, past the machine's firewall.

| Option | Result |
|---|---|
| Keep a stand-in to the guest that asked | Not built. Behind dnsmasq, or a Pi-hole on the LAN, the asker is unknown. |
| Real addresses only for queries that come from guests | Not built. A router's guests ask its forwarder, whose queries are the machine's own. |
| Real addresses for everybody on a machine with a link for guests | Chosen. After 8,192 names, a scan from 65,536 addresses finds no site, where stand-ins give away 24. |

It costs the round trip that [was measured before](one-resolver.md), 47% of a first fetch from a new name. A machine with an idle container bridge pays it too, since a stand-in given now could be guessed by a container that starts later.

**What remains.** A name with a rule needs a stand-in, because an address that two sites share cannot carry the rule. So does a name that is looked up in an outage. Those can still be guessed, 24 of 8,192 in the same scan,
and two runs of 8,000 from one copy of a folder shared 1,778. Both tests stay as expected failures, with ceilings.

**The firewall.** A guest is now refused any private address that a name leads to, unless the address itself has a route or a `direct` rule, and then it is given that address. The other way was to remember the
address as direct. A direct site could then have answered with an address of the exit's network, and drawn its traffic out of the tunnel.
