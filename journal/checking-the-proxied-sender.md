# Checking the sender behind proxies under faults

The sender behind TCP proxies, the dials after silence and the servers' loops had all just changed. A tester who wrote none of that recorded real processes under faults, on
3181dc06. The last row of each table also had the fix below. Up to six runs shared four cores, so the loads were light. No run had a wrong byte, a lost end, a panic or a hang.

## The runs

Each `lab chaos` had three exits, six relays, six to ten phones and the profile `tcp-only`. Its streams are the cases of `P1.prefix`.

| Settings | Seed | Length | Faults | Streams | Broken |
|---|---|---|---|---|---|
| `loss=3%,tcp-proxy=cubic` | 94101 | 180 s | 66 | 1,390 | Nothing |
| `loss=10%,tcp-proxy=bbr` | 94102 | 180 s | 77 | 1,340 | Nothing |
| `loss=10%,tcp-check=strict` | 94104 | 180 s | 71 | 1,120 | Nothing, but `P4.progress` had no case |
| `loss=2%,flow-police=2M` | 94105 | Ended at 155 s | 49 | 1,144 | An upgrade was refused |
| `loss=2%,flow-police=2M` | 94106 | 180 s | 77 | 1,040 | Nothing |
| `loss=10%,freeze=25%,tcp-proxy=cubic` | 94107 | 480 s | 121 | 3,696 | Nothing |
| `loss=5%,tcp-proxy=bbr,flow-police=2M` | 94108 | 240 s | 135 | 1,937 | Nothing |

The longest stall beside a working carrier was 3.5 s, and the slowest abandonment took 2.7 s. Only one session expired.

Each `record.py` had three exits, six relays and ten clients.

| Settings | Seed | Length | Faults | Streams | Broken |
|---|---|---|---|---|---|
| No UDP | 94111 | 180 s | 89 | 4,624 | Two clauses, by one dead relay |
| Clients of 66f486e9, new nodes | 94112 | 180 s | 92 | 4,558 | Nothing |
| New clients, nodes of 66f486e9 | 94113 | 180 s | 88 | 5,210 | Nothing |
| With the TCP helper | 94114 | 240 s | 132 | 6,733 | Nothing |

`demo --for 150s` carried 133.7 MB in 1,327 streams, and none broke.

## An upgrade straight after another was refused

The second upgrade's process could not open the store of use, since "another process has the file open". The exit ran on as it was, and `lab check` found no broken promise in the record.

A successor made that store writable in a goroutine. If this began only after the next upgrade had lent the store, it undid the loan. The fourth release has the same code.
The store is now reclaimed before the tasks start. `TestAnExitCanBeUpgradedAsSoonAsItHasTakenOver` forces that order, and gave the same error without the fix. The run's logs do not
show the order, so the cause is inferred from the code. Seed 94105 was not run again.

## A relay that the script did not start again

In seed 94111 the script killed the newest of a relay's two processes. The first then ended with status 1, as it should, so that a supervisor starts the node again. It took 2.01 s,
and the script looks once, after 2 s. So the relay stayed down. That broke "no process ends by itself" once, and "fleet status calls a sound node ok" in 9 of 121 cases.
Why the first process took 2 s to end was not traced.
