# A dead modem was taken for a VPN

**Found by** the developer, a model, who fixed [the same fault for DSL lines](a-dsl-line-taken-for-a-vpn.md).

**How it showed.** The client stayed on a dead serial modem if the second uplink had a route to any single host other than a name server. Its session could expire.

**Cause.** Only the kernel's list of PPPoE sessions could show that a PPP link is no VPN.

**Fix.** pppd writes its process id to `/var/run/pppN.pid`, and to the lock of the port that it uses. If both name one running process, and the port is a real serial one, the link is a modem's.
A VPN gives pppd a pseudo-terminal or no port. Any user can write in `/var/lock`, so a file counts only if it is root's and is no link. Modems are also left out of the count of PPPoE links.

**Not tried on a real modem.** The kernel at hand has no PPP. The paths in `/var/run` and `/var/lock` are those in Debian's pppd 2.4.9, whose default options include `lock`.
Those under `/var/run/pppd` are meant for version 2.5, and were not checked. A file that is not found only leaves the old caution.

**Still open.** Nothing vouches for PPPoE in user space, for two lines to one peer, for a line beside a PPP link that is a VPN, or for a modem whose port pppd has not locked under its own name.
To guess there could show relays the user's address outside their VPN. `TestAPPPLineOfUnknownKindIsNoTunnelThoughAnotherUplinkRoutesToSomeHost` has the old test's body, and is expected to fail.

**Tests.** `TestAModemsPPPLinkIsNoTunnelThoughAnotherUplinkRoutesToSomeHost`, which now has pppd's files, and `TestADSLLineIsNoTunnelBesideAModem` were seen to fail without the fix. `TestAVPNIsNotTakenForAModem` holds the caution.
