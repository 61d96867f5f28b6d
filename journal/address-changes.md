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
on purpose, with a change about every two minutes among its other faults, and [finds these](figures-of-d55d350.md#the-simulator).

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
waiting all carriers spoke after 0.4 s. Three of the 600 runs failed again, and [we later went back](#a-quick-request-or-one-flow-at-a-time).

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

## Hearing of the change sooner

Pongs told of a change after a second or more. In 5,000 runs of `censor` and `chaos`, 34 had a seventh dial, and we had put them
all down to coincidence. Having the relay speak up at the first packet from a new address left 14. That message is also the
challenge that RFC 9000 asks for, which the relay had lacked.

Our first version gave an unproven address 16 packets in 2 s and then dropped the carrier, and the changelog said that an older client would be slow for
10 s. Nobody had run one. Its gate was full of the four moved flows, so 76 of its 85 fetches failed. One budget for the whole relay lets it
work, and bounds a forger better, since carriers cost nothing to open.

Reading those 14, and then each new batch, showed that most were bugs and not coincidences:

| Seen | Cause |
|---|---|
| Flows were charged at the change and moved 25 s later. | The session fell idle in between. A flow that has not moved is now closed, and one that may have is pinged. |
| Four exposed flows were forgotten at a change of network. | That was taken to explain a silence that was 20 s old. |
| Carriers on trial were excused as frozen, though a proven one had stopped with them. | The excuse was worked out afresh after the proven one was closed. |
| An idle client's turns made a seventh flow. | They kept the gap, and never asked the gate. |
| The sixth dial of a minute repeated itself for 10 s, and moved. | It now stops after its turn. |
| A new client in a blackout showed three flows at once, in 29 of 30 runs. | Its dials overlapped. This was half of all that real processes broke. |

About 1 run in 1,000 still fails. A third of those are a new client's first dial on a network that blocks UDP. Counting that one twice
would leave three tls carriers and not four for the first minute, for every such client, against a window of 1.6 s once in a client's life.

Dialling one at a time has a price. Where UDP is blocked, a first fetch takes 3.1 s and not 1.9; on `lossy` its p99 went from 2.4 to
4.1 s with real processes. A tls dial that had to repeat itself counts twice until a pong shows an address known before, so a new client on a lossy
network with no UDP often has three carriers for its first minute. Our first version also gave a tls dial 3.3 s and tried UDP twice more before the next. The simulator, whose TCP
loses nothing, was content. A real client at 30% loss had no carrier for 45 s.

## A quick request, or one flow at a time

One test wanted an idle client's request answered within 0.7 s though its first carrier is blocked. Another wanted no two flows
within a second if the address has changed in a blackout. With four quic carriers no client passes both, since until an answer comes it sees the same in each. We had
settled that once by loosening the second test, which was the wrong way round, and an hour of chaos kept failing for it.

| With a user waiting, if the first carrier is silent | Wait with one, two, three of four blocked (`clean`, p90) | Runs that break P5, of 2,000 | Clients that break it in an hour of chaos |
|---|---|---|---|
| All speak after 0.4 s, and go on | 0.65, 0.79, 0.93 s | 12 | about 7 |
| All speak for a moment, and one goes on (a03aba5) | 0.65, 0.79, 0.93 s | 4 to 12 | 2 to 4 |
| Turns, each as brief as loss allows (shipped) | 1.3, 2.4, 3.5 s | 1 | none traced to this cause |

We built the turns (d9f8a1c), took them out for the middle row because of the first test, and put them back. The middle row had only made
the failure rarer, so that any change which reshuffled the seeds could turn the second test red. A promise outranks a figure. The first test's limit is
now 1.4 s for that one carrier, and the design's "the next data goes out on all live carriers" no longer holds.

The cost is real. After a mass blocking, an idle user's first request misses the goal of 1 s. With three of four carriers blocked and
30% loss, about 1 in 100 waits over 5 s. A tls carrier could vouch for the address at no risk, since TCP survives no change of it, and would pass
both tests. But one of the four places would always go to the slower kind, and we have not built or measured that.

## The list that never arrived

A run that ended with the client locked out had been back three times, each on a carrier that froze, and had never learned its new relays. The
list is three packets. The client's 150 waiting requests spent the allowance a round trip after the join, before a lost page could be sent again.

Limiting what the exit has in flight made it worse: the list then took two round trips. What works is for the Welcome to say that a list is waiting, and for both ends
to hold their streams back until it has arrived. The first carrier now brings it in 194 of 200 runs, where it did in 64. No other resume is delayed.

## The promise is changed

Since no client can keep the limit for flows that a NAT moves, the promise now excuses them, narrowly. A flow is excused if the NAT changed the
address, and it reappears within 30 s and before the client gives up its last carrier: at most four for each change, or one in an idle session.
Excused flows still count against later dials, except a dial within a second of the first of them, and the dials of an outage. In return the client
promises to recover: with room, it dials within 1.5 s of losing its last carrier, and then every 30 s.

That removed the price in the first table of this page. The flows that were in use no longer hold back an outage's dials, and a blocking in the
first minute costs 2.2 s and not 30. An idle client's request goes out on all carriers again, and its test's limit is back at 0.7 s.

The new price is paid where a censor punishes a seventh flow and the address really has changed (200 seeds, penalties of two minutes):

| | Before | Now |
|---|---|---|
| The address changes in the first minute on `hostile`: penalties a run | 1.3 | 1.9 |
| ... stall, p90 | 148 s | 178 s |
| It changes just as a blackout begins: penalties a run | 1.1 | 4.7 |
| ... first fetch after the blackout, p90 | 48 s | 128 s |

The moved flows bring the first penalty in either design. Now the dials that the client has promised each renew it.

Still one flow sends at a time in an idle session and in an outage, since nothing excuses four there. The limit itself is broken in about 4 of
1,000 runs of `censor` and `chaos`, which change the address every two minutes or so. Those that we read needed two changes in one outage, or a
change during a new client's first two dials. We could count those two twice, at the cost of a carrier for every new client where UDP is blocked.

## Reading the runs that still broke it

We had put the last failures down to coincidence. Read one by one, most were flows that sent without being counted.

| Seen | Cause, and what changed |
|---|---|
| An idle session showed two moved flows within a second. | A carrier whose turn was cut finished its pings beside the next, and a failed one had its retrial beside both. Now a turn ends before the next begins, and a retrial is a turn. |
| A seventh dial, a minute after a change. | A dial that was answered within a second was taken not to have repeated. A quic dial repeats after 0.3 s. |
| A spare's dial, the sixth of its minute, repeated for 10 s into an outage. | It now ends before its first repeat, unless a reset began the outage. Without that exception `tcp-reset`'s p90 went from 8 s to 44. |
| A parked flow that answered the exit's packets was moved. | Those pings were not counted. |
| A restarted client had room and did not dial. | Its saved gate held flows that might have moved as if they had. `gate.json` now says which those are. |
| Two changes in one outage moved the probing flow twice. | See below. |

A flow that probes unanswered can be moved any number of times, so only a client that never probes is safe. We tried three rules (200 seeds):

| A probing flow needs | First fetch after a blackout, median and p90 | `blocked-10`, fetch p90 | P5 broken, in 32 simulated chaos runs of 100 clients |
|---|---|---|---|
| One free place | 1.2, 3.5 s | 70 s | 15 |
| Two, which dials must leave it | 2.0, 19 s | 72 s | 7 |
| Two, but dials may take them (kept) | 1.5, 5.3 s | 60 s | 8 |

With a full gate, a parked flow still answers the exit's packets if a user is waiting. A change in that one round trip is then a seventh flow. When we
forbade it, a new client that met a blackout of 6 s waited out its first minute.

Of 9,600 runs of `censor`, `chaos` and `outage`, 22 broke P5, and now 4 do.
