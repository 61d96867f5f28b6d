# Real addresses on a machine with guests

**Problem.** Stand-ins come from 65,000 addresses, since Windows refuses the larger range. A guest could try them and reach the sites that others had looked up. It also keeps them through the router's reboot,
so after a restored state folder one could lead to another site. And the client dialled a direct name's private address for a guest, past the machine's firewall.

| Option | Result |
|---|---|
| Keep a stand-in to the guest that asked | Behind dnsmasq, or a Pi-hole on the LAN, the asker is unknown. It is [inferred](#keeping-a-guesser-to-its-own-stand-ins) for guests that guess. |
| Real addresses only for queries that come from guests | Not built. A router's guests ask its forwarder, whose queries are the machine's own. |
| Real addresses for everybody on a machine with a link for guests | Chosen. After 8,192 names, a scan from 65,536 addresses finds no site, where stand-ins give away 24. |

It costs the round trip that [was measured before](one-resolver.md), 47% of a first fetch from a new name. A machine with an idle container bridge pays it too, since a stand-in given now could be guessed by a container that starts later.

**The second step.** At first every name with a rule kept its stand-in, and so did names in an outage and nearly all under `--tunnel-only`. We had assumed that a rule always needs one.
It does only if it treats the name otherwise than the address. Each figure is how many of 8,192 sites the same scan finds.

| Names | Change | Before | After |
|---|---|---|---|
| With a `tunnel` rule, where addresses are tunnelled anyway | The exit's addresses, as with no rule | 24 | 0 |
| Direct, with addresses that all go direct, as are those off the list of `--tunnel-only` | The addresses of the look-up that was made anyway. They lose IPv6, unless the network has no IPv4. | 24 | 0 |
| Asked in an outage | A stand-in from the range of 134 million, whose order is not in the state folder | 24 | 0 |
| Listed for `--tunnel-only` | None | 24 | 24 |

The third has a price. Windows refuses that range, so its connection fails where another guest's waits for the tunnel. To answer with a failure would have done that to all guests.
With real processes, the large range was in use 3 s after the link was cut. A look-up that is merely slow keeps the small range, since on a lossy link Windows would otherwise often fail while the tunnel works.

**What remains.** Slow look-ups, bursts, sites with only IPv6 or private addresses, and names that the rules treat otherwise than their addresses. For the last we considered giving the real address and remembering its action, and did not build it.
A listed site's address would go direct once a reboot had lost that record, and a direct site's would draw out every site that shares it.
So those can still be guessed, and two runs of 8,000 from one copy of a folder share about 1,800. Both tests stay as expected failures, with ceilings.

**The firewall.** A guest is now refused any private address that a name leads to, unless the address itself has a route or a `direct` rule, and then it is given that address. The other way was to remember the
address as direct. A direct site could then have answered with an address of the exit's network, and drawn its traffic out of the tunnel.

## Keeping a guesser to its own stand-ins

The ration only slowed a guesser: one that stayed within it found a site with every eighth guess, for as long as it liked.
The asker of a stand-in is unknown, but it uses the answer soon. So a guest that has missed may, for ten minutes, use only the stand-ins that it has used before and those that were looked up in the last 80 s.
Once two guests have missed, that holds for all, since one guest can take many addresses. A refusal costs as much of the ration as a miss, so the two look alike.

| Sites found among 8,192 that were looked up over 80 s ago | Before | After |
|---|---|---|
| A scan from one address, after one miss | 3 | 0 |
| A scan from 65,536 addresses, after two misses | 23 | 0 |
| An hour of guesses within the rations, while a new name is looked up every 5 s | 354 | 0 |

Each is one run with a fixed order of addresses. By the odds, that hour should find about one site: the guesses before the first two misses are as good as ever, and so are those at the 16 fresh names.
A guest that waits ten minutes after each miss should find about one an hour.

**Why not for every guest.** A program that looks a name up at its start and connects an hour later would be refused for good. With the rule as it is, that happens only within ten minutes of a miss.

**Cost.** The kernel is now asked for the sender of each guest's flow to a stand-in, once in 5 s, where it was asked only after a miss.

**What remains.** Fresh stand-ins and first guesses. `TestAGuestsFirstGuessesFindNoSiteThatHasARule` scans just after all its look-ups, and so still fails. Closing that needs the asker, or a larger range that Windows accepts.

**Checking a guest's TLS server name or HTTP host against the stand-in's name** was considered, and not built. A guesser chooses its port and its first bytes, so it would have to be refused whenever it names no site or another one.
For all guests, that would also refuse the circumvention programs on a LAN, which name another site on purpose. For guests that have missed, it would close only the fresh stand-ins, of which the scans above found none.
