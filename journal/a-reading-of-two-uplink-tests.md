# A reading of two changed tests of uplinks

Somebody who had written neither change asked of each whether the old test was wrong, and whether the new one is as strict.

## Timing a stall from its first working carrier: refused

`TestEveryPromiseHoldsWhileTwoUplinksFlap` went over its ceiling of 30 s at seed 296, with a stall of 60.2 s. For 49.8 s of it there was no carrier, and that was taken for the run's own blackout. The proposal was to count only the other 10.4 s, under a ceiling of 20 s.

The trace shows that only the preferred uplink was cut, from 239 s to 298 s. The second had no fault in the whole run, and the link loses 34% of its packets.

| Time | What the client did |
|---|---|
| 217 s | It closed both carriers on the second uplink, which was not needed. |
| 241 to 245 s | It dialled three times. One dial took the dead uplink, and two failed on the second. That made six in a minute. |
| 271 s | It spent the next dial on the dead uplink. |
| 287 s | It dialled on the second uplink, and had a carrier 2 s later. |

So the client's choices bear on those 49.8 s, and the new measure would excuse them. The old measure would be wrong for time in which both uplinks are cut, but this run has none. It is also incomplete, since it sees a long wait only if a breach of P4 follows. A better one would time every stall while some uplink works, and seed 296 would fail that too.

Of seeds 200 to 599, four break a promise, each once. The other three are stalls of 5.4, 6.0 and 6.4 s, which both measures time alike.

## Judging last shots by their odds: accepted, and tightened

The lossy half of `TestSixLastShotsReachASlowOrLossyUplink` came to tolerate expiries after "Send less into a late link, and stop taking jitter for a queue". A first sample had 3 expiries in 40 runs, against none before.

On the same 427 fresh seeds, 18 runs expired before that commit (4.2%) and 24 on the later code (5.6%). Only three seeds expired in both. Chance gives such a gap two times in five, so this shows no new loss, though it cannot rule out a small one. No run broke another promise. In the six expiries that were traced, all of the last six dials went unanswered.

The old test was therefore wrong: unchanged code would fail its four runs about one deal in six. But the first odds were less strict than those four runs against a doubled rate, so `Worse` went from 0.15 to 0.1. The table gives the share of deals that fail, as a long test. Its last two columns come from 1,500 simulated deals each.

| True rate of expiry | Four fixed runs | `Worse` 0.15 | `Worse` 0.1 |
|---|---|---|---|
| 5% | 19% | 0.4% | 0.9% |
| 8% | 28% | 11% | 36% |
| 10% | 34% | 30% | 63% |
| 15% | 48% | 72% | 88% |
