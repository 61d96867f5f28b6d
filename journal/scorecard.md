# The scorecard

## The problem

The client's policy was tuned on three seeds and a median. Both hid its tail: a lucky client was at the floor, while one
whose relays were blocked in its first minute stood still for half a minute. Fixes also broke each other, since each was
judged only by the story that it was written for.

`larchway lab scorecard` runs every fault over hundreds of seeds, and compares the result with a saved card.

## Choices

| Choice | Why | Instead of |
|---|---|---|
| The simulator | A run costs about 0.2 s of one core, so a row of 200 seeds takes seconds. | Real processes, at a minute or two a run |
| Each row on its named network, and on one that each seed draws | Drawn: 3 to 40 Mbit/s, 20 to 400 ms, 0 to 40% loss in bursts or not, an MTU, and no UDP one time in eight. d55d350's idle request and failover were much worse there. | Named profiles alone, which invite tuning |
| What never finishes is infinite | A run waits three minutes for what began, which outlasts a penalty. | Dropping it, which drops the slowest |
| A range for each figure, by drawing whole runs again | One stall delays many fetches, so fetches are not independent. A change is called better or worse only if the ranges part. | A bare percentile: `newcomer-busy` read 31% on 16 seeds and 22% on 200 |
| The fault comes at a random age | The same block costs 4 s after the first minute and 30 s within it. | A settled client, which is what the tests had |

A stall is the longest silence of a stream that is fed ten times a second, so it is timed from the fault and is never under 0.1 s.

## What the simulator had to learn first

**The driver.** It had a copy of the client's loop, and told the pilot of a lost address by itself. With the real driver, a move's
median stall is 2.8 s and not 2.3 (that on 16 seeds), and a route that moves to another uplink is seen not to be noticed at all.

**TCP that loses segments.** The old model lost nothing at random and shook hands in one round trip. The new one has selective
acknowledgements that can be lost, loss detection by later segments, the carrier's timer limits and trailing messages, and a window that follows delay.

| On `tcp-only` | Old model | New model | Linux |
|---|---|---|---|
| A fetch a second: p50, p99 | | 0.79 s, 1.8 s | 0.70 s, 1.1 s |
| Beside a download and a call: p50, p99 | | 1.5 s, 6.1 s | 1.8 s, 3.5 s, with pages too |
| Launch to first fetch, p50 | 3.15 s | 7.2 s | |
| Sessions that expire in a blackout of 295 s | 0 of 60 | 4% of 300 | |

The first two rows are from 8 seeds, before segments carried acknowledgements. So the middle is about right, and the tail is somewhat long.
Those acknowledgements mattered: without them a lost bare one caused a resend after the reply had come, and the checker
timed an idle carrier's freeze from that resend.

Many stories of the pilot time a dial to within a second, and failed by the handshake's losses alone. They keep the lossless
model (`SureTCP`), as do two of the simulator's tests. One of those is at 45% loss, where a new lone tls carrier made no progress
for 5 s in 3 seeds of 40. Scenarios and the scorecard use the lossy one.

**Still kinder than life:** a quic handshake needs only one of three packets each way. `launch` reads 1.8 s at p99, where real processes took 4.0 s.
Judge that row by its change, and the goal with real processes.

## The card of d55d350

    larchway lab scorecard --networks both --seeds 300

This is the lab of 43c974c on the tunnel of d55d350, with the driver moved to its package. `launch`, `launch-tcp` and `newcomer` had 1,000
seeds, and `newcomer-busy` 200. Times are in seconds, and `p99>2s` is a percentage of clients. The last three columns are means for a run, named / drawn.

