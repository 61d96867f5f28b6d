# What makes a swarm's run valid

**The problem.** [Two runs of 300,000 sessions](../the-fleet-on-hostile.md) failed in the lab's own plumbing, and we learned that only after paying for all of each.

**The rule** is in `swarm/validity.go`, and [the manual](../../docs/design/lab.md) lists it. A limit at p99 is judged over all machines at the end. One machine has too few samples for that, and among 176 some would always fail by chance.
So each has a coarser limit of its own, which can stop the run.

**Stopping.** No machine commands another. One that finds a breach exits, the first machine misses its echoes and exits, and the others miss the first's.
The same echoes hold the start back until every machine has started its workers.

**The plumbing.** One process served all of a machine's destinations, and ran out of descriptors. There are now as many as keep each under a third of its limit.
Relays start with their parcels, or 400 of them would fetch those during the ramp. All of that has since [held at full size](../the-whole-fleet.md).

**Tried** on three namespaces joined by `lab bundle`, with 90 sessions. One storm was valid and broke no clause. Two on busy cores stopped at 10 and 14 s, and when a machine was ended in the ramp, the others stopped 4 s later.

## Cheaper workers

| Change | Effect |
|---|---|
| A client on loopback opens no socket to ask for its routes (kept) | While 600 sessions arrive, a worker takes 0.91 to 1.01 cores, and took 1.11 to 1.16. Settled, it takes 0.40 to 0.52, as before. |
| The same, when 1,200 arrive in 16 s at a worker with two threads | It recovered in six runs of six. Before, it stayed saturated in all six, since a client without a carrier asks for its routes most often. |
| The proxy's sockets are read by a batching loop | Settled, 0.76 to 1.25 cores against 1.17 to 1.37, but the ramp's median fetch took 3.0 to 7.3 s against 0.5 to 1.5. The ramp sizes a run, so it is not kept. It was commit d286e56c, which is [no longer in the history](../commits-that-are-gone.md). |

The rest of the profile is flat. A link inside the process would save the sockets between clients and the middlebox, but the carriers would then not be those that ship.
