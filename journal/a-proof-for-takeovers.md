# A proof for takeovers, and why it shipped late

[The proof](bugs/mandates.md) has shipped since, after [those tests were mended](tests-that-passed-by-luck.md).

**The problem.** Any exit that knows a session's id can end that session, by claiming to be its new primary (`TestAnExitThatTheClientNeverChoseCannotEndItsSession`).

**The design.** The client signs a *mandate*, which names an epoch and its primary, and every message that can replace a ledger carries it. The session's X25519 key is derived from an Ed25519 one,
so its id vouches for the signature at an exit that has never heard of it. This is written and works, but is not in the product. Its code was commits 34f6c820 and 3e2d828e, which are [no longer in the history](commits-that-are-gone.md). It adds 104 bytes to an epoch's first flight.

## Five seeded tests fail with it

Those bytes shift every later packet in the simulator, so each seed tells another story. No exit fails over in any of the five failing runs.

| Test | What its trace shows | Without mandates | With them |
|---|---|---|---|
| `TestWhereRelaysFreezeALongOutage…`, seed 3 | The address changes in a blackout. The carrier that ends it freezes, and no dial follows for 52 s, until the flows that might have moved have left the minute. | 1 of 300 seeds | 3 of 300 |
| `TestNewRelaysArriveOnACarrierThatFreezes`, seed 2 | At 30% loss, two carriers freeze within 0.3 s of the resume, before the list has arrived. | 2 of 300 | 2 of 300 |
| `TestStreamsMoveWhenEveryTLSCarrierIsThrottled`, seed 29 | A stream stands for 3.9 s, against a limit of 3.5. The only working carrier is slowed to 64 kbit/s on the way up, and is abandoned and revived. | 4 of 300 | 8 of 300 |
| `TestFixedSeeds/chaos`, seed 12 | A client moves twice in 11 s and is killed. Its successor dials only a minute after the last dial. | 4 of 1,500 other seeds break that clause, each after a client's kill | not counted |
| `TestPolicies/tcp-reset`, seed 224 | At 30% loss a lone tls carrier takes 4.2 s to join, and a stream moves over 5 s after it came up. | a known issue | not counted |

So each kind of failure is there without mandates, and the first three tests pass today by the choice of their seeds. At these rates, a change that shifts packets fails one of those three more often than not.
The counts are too small to say whether mandates raise the first and third. The first was not a known issue, and now has a test that is expected to fail.

Two of the five set the promised dial against the limit of six, and two are a tls carrier's slowness. None has a small cure, and each cure would shift the seeds again. Trimming bytes until the tests passed would have cured nothing.

## On real processes

With mandates, three exits, and uploads running, the primary was killed, paused or cut off three times in a row.

| Client | Exits | Result |
|---|---|---|
| new | new | 9 of 9 failovers, in 0.3 to 0.4 s after a kill and 1.1 to 1.2 s otherwise |
| last release | new | 9 of 9, likewise |
| new | last release | 9 of 9, likewise |
| last release | two upgraded, one not | 4 of 4 after pauses |
| new | two upgraded, one not | **After a failover from a new exit to the old one there was no standby for over 30 s, and a 10 MiB upload timed out.** Without mandates, 4 of 4 worked. |

The old exit passes on no mandate, so the new ones do not believe it. A release with mandates must therefore have every exit upgraded before any client.

My first mixed fleet started an old exit among new ones. It stood by, but took nothing over in 40 s, and the same fleet without mandates failed too. I did not trace that.
An upgrade in the documented order cannot bring it about, since any exit that restarts is new.

## What is left to do

Mend the five faults, or have someone else replace those tests by ones as strict that judge a rate over many seeds. Then the mandates can go in.
