# Rationing an overloaded exit

Offered twice what it can carry, an exit must still carry 90% of its peak, keep every stream moving and lose no session. It kept 69 to 86%, and
`P4.progress` broke. That had two causes, and we had seen neither.

Small runs used 500 sessions and a loop that was slowed by spinning after each batch. That overstates calls, since each datagram then has to wake its
destination. Their machine's speed varied by a third, so only runs that were made at the same time are compared.

## Resting shed too little

Bulk paused for up to 100 ms after each run. But that left pages and the start of every video segment alone, and 600 streams with a run every 100 ms
still ask for 1.4 Gbit/s. So the queue did the shedding. Turns came up to 300 ms apart, each side's timers fired, and the rate controller braked. A reinjection
then took the pacer at every turn, and we saw replies of 3 KB advance 100 bytes at a time for 20 s.

| Option | Verdict |
|---|---|
| A longer rest, for more classes | Its controller acts a second late, so the cores would idle between floods. Not built. |
| Read less from destinations | Resends and each small grant's tail would still take turns. Not built. |
| Rations (kept) | A session sends 64 packets of long flights at full speed, and then waits for a *spare turn*. Its receipts, probes, short flights and calls go on. |

No controller sets the pause. Spare turns wait in a queue of their own, and the loop serves whichever class has waited longest for its patience:
1 for requests and short replies, 6 for the rest, and 128 for spare turns. So no core idles while a ration is wanted, and an exit that is only a little short delays only a little.
A stream that is left waiting moves by reinjection. Large datagrams count too, and are dropped beyond four rations; before, a download over UDP was never shed.

| Side by side, one run each | Mbit/s carried | Fetch p99, ms |
|---|---|---|
| Rests, and rations, at about 1.4 times what rests carry | 98, 133 | 1,486, 523 |
| The same at twice that load | 79, 68 | 13,000, 9,742 |
| Rations of 64 packets, and 128, at over three times the capacity | 70, 64 | |
| A call's bunched datagrams leave as a block with repair of its own, or as the call's (kept) | 53, 65 | 9,937, 6,674 |
| Repair for the tails of rationed flights (kept), or none | 66, 68 | none broke `P4.progress` |
| A swamped exit puts off probes (kept), or not while bytes are on their way | 127, 110 | 1,038, 1,292 |
| The first packet after a pause has a short flight's repair (kept), or not | 94, 98 | 1,725, 1,849 |

## Hellos starved

With rations no stream that the exit knew of stood still, and the checker still counted 4 to 72 stalls of up to 22 s. They were all first streams, of sessions
whose Hello had not been answered. A worker gave way after each Hello, and a full loop then took a whole batch, so there was one Hello for every 3 ms.
While the loop is behind, a worker now keeps its core for 2 ms.

| 800 sessions arrive at an overloaded exit, side by side | Before | After |
|---|---|---|
| Sessions that it had at the end | 553 | 799 |
| Stalls that broke `P4.progress`, and the longest | 867, 45 s | 0, 2.6 s |

## Results

    larchway lab swarm --sessions 2000 --relays 6 --exits 2 --spares 1 --exit-cores 1 --traffic T --fetch-gap 10s --workers 3 \
        --ramp 8s --settle 12s --quiet 16s --profile lossy

Each unit of T asks for about 340 Mbit/s. The two loads ran at the same time, on 32 cores, with three seeds:

| One core | Carried, Mbit/s | Fetch p99, ms | Calls on time, down | Longest stall, s |
|---|---|---|---|---|
| T = 1.5, which fills it | 494, 503, 521 | 311, 302, 441 | 99.5% | 1.5 |
| T = 3 | 629, 593, **418** | 528, 560, 657 | 95, 96, 77% | 2.3 |

No session was lost, and `P4.progress` never broke. The third seed kept only 80%; we did not find out why. On a machine that others used too, T = 3.4 gave
517, 298 and 296 Mbit/s, the last two while it was swamped, and no stall over 4 s. There rests carried 297 just after the 517, and broke the promise six times.

## What is left

Calls and new connections are not shed, and in the swarm's mix they double with the load: calls are 4% of its payload and a third of its CPU. Beyond
three times the capacity they take most of the core, and payload falls. Dropping them would keep the figure up and serve users worse.
