# A session expired on a link that was only slow

**Found by** a tester, a model, who raised the round trip of a network with one relay from 40 ms to 4 s. No packet was lost.

## Causes

1. The dial after an outage closed the only quic carrier, in order to go to the same relay. That carrier would have revived a second later.
2. Dials waited 0.95 to 4.4 s, by a round trip from before the delay. A tls handshake had 10 s for its three round trips.
3. A new carrier had 2.7 s for its first pong, and so had each keep-alive of an idle session.
4. A search gave each exit 4 s, so with a longer round trip it dropped every question before its answer came.
5. A tls carrier with unanswered pings was pinged every 0.8 s. At a round trip of 2.2 s it therefore failed between any two pongs.

## The fix

A silent carrier stays open beside a dial to its relay, whatever its kind, until one of the two works.

The pool now knows one figure, the round trip of a link that has been shown to be slow. The rule that gave slow carriers more time already had the evidence, and it moved to `pool/slowroute.go`.
Dials, first pongs, idle keep-alives, verdicts on relays and searches for an exit all add that figure. One prompt answer sets it back to zero, and with it the 3 s for a frozen carrier.

A dial that repeated itself shows only that the round trip is no longer than its wait, since loss looks the same. So it earns its carrier no time, and only makes the next dial listen for as long without repeating.
A handshake over TCP may take four times as long as its SYN's answer did, within 10 to 25 s.

These are the longest stalls of a chat in the simulator, in seconds, on `clean`, before and after. "Lost" means that the session expired or never started.

| Story | 2.2 s | 3 s | 4 s | 6 s |
|---|---|---|---|---|
| The round trip grows, with one relay over quic | 9, 2 | 278, 2 | lost, 2 | lost, 5 |
| The same, for 15 s only | 9, 2 | 33, 2 | 32, 2 | 35, 5 |
| It grows, with one relay over tls | 2, 2 | 3, 3 | 11, 11 | 15, 15 |
| A new client, with one relay or four | 12, 12 | 17, 17 | lost, 26 | lost, 70 |

At 2.2 s a lone tls carrier was abandoned 94 times in 330 s, and is now abandoned 5 times. Real programs with one relay carried the chat through 330 s at 4 s. A new client with no UDP had its session after 22 s.

## What lost

At first every spread-out dial of an outage listened for 10 s. A parked flow cannot probe beside a dial, so over 30 seeds the scorecard's `blackout` went from 1.6 to 2.3 s at p90, and `blackout-nat` from 4.4 to 5.8 s.
Only a client with no parked flow listens that long now, and both rows are as they were. `deadline` went from 11.2 to 14.4 s, well inside its range of 9 to 60 s. No other row left its own range.

## What more seeds showed

The stories first ran one seed. A tester, a model, ran eight and found four more faults.

| Fault | Cause | Fix |
|---|---|---|
| A session whose exit had died did not fail over for minutes, in 7 of 9 runs at 3 to 8 s. | With nothing coming it fell idle, and its quic carriers took turns. A turn passes only once the others have had all their pings answered, which on such a link they never have. So no carrier had the turn, and no Hello left. | The turn goes to a carrier that is still pinging. Its flow is sending anyway, so the limit of six is not touched. |
| At 6 s a spare's dial failed although its relay answered. | A link that has just become slow looks congested, and that cut the dial's wait to 4.4 s. | Every dial but a last call's waits for the known round trip. Only an outage's dials did. |
| At 8 s with no UDP, the client tried quic four times a minute for ever. | The blame was due at 10.5 s, and the dial had ended at 10 s. | The blame comes just before the time-out, if an answer could have come by then. |
| A lone tls carrier was abandoned during a failover at 4 s, which cost a dial. | Its pongs paused for 2.2 s, probably because the questions filled TCP's window, and each pong earned it only 1.5 s. | A pong on tls earns the full 2.7 s. A freeze on such a link is therefore noticed 1.2 s later than it was. |

Before these fixes, real programs carried a chat while the round trip went through 2, 0.04, 5, 0.04, 8, 3 and 0.04 s. The eight runs had one relay or four, UDP or none, and no loss or 10%.
No byte was wrong, no minute had over six flows, and the longest stall was 14.6 s. A freeze afterwards was noticed within 2.6 s.
Two runs with the fixes, four relays and 10% loss kept the same promises. Their longest stalls were 21.5 s over quic, just after the jump to 8 s, and 9.2 s over tls.
The missing failover showed only in the simulator: one real run at 4 s failed over after 31 s without the fix, and one after 32 s with it.

## What is left

- When the round trip jumps, TCP times out until it has measured the new one. A lone tls carrier then stands for up to four round trips.
- Beyond 4.4 s a new client's first dials are too short, and the limit of six holds back the next for up to a minute. Beyond about 8 s no dial succeeds, though open carriers go on.
- After a jump to 8 s, the dials of the first seconds can use up the minute's places. Spare carriers then may not send, and are closed once a NAT would have forgotten them.
- At 2.2 s a tls carrier still has only 3 s, and a pause in a failover can cost a dial. The first request after a failover over tls can take two round trips.
- An idle session on a very slow link, or a slow and lossy one, hardly stops pinging; see below.

**Tests.** `internal/pilot/slowroute_test.go` has each story for both kinds, for one relay and four, at 2.2 to 8 s. `internal/carrier/endpoint/slowlink_test.go` has the real handshakes.

## An idle session that never stopped pinging

An idle carrier's exchange ends when its last ping is answered. From a round trip of about 0.9 s, retries must leave before the first answer can come, so some ping was always on its way.
Once a pong has come, the carrier now waits for the answer to its last ping. These are the packets of two idle minutes, before and after. A quick link sends 37.

| Round trip | quic | tls | quic at 20% loss |
|---|---|---|---|
| 0.9 s | 548, 93 | 84, 82 | 1,702, 1,586 |
| 1.3 s | 104, 104 | 2,913, 211 | 2,305, 2,494 |
| 2.2 s | 3,435, 355 | 2,913, 347 | 2,465, 2,385 |
| 3 s | 421, 395 | 1,317, 202 | 1,845, 1,824 |

A lossy link is left as it was. There the last ping is often lost, and beyond 1.3 s no retry could be answered within the three seconds, so each such loss would fail a sound carrier. Sending the last ping in copies was not tried.

At 3 s over quic there is a second cause. The client wants a spare, and that dial waits both for a fresh pong and for no ping to be on its way, so it pings for ever and never dials.
We let such a wait rely on the pings that had left already. The pauses then grew from 0.4 to 2.9 s, but the packets rose to 548, and to 827 at 2.2 s. That was not kept.

**Tests.** `TestAnIdleSessionOnASlowLinkStopsPinging`, and `TestAnIdleSessionOnAVerySlowOrLossyLinkStopsPinging`, which is expected to fail.
