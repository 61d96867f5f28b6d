# A cheaper exit: what was left after the loop

[The loop](run-to-completion.md) left an exit at 0.44 of d55d350's CPU, where the goal was 0.3, or 16 s a GB. Its profile was flat: no function had over 6%.

## Where the time goes

At 1 Gbit/s and 5,000 sessions on `lossy` an exit handles 225,000 packets and 55,000 turns a second. The floor is [as before](run-to-completion.md#the-roofline), with everything in the cache and a receiver that need not be woken.

| Work | Share of the profile | s a GB, of 18.5 | Floor |
|---|---|---|---|
| Choosing and filling packets, repair included | 19% | 3.4 | 0.2 |
| Sends on the trunks, with their delivery over loopback | 12% | 2.2 | 1.8 |
| Calls' own sockets | 10% | 1.9 | 0.5 |
| Sealing twice | 9% | 1.7 | 1.2 |
| Receiving, finding and opening packets | 7% | 1.3 | 0.25 |
| Handling them | 7% | 1.3 | |
| Destinations' TCP, and dials | 8% | 1.5 | 0.3 |
| Sleeping, waking and polling | 8% | 1.5 | |
| The rest: prefetching, timers, the standby, garbage | 20% | 3.7 | |

So the kernel and the cipher alone now take about 7 s a GB on these machines. Only 18,000 of each 38,000 packets sent are plain data. Of the others, 14,000 are protected sources and their repair.

## Each change by itself

The machines' speed wanders, so most changes were switched at random every 70 ms within one run, and judged by CPU for each packet. That resolves about 3%.
What cannot be switched ran as two swarms at once.

| Change | At 1 Gbit/s | At 80 Mbit/s | Kept |
|---|---|---|---|
| Huge pages for the heap (two swarms of 2,000 sessions) | 0.92 | | yes; 20 MiB more is resident |
| Batches of 96 turns, not 32 | 0.94 | | yes |
| And help after 2 ms, not 1 | 0.98 | | yes |
| Batches of 192, not 96 | 0.98 | | no |
| The waiting worker keeps its processor (`poll.Nap`) | 0.98 | 1.01 | |
| No second worker wakes for each tick | 0.99 | 0.99 | |
| Both of those | 0.95 | 0.92 | yes |
| A tick of 1 ms, not 0.5 | 0.95 | 0.91 | no; 3e9a5e0 has it |
| Profile-guided optimisation (two swarms) | 0.97 | | no: it would add a whole compilation to each build and to CI |
| Prefetch only the parts of a session that most turns use | 1.05 | | no |
| Prefetch its streams, call, ledger and generator too; the next page of data; the keys; before the lock | 1.00; 1.01; 1.04; 1.01 | | no |
| No prefetch at all (250 Mbit/s) | 1.07 | | |
| Room for 696 packets before a flush, not 232 (8% fewer sends) | 1.00 | | no |
| Pad a trunk's nearly full datagrams, so that runs are longer (2% fewer sends) | 1.04 | | no |

Padding a call's symbols to whole vectors took their repair from 2.9% of the profile to 1.5%.

## The price, and getting it back

Large batches and the longer tick took the median fetch at 1 Gbit/s from 233 to 248 ms, since a fetch waits for about seven turns. On `clean` at light load
its p99 was 231 and 236 ms, against 224 and 227 for d55d350. So the tick went back, and *urgent* came to mean less: a request, a short reply or its repair. Those have
batches of their own, which are flushed at once. Calls, receipts and timers wait with bulk. That p99 was then 227 ms.

## Results

    larchway lab swarm --sessions 5000 --relays 40 --exits 2 --spares 1 --exit-cores 8 --traffic 1.15 --fetch-gap 10s --workers 6 \
        --ramp 16s --settle 14s --quiet 12s --profile lossy

| Alternately, on 32 cores | d55d350 | Now |
|---|---|---|
| Exit, s a GB | 48.4, 48.8, 47.6 | 21.0, 20.3, 17.8 |
| Fetch p50, ms | 233, 231, 227 | 240, 238, 236 |
| Fetch p99, ms | 315, 351, 324 | 274, 276, 271 |
| Calls on time | 99.1% | 99.5% |

That is 0.41, and **the goal of 0.3 is missed**. The host withheld 225, 145 and 3 CPU-seconds from the three new runs, and 16 to 55 from the old.
The changes above multiply to about 0.8, so we expected 0.35, as in the calmest run, which gave 0.37. The limit on 8 cores is still not measured, since the lab takes six cores for each of the exit's.

| One run each | Sessions | Mbit/s | s a GB |
|---|---|---|---|
| `clean`; `hostile,burn-every=0`; `tcp-only,loss=0` | 2,000 | 385 | 19; 23; 16 |
| `lossy` with 5 relays, each at 12 s a GB; with 400, before the nap | 2,000 | 385 | 22; 30 |
| Only uploads, before and after confirming them in steps | 1,500; 2,000 | 158; 214 | 40; 29 |
| A tenth of the traffic: before the nap; after it, on a busier machine | 5,000 | 105 | 56; 66 |

Two more runs, of `lossy` with 12 and 400 relays, are left out: the lab's own timers ran 75 ms late, and both broke promises.
An open link carried 4.1 to 4.8 Gbit/s down and 3.6 to 4.0 up, against 4.1 to 4.4 and 3.6 to 3.7 before. Three earlier pairs, while the machine's other load fell, had it 3 to 21% slower.

Hysteria 2.12 served the same 600 users' traffic over the same `lossy` links, with a client process each and its sender told 93% of the rate. Three seeds, on 8 cores:

| | Mbit/s | Server, s a GB | Fetch p99, ms | Calls on time |
|---|---|---|---|---|
| Hysteria | 75, 143, 153 | 93, 56, 57 | 5,692, 2,836, 2,808 | 70% |
| An exit, while its tick was 1 ms | 76, 144, 152 | 43, 24, 27 | 416, 288, 255 | 99.5% |

That is 0.44 to 0.48, and up to a tenth more with today's tick. It leaves out the standby and the relays, which Hysteria does not have. The harness was a throwaway change to the swarm.

## Wrong guesses

- **That the runtime's monitor thread would stop once a worker kept its processor.** It was 9% of a lightly loaded exit: after every idle moment, the next
  system call sets it polling at 20 µs. But a nap alone saved nothing, since two workers still took turns to wake for each tick.
- **That more prefetching would pay, as the first had.** Misses on other objects add up to 16% of the profile. Asking for them early only moved the wait.
- **That 400 trunks would show a bottleneck of their own.** They only leave fewer packets for each send.
