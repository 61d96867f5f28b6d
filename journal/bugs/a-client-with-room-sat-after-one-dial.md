# A client whose relays were burned waited half a minute, with dials to spare

**Found by** a reviewer, a model, in the scorecard, and by a developer, a model, in a storm on `field`. There a tenth of the sessions that lost every carrier waited over 19 s, most of them after one failed dial.

**Causes.** We printed the budget at each dial of simulated clients on `field`, and found two.

1. A light user who had lately seen a queue counted as congested. Its first dial then repeated itself for 4.4 s, which takes three places, and the next was put off for 16 to 29 s.
2. After its carriers fell silent together, a client suspected a block of UDP and gave TCP all of its quick dials. At a little loss, or where half of the relays freeze, those often fail, and a dial over UDP would have worked.

**Fix.** Congestion takes the quick dials away only if a carrier has lately failed and come back. Otherwise the dials are as on any link.
A first version had no such exception, and let those dials listen for longer. The listening broke `TestASpareOnASlowRouteWaitsForItsAnswer` in at least 5 seeds of 20, against 1 without it.
After a joint silence, one of the first two dials goes over UDP.

These are stalls in seconds, as the mean and the 90th percentile, on `field,burn-every=0,penalty=2m`.

| Client; fault | Seeds | Before | UDP second | And a single shot for the first dial over TCP |
|---|---|---|---|---|
| Alone; its relays are burned | 60 | 18.9; 55.6 | 11.1; 31.8 | 10.7; 31.8 |
| Alone; UDP is blocked | 60 | 11.2; 37.8 | 13.1; 45.1 | 14.1; 45.1 |
| With advice; six relays are burned | 40 | 17.5; 66.1 | 14.6; 58.5 | |
| With advice; UDP is blocked | 30 | 6.0; 11.4 | 5.9; 8.9 | |

The last column gained nothing, and was not kept. Of 100 light users, 13 stood for over 15 s and had counted as congested. The first version of that fix took the mean of all from 24.8 to 23.2 s.

With the other changes to the dialer since release 0.5, `lab scorecard blocked udp-blocked --profile hostile,burn-every=0,penalty=2m --seed 6001 --seeds 150` has a p90 stall of 6.5 s after a block, where it had 32.1 s.
The median when UDP is blocked went from 32.7 to 33.7 s.

**Cost.** A client with no advice is about 2 s slower on average when UDP is blocked. A crowd behind a full queue can make three quick dials each in its first outage, and not one.

**What is left.** Most of the long stalls that we then read were of clients that had made three or four dials in the minute before, or whose new carriers froze.

**Tests.** `TestALightUserBehindAQueueKeepsItsQuickDials`, `TestOneOfTheFirstTwoDialsAfterAJointSilenceGoesOverUDP`.
