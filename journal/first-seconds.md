# A newcomer's first seconds

## The problem

A fleet on `hostile` had a fetch p99 of 255 ms once settled, and 1.6 to 1.9 s over its first 50 s, when everybody is new. A client is there for
40 s of those on average, so the slowest 1% are the fetches of its first 0.4 s.

## Who was slow

Each fetch of a swarm was matched with its client's events and the middlebox's. These are 800 sessions at 14 relays, which eight cores carry with room to spare,
with `--fetch-gap 500ms --traffic 0.1`. With 1,400 the machine was full during the ramp, and for a while we took that for a regression.

| Share of all fetches that took over 1 s; two seeds | Before | After |
|---|---|---|
| The first dial was good, but slow | 0.31, 0.24% | 0.03, 0.01% |
| It froze, and the second was good | 1.86, 1.98% | 0.95, 1.23% |
| The second froze too, being made before any exit had answered | 0.20, 0.22% | 0.11, 0% |
| The second froze too, since the fleet knew nothing yet | 0.28, 0.01% | none |
| The fetch came over 2 s after a good carrier | none | none |
| **Fetch p99** | **2.00, 1.84 s** | **1.02, 1.23 s** |

Validation and the loss estimate, which we had suspected, hardly appear: a fetch in a good carrier's first two seconds took 0.25 to 0.28 s at the median.

## The floor

A handshake and a join leave 6 to 10 KB of a freeze allowance, and a fetch brings 14 KB. So a carrier that freezes can deliver advice, but no fetch.
If a client can fetch from time T, the share of its fetches that wait over w is (T + 0.21 − w) / 40.

| | T for half of the clients | For the others | p99 |
|---|---|---|---|
| No loss, a blind first dial, and the second a second later | 0.2 s | 1.2 s | 0.61 s |
| The same with the gate's margins | 0.2 s | 1.28 s | 0.69 s |
| The first dial is known to be good | 0.2 s | 0.2 s | 0.21 s |

**So 300 ms is out of reach for a crowd that knows nothing, while dials are a second apart.** Only knowledge before the first dial would do. A client
that has run before has it, in its saved advice. An invite could carry it too, but its issuer does not know the user's network, and the invites of this
swarm are older than all that its fleet knows. That was not built.

## Where the rest went

The path of a client whose first carrier freezes, as means in seconds:

