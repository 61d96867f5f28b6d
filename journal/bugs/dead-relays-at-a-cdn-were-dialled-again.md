# An outage's dials all went to the dead relays at a CDN

**Found by** an independent tester who recorded clients' requests, a model (`cdn-redials-dead-relays`).

**How it showed.** Six relays shared a CDN's address. One restarted, and a minute later the other five died. Some clients spent all 11 dials of two minutes on those five.

**Cause.** An outage's dials go to the relay that a censor is least likely to have blocked. The one that had restarted counted as blocked, and a dead one that the client had never used as the best.
The CDN's refusals changed that very slowly, since each also counts half against the other relays at its address.

**Fix.** The client remembers in which order a CDN has refused its relays since a carrier last came up. An urgent dial to that address goes to one that has not been refused, or else to the one refused longest ago.

**What failed.** We first changed only the relays' ranks. Every client then came back, but 7 of 22 took 18 to 51 s, since they first dialled the relays that they had just lost.
The same happened while the order counted only dials, and not the carriers that the CDN had ended.

**Cost.** If all relays in use at a CDN restart together, one that has long been dead there is dialled before them.

**Test.** `TestAnOutageTriesEveryRelayAtACDNBeforeAnyTwice` was seen to fail without the fix.
