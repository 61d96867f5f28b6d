# When a NAT changes the client's address

## The problem

To the censor, each old UDP flow is a new connection after such a change. The client learns of it only from a pong. Three
things went wrong, and we had filed them all under "nobody's fault":

- In 31 of 900 simulated runs the client's *own* dial was the seventh, as it had never learned of the flows that moved.
- A change near the end of a blackout broke the limit in 297 of 600 runs.
- A change under working carriers shows four flows within a round trip.

## Counting what may have happened

Each flow is *exposed* from the last ping that showed its address unchanged until its last packet. A dial must leave room
for the most flows that were exposed at any one moment. With a working carrier that costs a ping: the dial leaves on the
pong. In a total silence no pong comes, so four carriers leave two dials for the first minute.

That is a real price. All four carriers are blocked, with some of the other eight relays, on `lossy`; 100 runs each:

| Relays blocked, of 12 | Median wait, before | Now | Runs over 30 s, before | Now |
|---|---|---|---|---|
| 4 | 3.1 s | 3.2 s | 0 | 0 |
| 6 | 3.2 s | 3.2 s | 0 | 2 |
| 8 | 3.7 s | 5.8 s | 9 | 19 |
| 10 | 11 s | 63 s | 38 | 53 |

We pay it, since a line that drops and comes back on a new address is common, and the promise is the censor's count.

## Silences that have another explanation

Applied everywhere, the rule was ruinous, and each ruin became an exception.

| Silence | With the rule |
|---|---|
| A carrier freezes on trial | Runs of `hostile` with a stall rose from 26 of 400 to 36, many of 50 s. `all-freeze` made four dials a minute. |
| The machine sleeps or changes network | Within a minute of starting, it could not dial at all. |
| A new client's first dials race | With UDP blocked and TCP slow, it had no session for 69 s. |

In those cases a change of address would be a coincidence, so the flows are not counted. The simulator makes coincidences
on purpose, with a change about every two minutes among its other faults, and [finds these](../docs/lab.md#the-simulator).

Our first test for "froze" asked for 4 KB carried. It passed in simulation and failed with real processes, where a
handshake at 30% loss can use the whole allowance. A carrier that dies in its first 10 s now qualifies too.

## One flow at a time

In a blackout the scout and up to three handshakes were all repeating, so they reappeared together. They now take turns, a
second apart. What was left, about one run in 100, was a single handshake whose first repeat came 0.3 s after its first
packet and just after the change. Dials in an outage therefore wait a second before they repeat, as TCP does.

An idle client was worse: it could be 25 s into a blackout before it sent its keep-alive, on all four flows. After a lull
one carrier now goes first, with the traffic and a ping, and the others follow its pong. While it works, that adds no delay.

If it is silent, the others first took turns too. That passed 600 of 600 runs, and then a fleet showed the cost: after a
mass blocking an idle user's request waited 3 s at p99, against 0.4 s. So keep-alives still take turns, but with a user
waiting all carriers speak after 0.4 s. Three of the 600 runs fail again, each with a request that meets the change.

## Four flows at once

Could the count of six hold even then? Commit 5682d5a keeps recent dials plus live UDP flows within six.

| | Shipped | With that room |
|---|---|---|
| A silent change in the first two minutes shows over six flows in 60 s (100 runs) | 57 | 0 |
| `hostile`, a new client: fetch p99 | 0.27 s | 18.4 s |
| Runs with a fetch over 2 s, of 400 | 18 | 254 |
| Longest stall | 57 s | 57 s |
| Median time to two proven carriers | 10.5 s | 12.5 s |
| `lossy`: median time to four | 18.5 s | 68 s |

(On `hostile` most runs never have four proven at once, either way.) A new client needs all six dials to find two relays
that do not freeze before the first burn. We removed it. After the first minute the gate is mostly empty, and four
moved flows fit anyway.

The second apart cannot be kept by any useful design. A change may come between any two packets, so a client could turn
from one flow to another only after a second's pause, or after a pong for its last packet. It would have one carrier at a time.
