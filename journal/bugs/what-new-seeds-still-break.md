# What new seeds still break (open)

**Found by** a sweep of `lab sim`: 1,760 seeds from 910,000 on, in each of failover, chaos, outage, censor and weather. At 68b25829, 21 of those 8,800 runs failed.

| Runs | Cause | A seed |
|---|---|---|
| 10 | A stream stalls for over 5 s at 30% loss. In the nine that we read, the carrier that was left had been throttled. | weather 910994 |
| 4 | A restarted client makes no dial for 30 s. | chaos 910108 |
| 2 | Destinations are closed late, if relays lose their exit during an outage. | outage 910445 |
| 1 | The address changes twice under one unanswered dial, which gives a seventh flow. | censor 911652 |
| 1 | A throttled tls carrier is abandoned 11 ms late. | weather 910079 |
| 1 | A stream waits 21 s for a primary that its relays cannot reach. It is not traced. | failover 910069 |
| 1 | A stream stalls on tls after an outage. It is not traced. | outage 911459 |
| 1 | The checker wants a dial in 30 s, through 12 s of which two carriers worked. It seems to miss a thaw that no other record follows. | censor 910303 |

Six of the stalls began as a throttled carrier revived. We read the packets of two. The client sent its backlog at the rate from before the outage, up to 140 KB in half a second, and filled the throttle's 2 s of queue. Its next dial came only 4 s later.
A slow start after each outage might cure that, but would slow every other resumption. We did not try it. `TestStreamsMoveOnAThrottledLastCarrierAtHeavyLoss` is the nearest test.

A reviewer also listed an old admission that loss can pass for a policer. `TestAnUnsteadyStartIsNotTakenForAPolicer` passed on 600 new seeds, so we could not reproduce it.

## A later sweep

At 1d334973, 8 of 3,500 runs failed, with 700 seeds of each scenario from 5,300,000 on.

| Runs | Cause | Seeds |
|---|---|---|
| 4 | The last carrier is throttled to 64 kbit/s, and a stream stalls for 5 to 7 s beside it. | weather 5300089, 5300119, 5300297, 5300602 |
| 2 | A client restarts after packets that no relay answered, and makes no dial for 30 s. | censor 5300347, 5300357 |
| 1 | The first carrier freezes after a change of address in an outage. | outage 5300662 |
| 1 | [The checker](the-checker-missed-working-carriers.md) was wrong. | chaos 5300446 |

The checker's two faults are mended since, and so is the wait in failover 910069, where [the only detour froze](detours-that-both-freeze.md).
