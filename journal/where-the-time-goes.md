# Where the time goes

**The question.** Where does the time go when the brief's whole fleet, with 300,000 sessions, 400 relays and 60 exits, goes through its storm on `field`, and where does it go on `people`?
That fleet had run only on `hostile`, where every user has the same link. One machine of 32 cores drives about 4,500 sessions, so it cannot show 100,000 that redial together.

**The rehearsal's question** came first. A link of `field` costs the lab more CPU than one of `hostile`, so does a machine still carry its share of 2,222 clients? That took 13 machines of 8 cores, and the answer was yes: they were 49% busy at the storm's height.

Everything here is of release 0.5, bc68b489.

## The answer

**The servers are not what users wait for.** In the fleet a typical fetch is within 1.6 times its limit, and the slowest 1% within twice. The tail belongs to single users:

1. On `people`, 5% of the users have half of the slow fetches. Phones behind a proxy that terminates TCP are the largest cause, and newcomers the steadiest.
2. In the fleet, a session that loses every carrier takes 4 s at the median and 20 s at p90, where under 1 s is possible. It mostly waits for the dialer's own pauses, and not for the limit of six.
3. A newcomer's first fetch takes three times its limit at the median, and ten times at p99.

## The fleet

No byte was wrong, no session was lost, and nobody made a seventh dial. P1, P2 and P3 held. **P4 did not, and the run is not valid by the lab's rule**, since other tenants starved some machines. It was made once.

    larchway lab swarm plan P storm --seed 7001 --sessions 300000 --relays 400 --exits 60 --traffic 0.115 --hot-exits 3 --hot-traffic 1.15 --fetch-gap 50s \
        --control --first-fetch --strict=false --profile field,penalty=2m --ramp 150s --settle 40s --quiet 30s --watch 60s --aged-accounts 1200000 --aged-months 2 \
        --workers 1 --worker-cores 2 --relay-cores 1 --exit-cores 6 --exit-memory 4294967296 --client-hosts ... --relay-hosts ... --exit-hosts ...

It had 186 virtual machines of 8 cores: 135 of clients, 29 of relays, one for each of the three hot exits, and 19 with three other exits each. `lab bundle --size 59000 --tick 10ms` joined them, and the run cost 305 core-hours.
It is smaller than the brief in three ways. Traffic is a tenth of the design's except at the hot exits, which makes 9.4 Gbit/s in all. The 1.5 million accounts had two months of renewals, and not twelve.
The exits started with no counts of earlier use, since those came to 4 GB. As in every swarm, all users have UDP and the middlebox cannot lose TCP segments.

### How long each phase took

The limits of fetches are the lab's [floors](../docs/design/lab.md#floors), for the 17,835 fetches of 2,500 users drawn at random, on their own links. The other limits count round trips of the median link, 170 ms.
Nothing is subtracted for the lab, which adds about 0.15 s to a fetch: the control's took 0.25 s on a link whose round trip is 40 ms.

| Phase, s | Count | Limit | How the limit is counted | Half | 90% | 99% | Last |
|---|---|---|---|---|---|---|---|
| First dial to a session | 340,366 | 0.34 | A handshake and a Hello | 0.82 | 3.1 | 8.1 | 6 had none |
| A newcomer's first fetch | 326,086 | 0.72; 1.2 on the longest links | That and a fetch | 2.2 | 5.4 | 12.6 | 286 failed |
| A fetch while sessions arrive | 100,373 | 0.38; 1.15 at p99 | Floors | 0.64 | 1.10 | 5.5 | 87 failed |
| A fetch when settled | 26,502 | The same | | 0.58 | 0.86 | 2.4 | 4 failed |
| **A fetch through the storm** | 122,933 | The same | | **0.60** | 0.93 | **2.2** | 39 failed |
| First burn: kept a carrier, works again | 9,626 probed of 95,320 | 0.17 | One request | 0.48 | 1.0 | 1.9 | 7.4 |
| First burn: lost every carrier | 368 | 0.85 | Two round trips to notice, two to join, one request | 4.0 | 14.5 | 52 | 2 not in 60 s |
| Second burn: kept a carrier | 17,475 of 173,712 | 0.17 | | 0.55 | 1.1 | 2.0 | 8.3 |
| Second burn: lost every carrier | 1,491 | 0.85 | | 4.1 | 19.6 | Over 60 | 32 not in 60 s |
| The killed exit's sessions work again | 522 of 5,260 | 0.43 | The notice, a takeover and a request | 1.3 | 1.9 | 3.2 | 52 |

