# Running exits and relays to completion

On `lossy` a gigabit cost an exit 54 CPU-seconds a GB. Every session woke a thread for a packet or two, and every connection had
two goroutines. The goal was 0.3 of that, and half at a relay, with the fetch p99 within 3%.

All figures are from shared AMD EPYC virtual machines over loopback, whose speed varies by a third from one minute to the next.
Compare only figures in one table. Where a change was small, it was switched on and off every 40 ms inside one run.

## The roofline

At 1 Gbit/s of the swarm's mix, with bulk in runs and cheaper calls, an exit does this each second:

| Work | Count | µs each, with everything in the cache | Cores |
|---|---|---|---|
| Seal a packet twice | 216,000 | 0.68 | 0.15 |
| Send a run, and each further packet in it | 42,000; 174,000 | 4.8; 0.1 | 0.22 |
| Receive and open a packet | 27,000 | 1.1 | 0.03 |
| A call's datagram, out and in | 11,500 | 5.6 | 0.06 |
| Reads, repair and connects | | | 0.06 |

That is 0.52 cores, or 4.2 s a GB, with the sessions' logic free. It is not free: there are also 79,000 turns a second.

## The design

A loop looks at its sockets and timers once a tick. It reads the trunks first, then gives each session that has work one turn, and
flushes one outbox for up to 32 turns. A second worker joins when a task has waited a millisecond, and leaves when none waits.

| Choice | Other option | Why |
|---|---|---|
| One queue and wheel for all workers; a session keeps its mutex | Each loop owns its sessions | A session's four carriers arrive on different sockets, so owners would copy most input to each other, and sessions would have to move as load shifts. Ownership's gain is a warm cache, but by our estimate a busy core streams its whole second-level cache every 2 ms. Not built. |
| Sockets leave the runtime's poller | Sleep for a tick and then read as usual | The runtime wakes a thread for every arrival, whether or not anybody waits for it. |
| Sleep on a timerfd inside the runtime's poller | `time.Sleep`; a blocking system call | The first rounds up to a millisecond. With one core, the second keeps handshakes waiting until the runtime takes the core back. |
| Ticks only for a crowd: 12 parties, and more events than ticks | Always | One fast transfer has few wake-ups to save. |
| Dials keep a goroutine | Connect in the loop | 2 to 5% of the profile, against a second copy of address racing. |

## Each change by itself

| Change | Measured on | Before | After |
|---|---|---|---|
| The loop, and destinations as state machines | exit, 2,000 sessions, one run each | 62 s a GB | 45 |
| Bulk in runs, relays on a loop, and standby writes every 3 ms, together | the same | 45 | 33 |
| Collect garbage by its rate, not at 12% | the same, and the collector's share of the profile | 33; 14% | 30; under 3% |
| Prefetch a session before its turn | time in turns, switched within a run | 1 | 0.91 |
| Prefetch its bindings too | the same | 0.91 | 0.92 |
| A tick of 0.5 ms, not 1 | CPU, switched within a run | 1 | 0.98 |
| Help after 1.5 ms, not 0.5 | the same | 0.98 | 0.92 |

Help now comes after 1 ms, since that wait is also a request's. The bindings are prefetched because a turn has since come to read them.

## Results

Old and new ran alternately, three times each. "New" has the session's cheaper packets too.

    larchway lab swarm --sessions 5000 --relays 40 --exits 2 --spares 1 --exit-cores 8 --traffic 1.15 --fetch-gap 10s \
        --ramp 16s --settle 20s --quiet 16s --profile lossy

| | Old | New | Goal |
|---|---|---|---|
| Exit at 1 Gbit/s, on 32 cores, s a GB | 54, 52, 49 | 26, 22, 22 | 0.3 of old; **missed**, at 0.44 |
| Fetch p50, ms | 245, 224, 224 | 238, 233, 233 | |
| Fetch p99, ms | 416, 291, 327 | 1,486, 1,018, 285 | within 3% |
| Exit at 400 Mbit/s (2,000 sessions, 5 relays, a fetch every 4 s), on 16 cores, s a GB | 66, 59, 59 | 23, 22, 24 | |
| Relay at 140 Mbit/s in those runs, s a GB | 18.1, 17.7, 17.8 | 10.4, 10.2, 10.9 | 12; half was **missed**, at 0.59 |
| Fetch p99 in those runs, ms | 321, 358, 334 | 253, 268, 282 | within 3% |
| One download on an open link, Gbit/s, two runs | 3.89, 3.91 | 4.18, 4.55 | no less |
| One upload | 2.27, 3.44 | 3.18, 3.76 | no less |

