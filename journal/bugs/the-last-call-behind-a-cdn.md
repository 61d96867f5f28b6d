# Behind a CDN, the last call skipped the second uplink

**Found by** an independent tester who recorded clients' requests, a model (`cdn-last-call-skips-second-uplink`).

**How it showed.** Both of a machine's uplinks failed, and only the second came back, in the outage's last 80 s. All 30 such sessions expired.

**Cause.** Every dial to a relay that takes only tls was given 4.4 s. In the last call each should last one second and take one of the six places, so the first two used them all.

**Fix.** A dial of the last call keeps to its slot, also where the slot was meant for UDP. One before it is not lengthened into the last call's minute.

**Test.** `TestALastDialKeepsToItsSlotBehindACDN`.