| | Floor | Before | After | By |
|---|---|---|---|---|
| Until the second dial | 1.08 | 1.24 | 1.13 | The gap ran from the first dial's answer. The carrier now says when the packet left that was answered. |
| Its handshake | 0.10 | 0.51 | 0.23 | [Nacks](handshakes-under-loss.md#nacks) |
| Its join, and the fetch that waited | 0.31 | 0.68 | 0.47 | The four below |

- **One Welcome for three Hellos.** Copies that came while the exit was reading the first drew nothing, so the join passed seven times in ten and not seven in eight.
- **The brake.** A sender whose receipts stop slows to a crawl until one comes, since the cause may be a throttle. On the new carrier each end so wasted a round trip.
  A join that is answered promptly after a total silence now releases it.
- **The frozen path's timeouts.** What had been sent there waited 0.3 s more, for a timer set from one sample. The same join now has it resent.
- **A second round of copies** of the Hello, when no path works. It was one at a time.

The last three apart, in the simulator's `newcomer` row, for the 45 of 400 clients whose first two carriers froze:

| From the good carrier's handshake, s | The first fetch ends | The last that was waiting |
|---|---|---|
| Before | 0.54 | 0.89 |
| The brake is released | 0.44 | 0.77 |
| And the frozen paths are relieved | 0.40 | 0.72 |
| And the Hello has a second round | 0.34 | 0.65 |

A launch on `lossy` with real processes went from 1.0 and 2.6 s (p50, p99) to 0.61 and 1.2 s.

The request could travel inside the Hello, under the old path's keys, and save 0.1 s more. But the exit would have to answer on a join that
no packet has confirmed, which a replayed Hello could then draw to another carrier. That was only weighed.

## A lone newcomer

The share whose p99 is over 2 s fell from 12.8% to 9.2% (1,000 seeds). It rose again to 11.1% with [the ledger](dial-gate.md), under which a first dial that
repeats holds a second place, and on networks drawn at random it has not moved (24% against 23, 400 seeds). The goal of 5% is below the floor. With six of twelve relays freezing, 4.0% of clients find at most one good
relay in six dials, and 3.0% find none in their first four, so that nothing works before 4.5 s. Together those are 5.6%. Another 6% get a good one with the fourth dial,
at 3.2 s. They have ten slow fetches on average where eight are too many, and would need to be 0.6 s sooner than a handshake allows.

## Blind dials with four providers

Where a provider blocks UDP or the first relay, the second dial is as blind as the first. With the four providers of [the large runs](the-fleet-on-hostile.md) such dials were
a tenth of all after the first, and 57% of them met a freeze. That alone is over the goal of 5%. Of those made after a session began, 5 to 6% did, most while the fleet was still cold.
Such a client now turns to TCP after 1.3 s and not 1.55, which takes 0.3 s off its launch.

One trace had a client wait 5 s with three dials in hand. Its third dial went to a blocked relay, its other carriers then froze, and nothing was left to show that
the link was up. While no carrier is trusted on a network that freezes, a spare's dial now gets only as long as a first one.

## Eight of twelve blocked

A fetch's p90 sits on a cliff, since about one run in seven finds no relay with its quick dials and waits half a minute. Over 1,000 seeds it was 11.9 s. We expected a gain from
stopping at three carriers in the first minute, to have three dials in hand and not two. It made that 16.9 s.
The ledger's stricter count has since made the two 18 and 31 s (600 seeds), and the first is now 23 s (1,000). A client with two dials in hand finds nothing one time in five.

## Other networks

Real handshakes on a route of 280 ms with 15% loss showed what neither `hostile` nor the simulator could. The repeats were timed as for 100 ms, a tenth of the handshakes
passed 27 KB, and a quarter of the clients lost their first Welcome to the freeze. Repeats now wait as long as the route can be, and that tenth starts at 16 KB (it was 14.7 before nacks).

| Fetch p99 of 700 newcomers, one run each | Before | Nacks as first built | Now |
|---|---|---|---|
| 280 ms, 15% loss, 3 Mbit/s | 4.9 s | 6.8 s | 4.5 s |
| 50 ms, 20% loss in bursts, a freeze after 25 to 30 packets | 1.29 s | 1.29 s | 1.19 s |

The middle column also had the ledger's first version, which held the second dial back for a second. With four providers, 1,000 sessions went from a p99 of 3.4 s and 22 failed fetches to 2.0 s and none.

## The whole fleet

The swarm of [the manual](figures-of-earlier-builds.md#the-fleet), on 32 cores, with the builds alternating; seeds 31, 32 and 33. The second has many other changes too.

| | 9fcb6a9 | 5f9f75c |
|---|---|---|
| First 50 s: fetch p99, s | 1.92, 1.66, 1.47 | 1.35, 1.24, 0.98 |
| Its p99.9, s | 3.5, 2.7, 3.3 | 2.2, 2.4, 2.1 |
| Settled p99, ms | 253, 260, 255 | 260, 263, 268 |
| Through the faults: p99, ms | 455, 446, 533 | 376, 376, 380 |
| Fetches that failed, at the kill | 10, 7, 4 | 11, 4, 5 |
| Dials after the first to a relay that freezes, % | 2.7, 2.2, 2.2 | 1.0, 1.0, 1.1 |

The settled p99 is about 8 ms worse in each pair, which we did not trace. Through the faults, a smaller run had 1.5% of fetches over 300 ms: 0.4 at the kill, 0.5 beside a
carrier that had just been burned, and 0.6 with no dead carrier at all. In the simulator one dead carrier of four costs a fetch nothing at p99, and two cost it a round trip at p97.
