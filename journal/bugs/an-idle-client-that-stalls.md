# An idle client on a machine that stalls stays short of spares

**Found by** a model that [restored loosened tests](../loosened-tests-restored.md). The failover trials had met it, and had avoided it by giving the client traffic.

**How it shows.** In the simulator a new, idle client on `lossy` was stopped for half of the time.

| Longest stop | Time to four carriers |
|---|---|
| None, 2,000 seeds | 3.4 s at the median. Four took over 20 s, and the worst 73. |
| 48 ms, 60 seeds | 3.5 s at the median, and 5 at worst |
| 150 ms | 23 s at the median, and 134 at worst |
| 300 or 500 ms | 57 of 60 had fewer after 200 s. |

**Cause.** A session that carries almost nothing takes a delay of 100 ms on every carrier for a shared queue (`session/congestion.go`). With two carriers it then dials no more, since a new one would share the queue (`dialer/spare.go`). A stall delays every pong in the same way.

**An attempt.** A client that had seen three of its own pauses in a minute dialled spares whatever the queue. That passes the test, but the rule protects a crowd behind one full link, and a client can stall there too.
In `TestOverloadDoesNotFeedItself` we stopped each client for 300 ms every 1 to 5 s. On the four networks with 3 s of queue, each made 1.0 to 2.6 dials a minute after the overload, where it had made 0.4 to 0.8.
One of those crowds no longer recovered, so the change was not kept. To tell a stall from a queue, the client would need the kernel's time of each pong's arrival.

**Test.** `TestAnIdleClientFillsItsPoolOnAMachineThatStalls` is expected to fail.