The next table is by machine. A machine of clients has finished a phase when the last of its sessions has.

| Machines of clients, s | Half | 90% | Last | The long tail |
|---|---|---|---|---|
| Every arrival has a session, after the ramp's end | 5.9 | 13.7 | 68 | 54 |
| First burn: kept a carrier | 1.7 | 3.2 | 7.4 | 4.2 |
| First burn: lost every carrier | 4.3 | 21 | Over 60 | Over 39 |
| Second burn: kept a carrier | 2.3 | 3.5 | 8.3 | 4.8 |
| Second burn: lost every carrier | 23 | Over 60 | Over 60 | Not seen |
| The kill | 1.6 | 2.4 | 52 | 50 |

### What the machines did

These are shares of all cores, from `/proc/stat` every 2 s. The storm's rows are for the 6 s after the second burn, by when all but the sessions with no carrier worked again. Nearly all of the kernel's time is sending and receiving, in part for the lab's own tunnels.

| Machines, % | Phase | Computing | Kernel | Disk | Stolen | Idle | Sent, Mbit/s |
|---|---|---|---|---|---|---|---|
| A hot exit | Arrival | 23 | 23 | 0.0 | 4 | 50 | 673 |
| | Settled | 37 | 33 | 0.0 | 1 | 28 | 1,397 |
| | Storm | 37 | 32 | 0.0 | 1 | 30 | 1,380 |
| Three other exits | Arrival | 35 | 26 | 0.0 | 10 | 29 | 294 |
| | Settled | 33 | 27 | 0.0 | 9 | 30 | 473 |
| | Storm | 39 | 29 | 0.0 | 7 | 25 | 484 |
| Fourteen relays | Arrival | 17 | 34 | 0.0 | 10 | 40 | 395 |
| | Settled | 15 | 34 | 0.0 | 7 | 44 | 547 |
| | Storm | 13 | 34 | 0.0 | 10 | 42 | 522 |
| 2,222 clients and their middlebox | Arrival | 21 | 16 | 0.0 | 11 | 52 | 16 |
| | Settled | 22 | 17 | 0.0 | 7 | 54 | 15 |
| | Storm | 27 | 18 | 0.0 | 7 | 48 | 13 |

The storm hardly shows at the servers, since dials are paced. Exits put off three joins in all of it. Idle machines were waiting for packets, and no machine waited for its disk.

A hot exit's own process took 2.6 cores computing and 0.9 in the kernel for 1.1 Gbit/s of payload. In its profile, sessions' turns were 49% (planning packets 23%), input 18% and sending 17%. Its goroutines waited 0.3 to 0.4 s a second for mutexes.
Two of the three hot exits called themselves swamped in 3 of 38 readings each. An exit with a tenth of that traffic still took 1.1 cores, so about 0.85 cores go to holding 5,000 sessions and the links to other nodes, whatever they carry.

### Why the last ones were last

**Fetches.** These are the fetches of the settled time and the storm that took over 2.5 s with their close, by what else was so. They are 0.89% of the 241,278 streams that the histories call fetches, which is more than the report times.

| What else was so | Share of all, % |
|---|---|
| The client's or the exit's machine was losing over 35% of its time to other tenants | 0.33 |
| A neighbour's download shared the link | 0.22 |
| Nothing but the link's varying rate, queue and loss | 0.22 |
| The session had no carrier | 0.05 |
| The client was under 10 s old | 0.04 |
| A carrier had just died, or the exit had | 0.03 |

On the machines of clients that never lost 20% of any 6 s, fetch p99 through the storm was 2.0 s. So the starved machines do not explain the p99 there, although they explain half of it while sessions arrive (5.5 s against 2.6 s).

**Sessions that lost every carrier** were last because they waited. We read the 162 of the second burn that took over 19.5 s and had their events kept. Only 8 had used five dials in the minute before.
They made 485 dials, and 268 of those went to burned relays. The usual history is one quic dial to another burned relay, which fails in 1 to 4 s, and then **no dial for 16 to 29 s** with four or five of the minute's places free.
They also noticed late: idle sessions abandoned their carriers 2.8 s after the burn, which is most of the median.

**Newcomers.** Of the 3,387 that took over 8.1 s to get a session, 1,653 were on a starved machine or exit, and 1,591 had met three freezing relays in a row.

