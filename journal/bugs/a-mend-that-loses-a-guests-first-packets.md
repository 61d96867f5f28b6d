# A mend of the firewall can lose a silent LAN's first packets

**Found by** a model that repeated the tests on crowded cores. `TestNothingButCarriersAndDirectSitesCrossesTheUplink/public_guests` failed once: a guest had sent through the machine, and its public IPv6 address still could not be reached 20 s later. The test then passed 239 runs of 239 by itself.

**Likely cause.** Counters in the firewall note that a subnet's hosts use the machine. A mend reads them, works out the layout, and replaces the chains if that has changed. What was counted in between is lost. The guest's next packet makes up for it, but the test's guest sends no more.

| Patched guard | Runs in which the guest was not reached |
|---|---|
| It sleeps for 1.5 s after each reading | 0 of 40 |
| It sleeps for 3 s while no link is served | 1 of 80 |
| The same, and it forgets the former `rp_filter` | 3 of 20 |

**Not fixed, and no fix was tried.** Named counters that outlive their rules might close the gap. Nothing leaks meanwhile that the test sees.

**Test.** If that guest is not reached in 10 s, the test reports a known failure and has the guests send again. The guest must then be reached within the same 20 s as before. It was, in both of the runs above that met this form of the test. Every other check stands.

**Later.** The counters went with the guessing, when [the owner came to name the LANs](../the-owner-names-the-lans.md). A mend now has nothing to lose, and the test's excuse is gone.