In the first two new runs at 1 Gbit/s thousands of carriers were dialled again, calls were 85 to 93% on time, and streams stood still for 5 or 6 s.
The lab then ran its clients in fewer processes, and other swarms showed the same when those were nearly full. With today's default, four more runs
of the new product had a fetch p99 of 263 to 274 ms, calls over 99.3% on time, and 26 s a GB on a busier host. So the lab is the likely cause, but that is not proved.
Those runs logged the loop's slow turns: when all 5,000 sessions leave at once, input waits up to 115 ms.

At light load wake-ups still rule, and the gain is smaller. These are 500 sessions and 76 Mbit/s on 8 cores, one run each:

| | Exit's cores, old | New | Fetch p50 and p99, old | New |
|---|---|---|---|---|
| `lossy` | 1.23 | 0.80 | 222, 365 | 227, 250 |
| `clean` | 1.01 | 0.70 | 218, 233 | 222, 240 |
| `hostile,burn-every=0` | 1.19 | 0.66 | 222, 302 | 224, 263 |
| `tcp-only,loss=0` | 0.95 | 0.64 | 213, 227 | 218, 248 |

Not measured: the limit on 8 cores, since the lab needs six cores for each of the exit's, and 400 relays, whose processes alone filled the machine that we tried.

## Wrong guesses

- **That wake-ups were most of it.** With them gone the profile was flat, and a packet still cost 17 µs. What is left is memory: a turn
  touches 8 KB of a session on many pages, none of it in the cache, and the kernel's sockets are as cold. So a turn costs about the same
  whether it sends nothing or eight packets, and 40% send nothing, mostly after a receipt or a call's packet. Calls are a third of the CPU.
- **That an exit makes little garbage.** It made 42 MB a second, and half of that was pools refilling after each of four collections a second.
  Collecting less often left 18. The price is memory under load: a peak of 620 MiB against 455 for 5,000 sessions, inside the budget as before.
- **That a longer tick saves CPU at an exit.** Once a core is busy it hardly sleeps, and the tick only adds to a fetch, about five times over.
  A relay at 42 Mbit/s does sleep, and there 0.5 ms cost 0.17 cores against 0.14, so it keeps 1 ms.
- **That huge pages would be worth code.** With them on for the whole machine the exit took 10% less. Having the exit gather its own heap
  (`MADV_COLLAPSE`) gave 19% between two runs, but 5% before and after within one, in which fetches also stalled for a second. [Asking for them beforehand](cheaper-turns.md) did pay.
- **That an exit calls itself swamped too early.** Raising the limit from 25 ms to 80 was no better in one run.

## Overload

This has since been replaced by [rations](rations.md). Urgent turns go first, bulk gets one in eight, and input never gets more than half of the time while others wait. Bulk may queue for 20 ms before
it is made to rest, so the cores stay full where resting used to cost a quarter of the goodput. A session has one place in the queue however many
packets it is sent.

| One core, 2,000 sessions on `lossy`, one run each | Carried, Mbit/s | Fetch p50, p99, ms |
|---|---|---|
| about 480 Mbit/s wanted | 389 | 260, 704 |
| about 820 | 455 | 348, 940 |
| about 1,030 | 393 | 473, 2,395 |

No session was lost. Beyond twice the capacity, pages and calls fill the core by themselves, and single streams stood still for 5 to 10 s, which
breaks `P4.progress`.

In `lab swarm hogs` the others' fetch p99 was at first 2.2 to 5.0 s, against 1.7 s for the old product. We blamed the machine, wrongly: narrow streams let the hogs
[use up the source ports](fair-shares.md#source-ports).
