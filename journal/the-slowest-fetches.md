# The slowest fetches

## The problem

On `lossy` a fetch takes 0.21 s, and one whose repair fails takes 0.35 or more. So the p99 is a step: it is good while under
1% fail. A long run of a busy session was well inside that. We looked for the users who were not, with `lab model --pool`
on the jobs `newcomer`, `occasional` and `lost-path`, and on 40 to 60 networks drawn at random.

## Each change by itself

| Who | Cause | Change | Fetch p99, ms |
|---|---|---|---|
| A new session on `lossy` | Its first few dozen packets were lucky, and repair was sized for them | The estimate errs high, by a margin that falls as 1/n | 384 → 297; 278 with twice the margin |
| A new session at 2% loss | It saw no loss, and stopped repair | Loss counts as at least 2/n, up to 3% | 360 → 245 |
| Anyone at 0.2% loss | No repair was sent under 0.5%, but a fetch has 14 packets | A mean over 4,000 packets, and repair from 0.05% | 340 → 228 |
| A fetch just after a path has died unnoticed | A quarter of its packets went there | Short flights keep to paths that have just worked; if none has, repair covers one dead path | 21 to 32% waited a round trip, now 3 to 4% |
| Loss in bursts of 4, beside a download | Burstiness took 128 packets and more to show | It is also read from the packet after each lost one | 343 → 317; p99.9 1,242 → 405 |
| Slow links with shallow buffers | The tolerance was about the buffer's depth | A third of a depth that has overflowed | 368 → 358, geometric mean of 60 networks |

The margin kept is 1.7 times the first. A newcomer's first three seconds cost a tenth more bytes for it, and a fifth on a clean link.

## How rarely a short flight may fail

| Risk for each flight | Main job p99.9, ms | Its wire / payload | Newcomers' p99.9 | Occasional p99, 60 networks |
|---|---|---|---|---|
| 0.2% | 370 | 1.767 | 409 | 370 |
| 0.07% (kept) | 283 | 1.788 | 381 | 350 |
| 0.02% | 258 | 1.810 | 312 | 348 |

The price is highest where the link is already full: over 40 random networks, many too slow for the main job, its download lost 7 to 10%.

## What did not work

- **More repair in fades.** With 30% of the time lost in fades of 50 ms, the p99 is 0.95 s. Three whole copies of each short
  flight, spread over a round trip, gave 0.84 and cost a tenth of the download; at 5% they made it worse. This stays the weakest case.
- **Only the new measure of bursts.** It misses mild ones: at bursts of two, calls were late 1.0% of the time and not 0.4.
- **Sending pages by the quickest path.** It is right for routes of unlike length, where pages took 1.22 s on any path and
  0.73 on the shortest. But judged by the smoothed round trip, with four relays of 5 Mbit/s, they moved in a herd from one
  queue to the next and took over 10 s at p95. They go by the least round trip. That trace also showed all four weights sinking
  together, below the level at which a path's loss is counted, so that the estimate stuck at 57%.

## A slow uplink

More certainty had a price that the named networks hid. With 1 Mbit/s up, the main job's p99 went from 0.8 s to 2.6, since
requests and their copies filled the link. A call's repair now counts against the budget, and the risk is 0.5% once that is
in debt: 1.8 s, and 1.3 over more seeds. A trace then showed the background loss at 12% on a link that lost 30%. Only stretches that raised no alarm
were counted into it, and the sender dipped for a policer. Counting all of a light sender's packets gave 0.9 to 1.0 s.

With 700 kbit/s up and 40 ms, the job is more than the link carries. Giving less repair to a flight that others wait behind,
and a fifth of the rate at most to a call, took the p99 from 7.0 to 4.4 s. It was 2.5 before any of this.
Thinning all repair sooner made it 20.

Counting bytes by kind then showed the call taking 65 of the link's 87 KB/s. A full link's drops look like bursts, bursts call for
packets of repair alone, and those were outside the call's fifth. They now count against it, and are not sent while a short flight waits.
Fetch p50 / p99 in seconds, over 12 seeds of 40 s:

| Uplink, on `lossy` | Before | After, with the changes to [reinjection](standing-streams.md) |
|---|---|---|
| 1 Mbit/s | 0.27 / 0.79 | 0.26 / 0.65 |
| 700 kbit/s | 0.38 / 1.8 | 0.34 / 2.1 |
| 700 kbit/s, 40 ms | 0.46 / 4.4 | 0.25 / 2.3 |

At 700 kbit/s the p99 is set by a run or two: it was 1.1 s over the first eight seeds. A share of 0.16 or 0.12 cost the call
up to 1.5 points and gave no steady gain. Leaving the call out of the budget for all repair made the median fetch two thirds slower or more.
