# Bottlenecks at scale, in the order that we met them

The present figures are in [the figures of d55d350](figures-of-d55d350.md). Most of what follows was the lab's fault, and each
such fault first looked like a broken promise.

## 1. The harness needed no coordinator

We weighed a controller that commands every machine against a timetable that every machine follows alone. The
timetable won: it has nothing to overload in a storm, and the same code runs on one machine. Its price is agreeing
clocks, and one read-only page for the two facts that no plan can know, the start and who is busiest. That page was
itself a weak point once: a machine that could not read it for 10 s gave up and took 13 relays with it. Another
time a machine read the last run's page, so the page now names its plan.

## 2. An idle session held its ledger

With 2,000 idle sessions an exit, the heap was 35 KB a session, and a profile put 9 KB of that in the ledgers of sent
packets, which were shrunk only when another packet came. They are now shrunk by a timer. 20,000 sessions take 25 KB each.

## 3. Half of a worker's CPU went to waking threads

1,700 clients and their middlebox took 2.2 cores, 45% of it in Go's scheduler. Each relay's route had a timer of its
own, and each packet woke a thread. Deliveries are now rounded up to 2 ms and share a few timers, and a worker has few
threads. One thread was too few: a run with it collapsed, and showed P2, P3, P4 and P5 broken. A middlebox that sees a
keep-alive three seconds late counts it as a new connection. Since then the report gives the workers' timer lag.

## 4. Probes are the traffic

A session that has carried a byte in the last dozen seconds probed four carriers about every 350 ms, to keep the
3 s of P4. That was some 20 packets a second, against 0.3 for an idle one, so one 200-byte message cost over 200
packets. We had sized the lab by bits a second, and should have sized it by the sessions that are awake.

## 5. Overload feeds itself

The first run of 30,000 sessions had 40 relays on three machines, whose virtual network carried about 110,000 packets
a second each. Arrivals reached that after 55 s. Carriers then looked overdue, and an overdue carrier is probed every
80 ms and pinged every 100 ms, which is several times the load. Dials rose from 2,000 to 3,000 a second, joins from
2,000 to 10,000, and the run never recovered in its remaining eight minutes. The exits and relays stayed within their
memory, and no byte was wrong.

The lab made it worse: its proxy queued without bound, up to 2 GB a worker. It now sheds what is late. But the loop was
the product's. The dense probes are what tells a freeze from 30% loss within 3 s, so thinning them trades against P4;
[probing.md](probing.md) has that trade, and how the loop was broken.

## 6. A transparent proxy blinded the dialler

After a blackout of 290 s, 4,962 of 5,020 sessions came back 29 s late, and had expired. We guessed at a queue of
joins. One client's log showed six dials in 17 s and then none for 43 s, minute after minute. The socket proxy
completes TCP's handshake itself, and the dialler took each answer for the end of the outage, so it never spread its
dials. The simulators had missed it, since they lose SYNs. A transparent proxy or a captive portal does the same as our
proxy, so we fixed the client and not the lab: only the first answer since the last carrier counts.

## 7. Probing a killed exit's sessions all at once

To time a failover we first made every affected session send a request at the kill. A thousand sessions that all probe
densely overloaded three workers, and gave a p99 of 27 s. Idle sessions really notice at their next keep-alive. One
in ten is now probed, beside those that happen to be busy.

## 8. One goroutine sent a worker's every packet

After the third item, all routes shared one delay line, which wrote to sockets under its lock. A worker shed packets
while its machine was 62% busy. There is now a line for each core, and it writes outside the lock.

## 9. The origin shared a kernel with the exit

Beside fifty sessions that read nothing, the others' median fetch went from 224 to 492 ms, on an exit that used 0.6
of a core. We suspected the origin's send buffers, which grow to megabytes for each stalled reply and count against the
same limit on TCP memory as the exit's sockets. They are now small, and on a larger machine the median stays at 222 ms.
Each exit's machine also had an origin of its own for calls,
so a call that changed exits was answered from its start again, and the checker reported duplicates.

## 10. An idle session's takeover shortened its five minutes

The first sound run of 30,000 sessions had 294 expiries in a blackout of 280 s. All the twelve that we traced had failed
over, while idle, some 20 s before it. An exit adds a keep-alive period to the five minutes only for an idle session, and
the new exit counted a session as busy from its creation, while the client stayed silent. We could have woken the client
at a takeover, at 200 packets for each session in the middle of a storm. The exit now starts a session as idle.

## 11. The swarm cost more than the fleet

By then the swarm needed four cores for each 1,700 clients, and so 1,700 cores for the whole. We expected a few hot
spots, such as the gate's fsync or certificate checks. The clients keep no files, and the profile was flat: a quarter of
an idle worker was system calls and a quarter the scheduler, and nothing else came near. So the savings came in many
pieces, and the largest was the product's, [fewer probes](probing.md).

