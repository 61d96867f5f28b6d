# Behind a CDN, the last call skipped the second uplink

**Found by** an independent tester who recorded clients' requests, a model (`cdn-last-call-skips-second-uplink`).

**How it showed.** Both of a machine's uplinks failed, and only the second came back, in the outage's last 80 s. All 30 such sessions expired.

**Cause.** Every dial to a relay that takes only tls was given 4.4 s. In the last call each should last one second and take one of the six places, so the first two used them all.

**Fix.** A dial of the last call keeps to its slot, also where the slot was meant for UDP. One before it is not lengthened into the last call's minute.

**Test.** `TestALastDialKeepsToItsSlotBehindACDN`.

## Two more from the same tester

| How it showed | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| A CDN was blocked as an outage began. Sessions expired, though four plain relays worked (`blocked-cdn-takes-last-call`). | The last call prefers relays that the client has not used, and those were the CDN's. | Where there are plain relays, a CDN has only the first slot over TCP. | If only the CDN works, the outage must end by that slot. | `TestACDNDoesNotTakeTheWholeLastCall` |
| Only TCP passed, at 10% loss, and only the second uplink came back. 5 of 40 sessions expired (`second-uplink-gets-one-syn`). | The first uplink had three SYNs, and the second one. | Each has two, unless the link is too slow for single shots. | The first uplink has one SYN fewer. Both of an uplink's can still be lost. | `TestEachOfTwoUplinksHasTwoLastTriesOfTheLikelierTransport` |

A parked flow could still leave the call [a single slot over TCP](a-last-call-with-one-slot-over-tcp.md).
