# An outage's dials all went to the dead relays at a CDN

**Found by** an independent tester who recorded clients' requests, a model (`cdn-redials-dead-relays`).

**How it showed.** Six relays shared a CDN's address. One restarted, and a minute later the other five died. Some clients spent all 11 dials of two minutes on those five.

**Cause.** An outage's dials go to the relay that a censor is least likely to have blocked. The one that had restarted counted as blocked, and a dead one that the client had never used as the best.
The CDN's refusals changed that very slowly, since each also counts half against the other relays at its address.

**Fix.** A relay that its CDN has refused in this outage counts as used. One that failed earlier, while another at its address worked, was only down, and comes before those that have just been lost.

**Cost.** A relay that has long been dead behind a CDN gets one early dial in an outage.

**Test.** `TestAnOutageTriesEveryRelayAtACDNBeforeAnyTwice` was seen to fail without the fix.