| Change | Effect |
|---|---|
| The proxy shares one onward socket among flows to different relays, as a carrier-grade NAT does | Half the descriptors and 4 of 10 goroutines a client gone. Before, a machine ran out of ports at 7,000 clients |
| A join's X25519 no longer goes through `curve25519.X25519`, which derives a public key at every call | 300 to 105 µs at the exit, in three runs each |
| 2 ms of timer slack | In one run each, exits went from 0.15 to 0.09 cores and workers from 0.15 to 0.11 |
| `SCHED_BATCH` as well | 0.11 and 0.13: worse, and dropped |

We weighed judging packets inside the client's own socket calls, which saves two system calls of three. It needs a seam
in the shipped client that only the lab would use, so we kept the proxy.

Reading the proxy for this showed a storm of its own making. A TCP dial that met a blackout was retried for two minutes,
though its client had given up after ten seconds, so the end of an outage let every stale dial through at once.

## 12. The machines' network charges by the packet

The first try at the full size, on 256 cores, lost a tenth of its packets between machines at only 40,000 a second each.
Trunks pack records, but 24,000 trunks are each too quiet to have two at hand. We built two remedies.

| | Result |
|---|---|
| A pool of relays for each machine, so that only trunks cross (commit 9d33824) | Halves the packets, and changes the test: a burn of the busiest relays can take one pool whole |
| An overlay that gathers each machine's IP packets for 5 ms | 6,400 datagrams a second on 21 machines, whatever the load, for about 0.2 of a core. It adds 25 ms to a round trip |

With the overlay, the pools were not needed. It also wakes each exit and relay at most once a tick.

## 13. The slowest machine decides

On 168 cores, the same share of the ramp took 1.7 cores on one machine and 6.1 on another. The three slowest saturated
before any fault, and their exits took the other machines' sessions with them. A host may now be named several times,
and we weight by a three-second benchmark. Our first weights trusted it too much: at the return it was the machines with
the most weight that saturated, since slow ones are less slow when busy. Three shares against four was enough.

## 14. One promise was bought with another goal

With all 400 relays and 60 exits, and 120,000 sessions, the lab kept up for the first time. A request at the burn then
waited 3.0 s at p99, where 30,000 sessions had given 0.5 s. Size had nothing to do with it. To keep the dial limit across
an unseen change of address, an idle client had begun to speak on one carrier at a time. When that one was burned, it
gave up the three healthy ones that it was holding back, and redialled: 185,000 dials for 119,000 burned carriers at the
full size. No clause of the checker minds a healthy carrier being abandoned; the table of affected sessions showed it.
The others now speak after 0.4 s, which gives 0.96 s and 132,000 dials.

The rest of that price is still paid. Four silent flows and two dials fill the minute, so 8 of 352 sessions that lost
every carrier, in four runs, took over 30 s. In one run two such sessions were still waiting when the blackout began, and
expired after more than five minutes without a carrier.

## 15. The return is the peak, and the lab's peak most of all

Everything else fits in about half of 328 cores. The return of 172,000 sessions is as many handshakes and more in two
seconds, on processors that real clients would not share.

| Sessions | Cores | Return over | Resumed: p99 | Expired | |
|---|---|---|---|---|---|
| 120,000 | 168 | at once | 34 s | 179 | starved |
| 300,000 | 328 | 20 s | 10.5 s | 0 | 232 cores busy |
| 300,000 | 328 | 2 s | 2% never | 1,406 | starved |
| 30,000 | 328 | 2 s | 2.3 s | 0 | 67 cores busy |
| 300,000 | 584 | 2 s | 10.0 s | 0 | 493 cores busy for 2 s |

The builds differ, so the rows say what the lab needs and little more. In the first the proxy shed
whatever was 250 ms late, which turned a short burst into loss for the untouched sessions too; it now waits a second. And
the report's lag, a p99 over the whole outage, was far too mild about its last seconds. It now gives the worst two.

## 16. An exit that is short of cores can stay down

In the starved run on 328 cores, eight machines were still saturated when it ended, 48 s after the return, and the exits
were still answering over 30,000 Hellos a second. Those machines held clients and middleboxes too, so we starved only the
servers of a small fleet, on one core, for 40 s. One run of three stayed down in the same way, with exits that answered
1,500 Hellos a second and carried almost nothing.

We guessed at the queue. At that rate 4,096 Hellos are five seconds, and a client waits less for its answer. So we
dropped those that had waited a second (commit 9cc6414), and ran both builds with some busy loops left on the core.

| Loops left | As it was | Dropping stale Hellos |
|---|---|---|
| 1, two runs | recovered; 476 and 134 of 2,000 sessions lost | recovered; 514 and 429 lost |
| 3 | recovered after a minute; 257 lost | not in 70 s; 1,067 lost |
| 5 | not in 70 s; 1,070 lost | not in 70 s; 1,305 lost |

The change altered the overload and did not end it: fewer dials and more probes. We took it out. The queue may be a part
of the cause, but is not all of it.

## What is still open

- That overload has [its own page](starved-exits.md). The cure has not run at the full size.
- Sessions that lose every carrier miss the goal of 99% in 30 s.
- The full size has run at 0.005 of the design's traffic, and only on clean links.