**The breaches of P4** follow the machines.

| Clause | Violations | On the seven most starved machines of clients | The median machine |
|---|---|---|---|
| `P4.progress` | 2,841 | 2,317 | 4 |
| `P4.abandon` | 2,124 | 1,757 | 0 |
| `carriers.healthy` | 43,201 | 28,752 | 103 |
| `carriers.kept` | 9,708 | 7,641 | 15 |
| `recovery.first`, `recovery.steady`, `P5.apart` | 9, 1, 4 | 7, 1, 4 | 0 |

We first took the other stalls for a fault of calm machines, since their clients' and exits' machines lost little time. But 105 of the 124 machines' examples went through one machine of relays, and 104 began between 100 and 120 s.
That machine was then 94% busy, and its relays' handshakes took 1.2 s where others took 0.6 s. **Nothing steers newcomers away from a relay that is short of CPU**, and that is a fault of ours.
The median machine's 103 breaches of `carriers.healthy` are the known false alarms on links that vary.

One machine of three exits lost 64% of its time throughout. Its exits said that they were swamped, and ended with 1,800 sessions each where the others had 5,300. No session failed over from them.

### Stolen time

These are the mean shares over the run, in %, machine by machine. The mean of all was 8.7, and 64 machines lost over 40% in some 6 s.

- Hot exits: 1, 2, 4.
- Other exits: 4, 2, 7, 15, 18, 2, 7, 8, 2, 7, 2, 4, 5, 64, 4, 5, 10, 3, 2.
- Relays: 23, 10, 3, 26, 16, 14, 15, 26, 7, 4, 4, 6, 5, 4, 9, 5, 3, 4, 4, 20, 4, 9, 8, 8, 8, 5, 3, 3, 10.
- Clients: 19, 7, 32, 2, 7, 29, 8, 9, 8, 3, 4, 14, 26, 8, 10, 3, 4, 25, 2, 30, 11, 14, 3, 6, 2, 2, 4, 14, 5, 6, 10, 10, 17, 4, 2, 4, 1, 10, 3, 10, 4, 3, 42, 0, 28, 8, 6, 27, 1, 6, 31, 3, 3, 6, 4, 1, 8, 11, 9, 5, 2, 8, 6, 3, 5, 6, 29, 9,
  4, 4, 12, 10, 2, 6, 2, 7, 4, 7, 3, 8, 55, 2, 7, 3, 7, 5, 5, 5, 10, 9, 4, 6, 3, 4, 4, 3, 6, 21, 2, 2, 0, 1, 19, 10, 40, 1, 10, 7, 2, 7, 2, 3, 0, 16, 17, 8, 9, 5, 2, 6, 7, 10, 6, 20, 1, 1, 32, 2, 2, 4, 4, 12, 12, 9, 0.

The rehearsal's 13 machines lost 2, 6 (exits), 6, 6 (relays) and 2, 7, 2, 9, 2, 0, 5, 20, 1. It was not valid either, since six middleboxes each held a datagram for just over 0.3 s.
Its 20,000 sessions broke only `carriers.healthy` and `carriers.kept`, and its fetch p99 through the storm was 1.9 s.

## People

These are six runs of 60 users each, on a machine of 32 cores that did nothing else.

    larchway lab bench people --users 60 --parallel 6 --for 150s --seed SEED

| Seed | Fetch p50, s | Limit | Fetch p99, s | Limit | Failed, % | Broken | Valid |
|---|---|---|---|---|---|---|---|
| 7101 | 0.40 | 0.30 | 4.5 | 0.82 | 0 | | No |
| 7102 | 0.38 | 0.27 | Failed | 0.80 | 1.25 | | Yes |
| 7103 | 0.37 | 0.28 | 3.7 | 0.86 | 0 | | No |
| 7104 | 0.36 | 0.28 | 3.9 | 0.68 | 0 | | No |
| 7105 | 0.39 | 0.27 | Failed | 1.31 | 1.14 | `P4.progress` 141 times, `P4.abandon` once, `carriers.healthy` 5 times | Yes |
| 7106 | 0.39 | 0.29 | 7.6 | 0.71 | 0.41 | The same, 7 times, once and once | Yes |

The three invalid runs were 85 or 86% busy in their worst 10 s, where 85% is allowed, and their timers were 1 ms late at p99. Other tenants took 10% of the last run's time, and under 0.4% of the others'.

