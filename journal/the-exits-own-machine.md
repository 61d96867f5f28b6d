# The exit misjudged its own machine's addresses

Found by an independent tester of the servers' edges, a model (`exit-own-machine`, `private-ipv6-claimed`).

**How it showed.** Users reached services on the exit's machine through its subnet's broadcast address, and through any address of a range that was routed to it whole.
An exit whose only IPv6 address was in fd00::/8 told clients that it had IPv6, so programs under `--tun` did not fall back to IPv4.

**Cause.** The policy knew only the interfaces' single addresses, and took Go's `IsGlobalUnicast`, which is true of private addresses, to mean public.

**Fix.** The exit also reads the kernel's local, broadcast and anycast routes, in the local and main tables, every 5 s. Other tables apply only by a rule, and a transparent proxy's
makes every address local. It claims IPv6 if it has an address in 2000::/3, or if a private one is the address that it was given.

To ask the kernel for each destination's route would be exact, but costs a call for every datagram.

**Cost.** An exit that reaches IPv6 sites from a private address, through NAT66, no longer says so, and `--tun` uses IPv4 there.

**Tests** (internal/exit/egress, as root): `TestAllThatTheMachineTakesForItselfIsRefused`, `TestOnlyAGlobalAddressMakesAnExitClaimIPv6`.
