# The checker judged a revived carrier by another flow

**How it showed.** After a change to the dialer, `TestEveryPromiseHoldsWhileTwoUplinksFlap` said that two frozen carriers were given up after 13 and 41 s (seeds 452 and 258).

**Cause.** Neither had been frozen for that long. While each was silent, the client had dialled the same relay over its other uplink, and that dial met a blackout. The checker took a carrier's flow
to be the newest to its relay, so the revived carrier got the failed dial's. The same mistake hid any real freeze of the revived carrier.

**Fix.** A carrier over TCP keeps the flow that it first came up on. One over UDP still takes the newest, since a NAT can give it a new flow. No limit changed.

**Test.** `TestARevivedCarrierIsJudgedByItsOwnFlow` fails both ways without the fix: it misses a freeze of the carrier's own flow, and blames the carrier for the other's.
