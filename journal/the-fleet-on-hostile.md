# The fleet on a hostile network

The full size had run once, on clean links at 0.005 of the design's traffic. These runs put it behind 30% loss, freezes and four
providers. **No byte was wrong, nobody passed six dials in a minute, and nothing collapsed. Most goals for waits were missed, and
the checker found P2 and P4 broken in both large runs.** Each size ran once, and neither had the
last fixes to the client. A later run of 6,000 sessions broke neither clause.

[The second attempt](#the-second-attempt) came after the fixes. At 60,000 sessions it broke P4 three times and no other promise. At 300,000 the lab failed twice.

## Method

    P=hostile,burn-every=0,penalty=2m,providers=4,provider.2.block=20%,provider.3.block-udp=true,provider.4.freeze=70%
    larchway lab swarm plan A storm pause siege --seed 31 --sessions 60000 --relays 80 --exits 12 --profile $P \
        --traffic 1.15 --fetch-gap 5s --ramp 20s --settle 30s --quiet 20s --watch 40s --siege-for 10m \
        --workers 1 --worker-cores 2 --relay-cores 2 --exit-cores 6
    larchway lab swarm plan B storm blackout --seed 32 --sessions 300000 --relays 400 --exits 60 --profile $P \
        --traffic 0.115 --fetch-gap 50s --ramp 80s --settle 20s --quiet 16s --watch 38s --stagger 20s \
        --workers 1 --worker-cores 2 --exit-cores 2

| | A | B |
|---|---|---|
| Commit | 38bd408 | 9775b54 |
| Virtual machines of 8 EPYC cores | 90; each exit had its own | 130; all shared with clients |
| Mentions of a clients' host | 3 | 3 or 4 |
| `lab bundle --size 59000 --tick` | 5 ms | 8 ms, and 1 ms of timer slack |
| Payload | 12.9 Gbit/s | 6.9 Gbit/s |
| Machines busy in the baseline: mean, most | 60%, 76% | 61%, 87% |
| Workers' timers late at p99, in the worst 2 s of baseline and faults | 20 ms | 23 ms |
| Round trip between two machines: p50, p99 | 21, about 60 ms | 28, about 80 ms |

Both had transparent huge pages. The round trips are from a UDP echo between random machines, ten a second from each, which lost
about 0.1% at most. A fetch makes four of them, **so the lab adds about 85 or 110 ms to the median**, and more to the tail. Nothing is subtracted below.

- This network is harder than the one that the goals were set on: for two providers only 30% of the relays work, and a third has no UDP.
- The middlebox is a socket proxy, so that third's TCP loses no segments.
- A pause stands for the loss of power, since the swarm cannot lose a machine's own record. No power was cut.
- Other tenants took 30% of one exit's CPU in A, and 10% or more of twenty machines' in B. That exit asked 1,660 sessions to move within four minutes.
- B's blackout ends over 20 s, where the first release's ended over 2 s.
- On several machines the checker lacks the destinations' records, so `P1.whole`, `P1.reset` and `P3.once` were not exercised.

## Figures

*Works again* is for a request made at the fault; after the blackout it runs from the end to the resume.

| | Goal | A: 60,000 | B: 300,000 |
|---|---|---|---|
| Arriving and settling: fetch p99; failed | 300 ms; none | **2.8 s; 70 of 68,750** | **2.9 s; 48 of 52,175** |
| The same, p99.9 | 2.5 s | **failed** | **27 s** |
| Settled: fetch p50, p99 | | 344, 478 ms | 362, 677 ms |
| Settled: p99.9; failed | 2.5 s | **12 s**; 12 of 34,072 | **3.6 s**; 6 of 13,477 |
| Dials to relays that freeze, after a client's first | under 5% | **16.5%**, with the siege's fault below | **39%**, most of them in the blackout |
| Busiest working relay against the mean | 2 | 1.79 | **2.13** |
| Calls on time | 99.5% | **98.5%** | 67%, counting those cut off |
| Two burns, kept a carrier: sessions | | 16,300; 27,855 | 91,406; 139,511 |
| Works again, p99 | 1.3 s | 1.29; 1.28 s | 1.25; **1.35 s** |
| Two burns, lost every carrier: sessions | | 63; 188 | 758; 5,016 |
| Works again, p50 | | 2.9; 3.2 s | 3.5; 3.6 s |
| Works again, p99 | 10 s | 9.8 s; **5 not in 40 s** | **9 and 101 not in 38 s** |
| Untouched by the burns: p99 against settled | | 3.24; 1.35 | 1.03; 1.03 |
| An exit killed 10 s after the second: sessions | | 5,106 | 9,520 |
| Works again: p50, p99 | p99 1 s | **2.5, 5.5 s** | **2.1, 12.4 s** |
| Their fetches that failed | | 58 of 6,664 | 17 of 1,057 |
| The others' p99 against settled | 1.2 | 1.10 | 0.99 |
| An exit paused, 5,588 sessions: p50, p99 | p99 2.5 s | 2.2, **2.8 s**; one session lost | |
| The others' p99 against settled | 1.2 | 1.04 | |
| 148,421 cut off for 280 s: resumed p50, p99 | p99 15 s | | 1.4, **36 s**; 271 expired, 1 lost |
| The others' p99; expired | | | 538 ms; 4 |
| An exit's CPU, s a GB | 16 | **20**, or 2.7 cores at 1.07 Gbit/s | 51, at 115 Mbit/s |
| A relay's | 12 | **16**, at 247 Mbit/s | 47, at 28 Mbit/s |
| Most memory: exit, relay | | 886, 165 MiB | 646, 137 MiB |

In A the first burn coincided with the worst of the starved exit, and machines were added to the network during the last third of the siege. From A, 300,000 sessions at the design's traffic would take
about 160 cores of exits and 205 of relays. That is extrapolated.

### The siege

A's siege had a fault of the lab's. Each worker froze a relay's new address, for all providers, if the old one froze for its own first
subscriber. So one address worked on some machines and froze on others, within one provider, and no advice could be right. Commit 10c0581
mends that. C is A's plan at that commit, with 6,000 sessions on 11 machines, `--watch 20s` and `--quiet 12s`.

| | Goal | A, with that fault | C |
|---|---|---|---|
| 30 burned relays serve again: p50, longest | 30 s | 5.0, 7.2 s | 6.0, 6.5 s |
| Fetch p99 by thirds | last within 1.2 of first | 613, 601, 704 ms | 770, 664, 566 ms |
| Fetches that failed, by thirds | | 552, 665, 1,456 of 1.05 million | 23, 44, 34 of 96,000 |
| Sessions lost or expired | none | **3** | none |
| Streams reset, other than by their users | none | **3** | **2**, one in a failover |
| Longest stall of a stream | | 240 s | **391 s**, not traced |

C has f1e9ac4 too, and exits a tenth as full, so it is no clean comparison. Its other figures: surge p99 2.6 s with no failure; settled p50 and p99 of 299
and 351 ms, with 16 ms between machines; 10% of dials to relays that freeze; calls 97% on time. At p99, sessions worked again 1.06 and 2.04 s after the burns, 0.92 s
after the kill and 2.3 s after the pause. The pause took the others' p99 to 2.4 times; six exits shared each machine.

## The checker

Counts are violations. A has 9.7 million records, B 37.9 million and C 0.9 million. Every other clause that was exercised held, `P1.prefix`,
`P1.datagrams`, `P3.confirm`, `P3.needed` and `P5.six` among them.

| Clause | A | B | C | What the traces show |
|---|---|---|---|---|
| `P2.resumes` | 3 | 51 | 0 | In A's three and one of five read in B, an idle client held a carrier in silence for five minutes. f1e9ac4 came later, and is for that. The other four of B expired as the blackout ended |
| `P4.progress` | 168 | 1,148 | 0 | Of 14 read in A, 12 were sessions that waited 5 to 15 s beside an untouched carrier, and then resumed on it with no dial. **The cause was not found.** At A's rate C would have had about 15, so a later change may have cured it |
| `P4.abandon` | 0 | 22 | 0 | Not traced. The example took 3.16 s |
| `P5.apart` | 82 | 869 | 0 | In 54 traced in A and 191 in B the client had dialled over 1 s apart, so the proxy read the first dial late. 18 more of B's were at the run's end, with one dial logged, and are unexplained |
| `P3.no-dial` | 21 | 15 | 0 | Not traced. The kill came while the burn's carriers were being replaced |
| `recovery.first`, `.steady` | 77, 1 | 490, 21 | 0, 0 | Not traced |
| `carriers.healthy`, `.kept` | 116, 22 | 898, 1,077 | 0, 4 | Not traced |

## What the runs found

- **A kill is slow in a large, busy fleet.** In C the median was 0.53 s, so it is the load and not the number of exits. In A the standbys knew within 0.1 s,
  yet none of one machine's 56 sessions moved before 1.5 s, just after relays had noticed. We first blamed lost notices, but idle sessions
  acted on theirs. A client ignored the word of a standby that had been short of CPU in the last 20 s, even that the port was closed. 9bdb63e
  ends that. It fits the timing, but we did not record which exits said so, and **the fix has not run at scale**.
- **Without UDP the return from a blackout is slow.** 740 of 772 slow sessions sampled were on that provider, and 718 of those had made
  no dial for over 30 s before the one that succeeded.
- **A storm and then a blackout expire sessions.** Of 215 expiries traced, 152 had been waiting since before the blackout, all on the two providers
  where 30% of the relays work.
- **Those providers have 82% of A's failed fetches** outside the exits' faults. The clients that we read dialled one freezing relay after another.
- **Sessions were uneven in B**, from 1,309 to 10,032 an exit. The fullest gained 5,900 in the last 20 s of the ramp, when machines were busiest. Probably
  few exits then called themselves open, and the others all sent newcomers to those.

## What the lab needed

Relays tell providers apart by source address, so `lab bundle` now gives each machine one in each of sixteen networks. Calls are answered
on their clients' machine, since one origin would have taken about 100,000 datagrams a second.

## Tracing what they found

**The stalls beside a healthy carrier had two causes, one behind the other.** In B, 599 of 651 that we could date began in the last 20 s of the
ramp or just after, and those we read were at the few exits that were filling up. In A they were spread over the whole run, and 25 of 32 were sessions with one or two carriers.

1. *Exits flooded each other.* A strained exit sent seven in eight newcomers to an exit that called itself open, however few did. With one open exit
   in eleven, that one gets nearly ten times its share. An exit now keeps its newcomers unless most others are open, so none gets twice its share.
2. *A client outwaited an exit's hiccup.* An exit that is short of CPU says so, and silence does not take that back. The client then asked it only every 1 to 4 s on each
   carrier, and at 30% loss half of those questions fail. So one moment of overload cost a few sessions several times 4 s.

We first guessed that one carrier was enough, but 1,400 sessions on one relay never stalled for 2 s, with the old build or the new. Then we guessed at
trunks between two machines, and no relay's log had one down. In the simulator, 40 clients whose exits are starved for 8 s, ten times over, gave the same tail as A:

| Longest waits after the exits had caught up | 1 relay works | 2 work | All work | Packets a second to the starved exits, from a client with 1, 2 and all |
|---|---|---|---|---|
| As it was | 14.0 s | 9.1 s | 6.2 s | 3.7, 6.8, 12.3 |
| The gap divided among the carriers that are missing | 9.3 s | 8.2 s | | 3.7, 6.9 |
| **Four questions a second over all carriers, if a user waits and the link is lossy** | 9.3 s; the third longest 4.6 s | 3.7 s | 3.7 s | 4.1, 7.0, 12.6 |

Each is one seed. In another seed, every wait that was still over 4 s was on a lone tls carrier, which the remedy leaves alone. A's exits did not record when they were swamped, so that this was A's cause is inferred.

| Other breaks | Cause |
|---|---|
| `P5.apart` during the runs | The proxy read late, and now takes the kernel's times. The gate also assumed that a dial's first packet leaves within 250 ms, and is now told when it does |
| `P5.apart` at B's end | A worker that had finished closed its shard of the proxy. The kernel steered other workers' flows to the wrong middlebox, which saw them as new |
| `P4.abandon`, most of B's 22 | They fell in the 3 s after 300,000 clients had begun to close at once, while finished workers ran the checker. Clients now leave 4 ms apart |
| `recovery.first` | The client's. After one to three dials that came up and froze, it waited 6 or 25 s with room to spare |
| `carriers.kept` | The client's. It closed a carrier within moments of a false alarm, to make room for the next |
| `carriers.healthy` | Three or four false alarms within 90 s, each revived within seconds |
| C's stall of 391 s | Its history was not kept. No session expired, so it was most likely a visitor who had none yet: late visitors use links from before the siege, and C had no mirror. The longest that was kept, 79 s, was such a one |

## A cheaper lab

Between two of these machines a round trip takes 4 ms, a datagram costs each end about 11 µs, and a GB about 7 s. One pair carries 60 MB/s at most.

| Change | Effect |
|---|---|
| Bundles are unpacked every 1 or 3 ms, and not once a tick. Runs of segments cross whole. Clients, relays and exits have machines of their own, so each has fewer peers | A round trip of 11 ms at A's load and 15 at B's, on ten machines; it was 21 and 28 on about a hundred. Not measured apart |
| One thread for each worker, and more workers | 12% less CPU; not kept. Side by side in a steep ramp, five such workers broke `P4.abandon` 49 times, and five with two threads never |
| Deliveries every 5 ms in place of 2 | 4% less; not kept, since it adds delay |
| 4 ms of timer slack in place of 1 | 6% less; we use 1 or 2 |
| Collecting garbage at 120% in place of 500% | The same CPU, and half the memory |

The last four rows' CPU is from one run, whose 24 workers had different mixes of them. A worker's cost did not depend on whether there were 24 relays or 300. Its profile is flat, and an arrival
costs it as much as a minute or more of idling, so the ramp and not the storm decides how many machines a run needs.

**The checker now has both ends on several machines.** A stream's id names its worker. At the end each host of destinations sorts its history by worker, and each worker
fetches its parts. Destinations on one surviving machine would be simpler, but no machine can take 12 Gbit/s. So an exit that loses power takes its destinations' records
with it, and the sessions that used it are judged from the client's side alone. The report counts them.

## The second attempt

We had about 200 core-hours, where the first two runs had taken 600. The plan was B again, a shortened A, and the siege at a tenth of A's size.
Each ran once, with the first attempt's profile and `--worker-cores 2`.

    D: storm power --seed 51 --sessions 60000 --relays 80 --exits 12 --traffic 1.08 --fetch-gap 5s --ramp 20s --settle 18s --quiet 14s --watch 28s
    E: siege --mirror --siege-for 10m --seed 53 --sessions 6000 --relays 80 --exits 3, and otherwise as D
    F: blackout --seed 43 --sessions 15000 --relays 24 --exits 4 --traffic 0.1 --fetch-gap 50s --ramp 70s --settle 10s --quiet 10s --watch 25s --stagger 30s
    G: storm --seed 52 --sessions 300000 --relays 400 --exits 60 --traffic 0.1 --fetch-gap 50s --ramp 110s --settle 14s --quiet 12s --watch 28s

| | D | E | F | G |
|---|---|---|---|---|
| Commit | ad78c87 | fae13a1 | f02c10d, with one thread a worker | ad78c87 |
| Machines, and cores of each | 76 of 8 | 16 of 4 | 9 of 4 | 88 of 8 |
| Round trip between two, p50 | 16 to 18 ms | 10 ms | 15 ms | 22 ms |
| So the lab adds to a fetch | about 65 ms | 40 ms | 60 ms | 90 ms |

Nothing is subtracted. **The goal of 300 ms at p99 cannot be seen on these machines**, where the median alone is over 280.

### The lab failed twice at the full size

Both faults were in our placement, and neither could show in a rehearsal of a twentieth of the size on machines of half the size.

1. With 22 relays to a machine, the one thread that unpacked bundles saturated on four machines, and its queue held 3 s. Clients probed more, and by the
   storm three quarters of our echoes were over 0.5 s late. We stopped that run and spread the relays over the clients' machines. There are now three such threads, which have not run at that size.
2. With five exits to a machine, its one process of destinations needed 25,000 descriptors and had 20,000. From about 85 s, at 230,000 sessions, it
   accepted nothing more. The first run would have met that too. A machine now refuses such a plan at once.

**So G says nothing about waits or `P4.progress`**, and the blackout did not run at the full size. At its end the same shortage took one machine's other four exits down, which explains its
19,267 failovers from "healthy" exits, and probably its four lost sessions. What G does show:

- At 84 s, 55 exits that were sampled had 3,397 to 3,895 sessions each. Before the kill none had over 5,119, against B's 10,032.
- No byte was wrong, and nobody passed six dials in a minute. 5.6% of dials after a client's first went to relays that freeze.
- In the first minute of the ramp, a fetch took 347 ms at p50 and 2.5 s at p99, and 29 of 14,196 failed.
- `P4.abandon` broke in 39 of 504,640 freezes, `P5.apart` 8 times and `recovery.first` once. By each machine's example, all but 8 and 1 of the first two came after those exits had gone.
  Workers' timers were up to 0.9 s late, against a margin of 0.3 s. We did not tie each case to that.

Those two tries left too little to finish D. Its workers were stopped 10 s after the power was cut, so they fetched no destinations' records, and its nodes' traces were lost.
A run of 24,000 sessions through a storm and a blackout was given up for the same reason. F is the rehearsal that stands in for it.

### Figures

| | Goal | D: 60,000 | A, before |
|---|---|---|---|
| Arriving and settling: fetch p99; failed | 300 ms; none | **2.6 s; 19 of 48,754** | 2.8 s; 70 of 68,750 |
| The same, p99.9 | 2.5 s | **8.1 s** | failed |
| Settled: fetch p50, p99 | | 331, 507 ms | 344, 478 ms |
| Settled: p99.9; failed | 2.5 s | 2.1 s; 10 of 23,566 | 12 s; 12 of 34,072 |
| Dials to relays that freeze, after a client's first | under 5% | **6.6%** | 16.5% |
| Calls on time, faults included | 99.5% | **98.4%** | 98.5% |
| Two burns, kept a carrier: sessions | | 18,208; 26,309 | 16,300; 27,855 |
| Works again, p99 | 1.3 s | 1.19; 1.27 s | 1.29; 1.28 s |
| Two burns, lost every carrier: sessions | | 115; 452 | 63; 188 |
| Works again: p50 | | 3.3; 3.5 s | 2.9; 3.2 s |
| p99 | 10 s | **14.8 s; 50 not in 28 s** | 9.8 s; 5 not in 40 s |
| Untouched by the burns: p99 against settled | | 1.16; 1.23 | 3.24; 1.35 |
| An exit killed, 4,972 sessions: p50, p99 | p99 1 s | 0.72, **1.7 s** | 2.5, 5.5 s |
| The others' p99 against settled | 1.2 | **1.21** | 1.10 |
| An exit's machine lost power, 5,438 sessions: p50, p99 | p99 2.5 s | 1.96, **2.54 s** | 2.2, 2.8 s for a pause |
| The others' p99 against settled | 1.2 | **1.31**, and the stop is in it | 1.04 |
| An exit's CPU | | 2.35 cores | 2.7 |

D's burns came at 52 and 85 s, and A's at 70 and 117. So more of D's clients had fewer carriers, and a minute's dials still spent. The two are no clean comparison for those that lost every carrier.
D's payload was not recorded; E's traffic, which was the same for each session, makes it 12.7 Gbit/s.

| | Goal | E: the siege | C, before |
|---|---|---|---|
| Settled: fetch p50, p99 | | 279, 341 ms | 299, 351 ms |
| 30 burned relays serve again: p50, longest | 30 s | 5.8, 12 s | 6.0, 6.5 s |
| Fetch p99 by thirds | last within 1.2 of first | 403, 446, 392 ms | 770, 664, 566 ms |
| Fetches that failed | | 28 of 103,244 | 101 of 95,908 |
| Sessions lost or expired; streams reset | none | none; none | none; 2 |
| Calls on time | 99.5% | 99.7% | 97% |
| Busiest working relay against the mean | 2 | **2.16** | |
| An exit's CPU, s a GB | 16 | **16.6**, at 425 Mbit/s | |
| Longest stall | | 133 s | 391 s |

E had a mirror and no storm before it. Its longest stall was of a client whose provider blocked or froze nearly every relay on its list, and the mirror too.

In F, 7,475 sessions were cut off for 280 s and none expired. They resumed after 1.0 s at p50 and **36 s** at p99, against a goal of 15. All 24 slow ones that we read had no UDP: they spent half their
dials on quic, and then saved up for 54 s. The others' p99 was 399 ms, 0.98 of their settled one.

### The checker

| Violations | D, 3.2 million records | E, 1.0 million | F, 1.8 million |
|---|---|---|---|
| Destinations' records | no | yes | yes |
| P1, P2, P3, `P4.abandon`, `P5.six`, Recovery | 0 | 0 | 0 |
| `P4.progress` | **3**; A had 168 | 0 | 0 |
| `P5.apart` | 73 | 0 | 0 |
| `carriers.healthy`, `.kept` | 9, 19 | 0, 6 | 0, 15 |

- **D's three stalls are not traced**, since the stop lost their histories. The two that the report kept began at the second burn and lasted 10 s, and in one a carrier had come up after 3 s.
- Each of the 34 workers that broke `P5.apart` gives an example from after the stop, when shards of the proxy closed out of turn.
- In E, an idle client fell silent on all its carriers after one false alarm, until a NAT had forgotten them. Most of D's look the same. 2b6caae is for that, and came after these runs.
- E and F had no failover, so only D exercised P3.

Two small runs on one machine followed, at 16a807f.

- **A blackout of 746 sessions in 1,500** broke no promise, and the return still took 36 s at p99. Clients without UDP now dial tls, but still make no dial for the 58 s before their deadline.
  Its workers were starved in the ramp, and `carriers.kept` broke 28 times. In the three that we read, a young client abandoned a proven carrier and never got it back. So 2b6caae is not the whole cure.
- **A storm of 2,500 sessions with 80% of the relays freezing** broke no clause. It was meant to repeat D's stalls, but too few sessions lost every carrier.
