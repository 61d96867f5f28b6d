# The storm broke clauses when the lab was short of CPU

**Found by** a developer, a model, who ran the storm of 3,000 sessions on a machine whose host took up to 44% of the CPU.

Seven runs were all invalid. They had 0 to 985 false alarms, and broke `carriers.kept`, P4 or `P3.no-dial` in three. We did not know whether the tunnel or the lab was at fault.

## Telling them apart

We ran the storm with 500 sessions and 20 relays, and let one kind of process run for only a share of every 50 ms, for 10 s around the second burn. A patched build printed how long datagrams waited inside the middlebox. Each row is one run.

| Starved | Its share | Latest timer in the worker | Longest wait at one of the middlebox's steps | False alarms | Broken |
|---|---|---|---|---|---|
| Nothing (560 sessions) | | 8 ms | not measured | 0 | |
| Exits | 6% | 15 ms | not measured | 0 | |
| Relays | 2%, under what the busiest need | 9 ms | under 0.1 s | 136 | |
| The worker | 35% | under 300 ms | 0.09 s | 0 | |
| The worker | 20% | 395 ms | 0.94 s | 149 | `P4.abandon` |
| The worker | 12% | 365 ms | 3.6 s | 1,331 | P4, `carriers.healthy`, `carriers.kept` |

Only the starved worker gave the failure that we had seen. A worker holds 500 clients and their middlebox. A round trip waits in that middlebox four times, to be judged and to be sent in each direction.
Those waits added up to more than the 2.7 s after which a client must abandon a carrier. So the clients were right, and the checker, which knows only the delay that the profile asks for, called the carriers healthy.
Of the abandoned carriers that revived at relays which were never blocked, 1,119 failed during the shortage, 46 in the 7 s after it, and none later.

On a machine with steady CPU, the full storm was valid with seeds 93101 to 93103. It had no false alarm, and broke no clause.

## The fix

The lab judged its own health by its timers, which ran a tenth as late as its middlebox. A run could be called valid while the middlebox held datagrams for just under the second after which it sheds them, or left them unread for longer.
A run is now invalid once a datagram has waited 300 ms to be sent, or a client's to be judged, and the report says so.

We did not give the middlebox a process of its own, since a host that withholds the CPU would starve that too.

**Test.** `TestARunIsInvalidIfItsMiddleboxAloneFallsBehind`, which fails without the fix.
