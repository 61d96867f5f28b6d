# A second address for the exits

**The problem.** `setup` gave one address to a server's relay and its exits. Any site or app that asks "what is my address?" through the tunnel thus learned what a censor must block.

| Option | Verdict |
|---|---|
| A setting for the address from which an exit sends | Not built. An exit already sends from its own address, so it is enough to give it another. That also takes its ports off the relay's address. |
| Only a flag | Not enough. The operator would hear of it when the nodes exist already. |
| Any second address, unchecked | An interface can keep an address that the provider no longer routes, and the exits would then reach nothing. |
| A second IPv6 address | It shares a range with the first, which is blocked whole. |
| A second public IPv4 address at which ssh's port answers | Chosen. `--exit-addr` overrides it, for a server behind a proxy or an operator who wants a spare. |

**Measured.** In `TestSitesSeeAServersSecondAddressAndNotTheRelays` the site sees the second address, and a second run adds no node.
The test's first version failed, because its computer called the two addresses from different sources, and the exits admit only the one that ssh used. `setup` warns of closed ports in that case.

**What is left.** Providers often give neighbouring addresses, so a censor can block the range. Servers behind a NAT, and those that have nodes already, keep one address.