The next table pools all 360 users. Its fetches are read from the histories, which date a fetch's end from its close, so they are about a round trip longer than the report's.

| Phase, s | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| First dial to a session | Two round trips with UDP. Without it, 1 s and three | 1.6 | 2.8 | 5.0 | 9.8 |
| The first fetch | That and a fetch | 2.7 | 6.6 | 13.1 | 23 |
| Fetches of a user's first 10 s (17,965) | | 0.67 | 3.8 | 15.9 | 91 failed |
| Later fetches (251,938) | 0.28; 0.7 to 1.3 at p99 | 0.56 | 1.5 | 11.5 | 1,167 failed |
| **All fetches** | The same | 0.56 | 1.7 | **12.0** | 0.47% failed |
| Users, by their own p99 from the report | 0.37, 1.0, 2.7 and 4.7 for these columns | 1.8 | 6.6 | Failed | 9 users' p99 is a failure |

**The p99 of many users is about 12 s, and a run of 60 usually hides that.** The 18 worst users have 53% of the fetches over 2.5 s, and the 36 worst 74%. So a build must be judged over several hundred users.

| Fetches over twice the limit's p99, by likely cause | Mean share of all, % | The six runs' range |
|---|---|---|
| tls through a proxy | 2.17 | 0.64 to 5.69 |
| A neighbour | 1.18 | 0.53 to 1.85 |
| No carrier has lasted yet | 1.04 | 0.95 to 1.12 |
| Nothing but the link, on tls | 0.94 | 0.31 to 1.78 |
| A carrier has just died | 0.53 | 0.31 to 0.75 |
| No carrier, since UDP was blocked | 0.35 | 0.06 to 0.83 |
| A policer | 0.30 | 0.01 to 1.12 |
| Nothing but the link, on quic | 0.19 | 0.01 to 0.36 |
| Its floor is as high | 0.12 | 0.03 to 0.16 |
| No carrier, since a burn | 0.04 | 0 to 0.16 |

Where UDP passes, the runs' p99 was 1.5 to 3.2 s. With no UDP and no proxy it was 3.5 to 11.1 s, and behind a proxy 3.1 s to failed. **Not all failures are behind proxies:** users who lose UDP during their visit failed 4.4% and 8.1% of their fetches in two runs.

In the middle 100 s of the first five runs, the machine spent 31 to 34% computing, 50 to 52% in the kernel, nothing on disk, and 16 to 17% idle. The lab took 31% of the processes' time, the relays' TCP helpers 20%, and the relays, the exits and the clients about 16% each.
So a helper costs more than its relay. With timers 1 ms late, no fetch waited for a core: they waited in links' queues, for TCP's repairs, and for carriers.

## What to work on

| Gap | Size | Where |
|---|---|---|
| Phones behind a proxy, and those who lose UDP | Most of the failed fetches, and the p99 of many users | The sender for proxied paths, and the dialer's turn to TCP |
| Newcomers | 1% of all fetches in every run, so no p99 near the limit is possible without them | Handshakes over TCP, and freezing relays met in a row |
| Links that fade or are shared, with no UDP | 2.4% of fetches | The session's rate and its queue in TCP |
| A session that loses every carrier | 20 s at p90, against 0.85 s | The dialer's pause after a failed dial |
| A relay that is short of CPU | Nearly every stall on a calm machine | Advice, which knows nothing of a relay's load |

## What the first fixes cost on `people`

Release 0.5 and 8ba83680 ran alternately, with `--users 50 --parallel 5 --for 75s`. All six runs were valid. Each cell has 0.5 first.

| Seed | Fetch p99, s | Failed fetches | Breaches of `P4.progress` | No UDP and no proxy: p99, s | Their page p95, s | Their median download, Mbit/s |
|---|---|---|---|---|---|---|
| 7201 | 4.9; 3.8 | 0; 0 | 0; 0 | 4.7; 4.6 | 15.4; 23.4 | 5.2; 3.9 |
| 7202 | 12.7; 5.5 | 53; 34 | 0; 0 | 5.1; 5.6 | 14.1; 17.7 | 2.6; 2.0 |
| 7203 | Failed; 20.0 | 322; 113 | 4; 137 | 4.9; 8.9 | 9.0; 9.4 | 3.9; 4.2 |

The p99 is better in each pair, but users without UDP are worse off in the last columns. That was not traced, and we suspect [the changes to skipping](when-to-skip-holes.md).
