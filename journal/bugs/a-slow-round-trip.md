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

## What is left

- When the round trip jumps, TCP times out until it has measured the new one. A lone tls carrier then stands for up to four round trips.
- Beyond 4.4 s a new client's first dials are too short, and the limit of six holds back the next for up to a minute. Beyond about 8 s no dial succeeds, though open carriers go on.
- In a second seed, a spare was replaced needlessly at 8 s, and a failover over tls cost a dial at 4 s and a stall of 5.03 s at 3 s. We have not traced these.

**Tests.** `internal/pilot/slowroute_test.go` has each story for both kinds, for one relay and four, at 2.2 to 8 s.
