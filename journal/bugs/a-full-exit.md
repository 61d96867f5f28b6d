# A full exit

**The problem.** Exits that were all short of CPU admitted every session, so all their users stalled. One that was short of memory refused, but each refused client asked every exit again within 2.4 s, on every carrier.
Its status said that no exit answered.

**The design** is in `exit/admission`.

- Where most exits are short of CPU, one that rations bulk grows by 2% a second. It admits nobody while answers wait, or rations come under about 2 Mbit/s. Takeovers are still accepted.
- A refusal says that the exit is full, and when to return. The times are spaced so that refusals take about a twentieth of the cores, up to a wait of 30 s.
- The client logs `exits_full`, and asks two exits on one carrier. Its streams wait, since programs have their own timeouts.

**A first version made things no better.** It stopped admitting, and let clients return every 2.4 to 4.8 s. The 1,900 that were turned away then cost each exit a third of a core, and the full one had only one.

## Results

Both loads ran on `lossy` with `--exits 2 --spares 1 --relays 6 --fetch-gap 10s --ramp 28s --settle 8s --quiet 12s`, three times each, alternating with the build before. The host was busy with other tenants.

| | Before | After |
|---|---|---|
| **Memory:** 1,400 sessions for about 640 places (`--exit-memory 134217728 --traffic 0.5`) | | |
| Cores of the full exit | 0.85 to 0.89 | 0.47 to 0.54 |
| Fetch p99 of those admitted | not told apart | 253 to 302 ms |
| Broken clauses | `P4.progress`, about 1,190 times | none |
| **CPU:** 3,000 sessions, where about 1,500 to 2,000 fill the core (`--exit-cores 1 --traffic 1.5`) | | |
| Admitted | 3,000 | 2,184 to 2,485 |
| Their fetch p99 | 4.5, 1.9, 2.5 s | 1.1, 2.6, 1.3 s |
| Stalls that broke `P4.progress` | 4, 4, 1 | 0, 3, 1 |

The checker now excuses a stream that has no session because the exits are full, which accounts for the memory run's clauses. `carriers.kept` broke in five of the six runs that were short of CPU.

### Slowing down sooner

Strain shows only once the core is full, and young sessions then go on adding carriers and traffic. So an exit with over 500 sessions now limits its growth for 5 s after being behind for 100 ms.
This was the same load on the CPU, with two seeds, three times each.

| | As above | Slowing down sooner (kept) |
|---|---|---|
| Admitted | 2,123 to 2,679 | 1,701 to 2,169 |
| Mbit/s carried | 318 to 583 | 440 to 551 |
| Their fetch p99 | 1.0 to 2.5 s | 1.3 to 3.1 s |
| Runs that broke `P4.progress`; `carriers.kept` | 5; 2 of 6 | 1; 1 of 6 |

So the promises now hold in most runs, but not all, and the tail is no better. The exit still fills its core before it closes. We did not measure a real exit's recovery after the crowd has left.

## Three smaller promises

| Fault | Fix | What is left |
|---|---|---|
| Above a pressure of 0.35, a 513th UDP flow silently closed another. | Flows have the same allowance as streams. A flow that is evicted is named in a note, and its read fails once. | An account that is out of room or ports still loses its stalest flow, and the proxy and the device do not pass that on. |
| A full exit dropped bytes that its window had invited. | A reserve of 2% of the budget pays for those first. We first took 3% from the floors, and the default budget no longer held 20,000 sessions. | The reserve could run out too, and [has been replaced](windows-that-never-close.md#every-window-on-the-books). |
| A client with 32 sessions could start no other after a drain. | Up to eight sessions that have a deadline do not count, since they end by themselves. | |
| The users of a draining exit queued with newcomers if the others were full. | Such a client keeps using its session, and takes it over at the standby, which needs no new place. It does so once no stream is open, or when the exit stops. A claim to priority in the Hello would have needed a proof, and new exits. | The standby then has more sessions than it would admit, as after a crash. |

A starved exit still stalls the sessions that it already has. No rule of admission can help those.

## Silent calls that no refusal explained

[An earlier record](what-an-exit-cannot-serve.md) of full exits had six such calls. We ran it twice more, on four cores. In the first run a compiler shared those cores for 50 s, and the lab's own router ran up to 2.6 s late.
Three calls were silent for 5.1 s with no refusal and no fault, all within that time. About a hundred datagrams of each reached the destination during its silence, so the exit had not refused them.

In the second run the record had priority, and its router was never late. The exit, which by then [counted its windows](windows-that-never-close.md#every-window-on-the-books), was built to print each datagram that it refused.
Of 586 calls, 11 were silent for over 5 s beside a sound carrier. The exit had refused the datagrams of all 11, and the client had logged `flow_refused` every 5 s. So we found no silent drop, and changed nothing.
The first six cannot be examined again, but they were about as long, and their machine was crowded too.