| Row | Figure | Named network | Drawn networks | Dials | False alarms | Penalties |
|---|---|---|---|---|---|---|
| `calm` | fetch p99, alarms mean, dials mean | 0.23, 0, 0 | 1.90, <0.01, 0.29 | 0 / 0.29 | 0 / <0.01 | 0 / 0 |
| `launch` | fetch p99 | 1.83 | 9.86 | 4.00 / 4.13 | 0 / 0 | 0 / 0 |
| `launch-tcp` | fetch p99, fetch p50 | 18.0, 7.22 | 19.1, 4.10 | 4.79 / 4.93 | 0 / 0 | 0 / 0 |
| `newcomer` | p99>2s mean, fetch p99, fetch p99.9 | 18.9, 3.06, 22.3 | 28.1, 61.2, never | 10.5 / 10.5 | 0 / 0 | 0 / 0 |
| `newcomer-busy` | p99>2s mean, fetch p99, fetch p99.9 | 22, 4.79, 21.8 | 30.5, 32.9, 71.1 | 10.5 / 10.5 | 0 / 0 | 0 / 0 |
| `blocked` | stall p90, stall p50 | 4.37, 4.04 | 9.03, 4.24 | 3.59 / 3.22 | 0 / <0.01 | 0 / 0 |
| `blocked-early` | stall p90, stall p50 | 48.2, 29.7 | 48.4, 29.3 | 1.24 / 1.14 | 0 / <0.01 | 0 / 0 |
| `blocked-8` | fetch p90, stall mean | 52.3, 33.7 | 52.4, 33.7 | 3.64 / 3.47 | 0 / <0.01 | 0 / 0 |
| `blocked-10` | fetch p90, stall mean | 96.4, 63.6 | 95.4, never | 3.14 / 3.19 | 0 / <0.01 | 0 / 0 |
| `blocked-one` | stall p99, dials mean | 0.25, 0.79 | 1.16, 0.70 | 0.79 / 0.70 | 0 / <0.01 | 0 / 0 |
| `blocked-idle` | request p99 | 1.56 | 2.11 | 0.40 / 0.36 | <0.01 / 0.01 | 0 / 0 |
| `held-blocked` | stall p90, stall p50 | 4.67, 4.11 | 8.61, 4.24 | 3.52 / 3.27 | 0 / <0.01 | 0 / 0 |
| `udp-blocked` | stall p90, stall p50 | 52.3, 17.8 | 48.2, 11.4 | 3.60 / 3.11 | 0 / <0.01 | 0 / 0 |
| `tcp-reset` | stall p90, stall p50 | 50.2, 32.0 | 48.9, 30.0 | 1.91 / 1.91 | 0 / 0 | 0 / 0 |
| `delay-spike` | dials mean | 0.03 | 0.17 | 0.03 / 0.17 | 0 / 0.01 | 0 / 0 |
| `blackout` | recovery p90, recovery p50 | 3.49, 1.33 | 4.85, 1.34 | 1.14 / 1.21 | 0 / <0.01 | 0 / 0 |
| `blackout-nat` | recovery p90, recovery p50 | 3.11, 1.36 | 7.25, 1.48 | 0.76 / 0.91 | 0 / <0.01 | 0 / 0 |
| `blackout-nat-first` | recovery p90, recovery p50 | 47.9, 1.84 | 44.6, 2.05 | 0.82 / 0.96 | 0 / <0.01 | 1.14 / 0.97 |
| `deadline` | expiries mean, recovery p90 | 0.01, 10.9 | 0.02, 14.1 | 2.50 / 2.43 | 0 / 0 | 0 / 0 |
| `deadline-tcp` | expiries mean, recovery p90 | 0.04, 10.4 | 0.04, 12.2 | 2.70 / 3.53 | 0 / 0 | 0 / 0 |
| `sleep` | recovery p90, recovery p50 | 0.63, 0.37 | 1.42, 0.45 | 2.11 / 2.10 | 0 / <0.01 | 0 / 0 |
| `nat` | stall p90, stall p50 | 0.33, 0.20 | 1.08, 0.37 | 4 / 4.12 | 0 / <0.01 | 0 / 0 |
| `nat-early` | penalties mean, stall p90 | 1.30, 148 | 1.03, 146 | 5.07 / 5.07 | 0 / 0 | 1.30 / 1.03 |
| `move` | stall p90, stall p50 | 3.35, 2.81 | 5.84, 2.90 | 2.87 / 3.04 | 0 / <0.01 | 0 / 0 |
| `route` | stall p90, stall p50 | 42.9, 9.96 | 42.9, 11.7 | 0.76 / 0.78 | 0 / <0.01 | 0 / 0 |
| `dead-uplink` | stall p90, stall p50 | never, never | never, never | 0 / 0 | 0 / <0.01 | 0 / 0 |
| `dead-uplink-launch` | fetch p90, fetch p50 | never, never | never, never | 0 / 0 | 0 / 0 | 0 / 0 |
| `late-route` | recovery p90, recovery p50 | 28.6, 18.3 | 30.9, 21.2 | 0.56 / 0.56 | 0 / 0 | 0 / 0 |
| `throttled` | half-rate p90, half-rate p50 | never, never | never, never | <0.01 / 0.25 | 0 / <0.01 | 0 / 0 |
| `throttled-udp` | half-rate p90, half-rate p50 | never, never | never, never | <0.01 / 0.02 | 0 / <0.01 | 0 / 0 |
| `slow-link` | dials mean | 0.36 | 0.56 | 0.36 / 0.56 | 0.01 / 0.11 | 0 / 0 |
| `chat` | MB/hour mean, request p99 | 8.17, 0.11 | 8.47, 0.76 | 0.01 / 0.57 | 0.01 / 0.02 | 0 / 0 |
| `exit-kill` | recovery p99, call-gap p99, failed mean | 2.07, 2.07, 5.56 | 6.23, 5.50, 5.46 | 0 / 0 | 0 / <0.01 | 0 / 0 |
| `exit-power` | recovery p99, call-gap p99, failed mean | 2.63, 2.59, 5.59 | 6.23, 4.16, 5.43 | 0 / <0.01 | 0 / <0.01 | 0 / 0 |
| `exit-pause` | recovery p99, call-gap p99, failed mean | 2.63, 2.59, 5.59 | 6.23, 4.16, 5.43 | 0 / <0.01 | 0 / <0.01 | 0 / 0 |
| `exit-kill-idle` | recovery p99 | 2.66 | 4.37 | 0 / 0 | <0.01 / 0.01 | 0 / 0 |
| `exit-pause-idle` | recovery p99 | 2.55 | 5.65 | 0 / 0 | <0.01 / 0.01 | 0 / 0 |
| `exit-unreachable` | recovery p90, recovery p50 | 42.1, 41.6 | 43.2, 42.1 | 1.59 / 1.43 | 0 / <0.01 | 0 / 0 |

Of the 13,400 runs on named networks, 1,934 broke `recovery.first`, 1,541 `recovery.steady`, 300 `P3.reach` (all of `exit-unreachable`), 3 `P4.progress`
and 1 `P5.apart`. On drawn networks `P4.progress` broke in 110.

A newcomer's share of 19% is above the 11% that real processes gave over 111 seeds. This user begins at the session's first moment, which may be the reason.

## One schedule for chaos and the simulator

A chaos run's faults and its users' activities are data (`internal/lab/schedule`), and `lab chaos --simulate` plays the same seed on the virtual
clock: 30 clients for three minutes take 5 s of one core. Packets interleave differently, so it repeats the schedule and not the real run.
The simulator's own scenarios keep their planner, because it aims at whichever exit and relay a client is using, which a plan drawn beforehand cannot know.
