# Meeting the freeze before the user does

## The problem

A censor freezes some connections after 16 to 20 KB. A new carrier was on trial until the session had carried 40 KiB on it, with padding at half the pace
of the payload. A light user's carriers stayed on trial for minutes, so the client learned late which relays freeze, and sometimes from a request that stalled.

## Large pongs

A ping may now ask for filler. A new carrier asks its relay for 34 KB in at least 32 packets, which takes under a second and troubles neither the trunk nor the exit.
It is then validated, and the client tells the exit. A validation that stalls counts as a freeze at once, so the next dial need not wait for the three seconds.

It is skipped where it would do harm: on a client's only carrier, whose allowance is left to its user; where everything freezes; behind
[a queue](overload.md#one-diagnosis); and with the data saver.

The fleet's word that a relay works was meant to replace validation. But a word that nobody tests can never be found false. It is enough only if the client has
seen the same itself, or if no relay on its list is in doubt.

## New clients on `hostile`

The share whose fetch p99 over their first 150 s is above 2 s, with no advice from the fleet:

| | Share | Seeds |
|---|---|---|
| Trial by the session's padding | 18.9% | the first scorecard |
| Validation (shipped) | 11.7% | 1,000 |
| The same, but not while the other carriers have stalled, to leave the allowance to waiting requests | 12.5%, against 11.8% | 400 |

The first 100 seeds gave 8%, and we believed that for too long.

The goal of 5% is missed. It counted only the 4% of clients whose six dials find at most one good relay, and who are stranded when that is blocked. But with six
of twelve relays freezing, the first three dials all freeze for another 9%. The fourth cannot leave until 3.3 s after the first, and at five fetches a second that
wait is most of the slowest hundredth. Only knowing beforehand can help, which is what the fleet's advice in the first Welcome is for.
