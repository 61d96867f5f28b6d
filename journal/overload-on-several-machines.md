# The two hangs, on several machines

**The question.** Are the two hangs that [outlasted their overload](overload-that-ends.md) gone at the size that first showed them? One needs 10,000 clients and two exits of 8 cores each, and the other 20,000 sessions that do not fit one exit's descriptors.
One machine of 32 cores cannot drive those and leave the exits their cores. Sixteen machines of 8 cores can.

**Both are gone.** The second run also showed that an exit shed too many sessions, which [the design's entry](overload-that-ends.md) follows up. Each ran once, at b78d0c56, for 16 core-hours together.

    H="--strict=false --profile lossy,penalty=2m --exits 2 --exit-cores 8 --exit-memory 4294967296 --workers 2 --worker-cores 4 --traffic 0.1 --quiet 16s"
    larchway lab swarm plan A crash    $H --seed 7011 --sessions 10000 --relays 4 --relay-cores 4 --fetch-gap 10s --ramp 25s --settle 30s --watch 70s ...
    larchway lab swarm plan B overflow $H --seed 7012 --sessions 20000 --relays 40 --fetch-gap 20s --chat-gap 30s --ramp 50s --settle 20s --watch 60s ...

Ten machines had clients, four had relays, and each exit had its own, with 20,000 descriptors. `lab bundle --size 59000 --tick 5ms` joined them.

## Every exit crashes

Both exits were killed, and started again 5 s later. The run was valid, and no clause broke. The sessions were lost, as they must be when both of their exits crash, and each client said so.

| | Release 0.5, as a tester measured it | Now |
|---|---|---|
| A user is served after the restart: p50, p99, last | Over 1,000 had no session after 90 s | 3.1, 5.4, 7.4 s |
| Sessions, 12 s and 20 s after it | | 8,687; 9,975 |
| Carriers joined by then, of 40,000 | | 33,964; 39,332 |
| Fetch p99 from 12 s after it, and before the crash | | 0.35 s; 0.35 s |

The sessions that came back last were idle.

## The survivor fills

The busiest exit was killed, and started again 60 s later. The survivor took all 20,000 sessions, and reached a pressure of 1 as their streams reopened, just as the other came back.
The run was not valid, since a timer or a middlebox was 0.31 to 0.39 s late on four occasions. One stream stalled for 5.4 s, which breaks P4, and was not traced.

| Seconds from the return | The survivor: sessions, pressure | The other: sessions, pressure | Fetch p99 in the next 8 s | Failed |
|---|---|---|---|---|
| -18 | 19,923; 0.95 | | 0.64 s | 3 of 1,105 |
| -2 | 19,760; 1.00 | | Failed | 155 of 1,225 |
| 6 | 18,666; 0.99 | 4,665; 0.09 | 0.55 s | None |
| 22 | 18,466; 0.98 | 12,906; 0.22 | 0.35 s | None |
| 38 | 18,311; 0.96 | 20,001; 0.28 | 0.35 s | None |

With release 0.5, every fetch still failed 90 s after the return.

A session that moves keeps its open streams where they are. So the survivor's pressure hardly fell, and it went on asking until every session had moved, where half would have done.

## Stolen time

These are mean shares in %, for the ten machines of clients, the four of relays and the two of exits.

- The crash: 31, 2, 1, 5, 8, 11, 5, 3, 8, 11; 0, 1, 3, 4; 10, 2.
- The overflow: 13, 2, 6, 2, 7, 9, 1, 4, 6, 7; 1, 6, 2, 10; 2, 6.
