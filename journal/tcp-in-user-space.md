# With UDP blocked: read out of order, and send from user space

This replaces the design in [UDP blocked](udp-blocked.md) and [TCP timeouts](tcp-timeouts.md). Figures are from `larchway lab bench` on the main job, at
20 Mbit/s and a 100 ms round trip, unless they say otherwise. Those with no count of runs are from three to seven runs of 30 to 100 s on a shared machine.

## The problem

Blocking UDP took the main job's fetch p99 from 0.28 s to 3.5 s at 30% loss, and some ten mechanisms had grown around that. A video call at 3% loss was
56% on time upwards, and sent 4.0 bytes for each of payload.

## The limit for TCP that delivers in order

Suppose that every lost segment is resent 110 ms later, for ever, with no window and no queue. A flight is whole when it and all before it have arrived.
These are from 1,500 to 20,000 draws of that. A path for short flights carries 15 segments a round trip, one for a call 5, and one with bulk 140.

| Fetch p50 and p99, ms | 3% loss | 10% | 30% |
|---|---|---|---|
| One path with the bulk on it; only the way down in order | 406, 594 | 569, 833 | 1,078, 1,571 |
| One path free of bulk; both ways in order | 320, 577 | 555, 899 | 1,200, 1,860 |
| A copy on each of two such paths | 225, 408 | 430, 643 | 965, 1,354 |
| The same, with the way up read out of order | 210, 364 | 342, 503 | 613, 892 |
| The same on three | 210, 320 | 320, 430 | 562, 804 |

| A call on time | 3% | 10% | 30% |
|---|---|---|---|
| A path of its own | 99.7% | 95% | 56% |
| Two of its own | 100% | 99.8% | 81% |
| Two that also carry the short flights | 100% | 98.7% | 38% |

So the kernel was a factor of 2.6 from the limit at 30%, and the limit is itself three times what UDP gives. The first gap is the sender's: its window and its timer.
The second is the receiver's. And with four carriers, a call that is 70% on time in order at 30% loss leaves the fetches one path.

## The contenders

| Design | Needs | Outcome |
|---|---|---|
| The kernel at both ends, governed | nothing | Kept, as what runs with no helper and behind a CDN |
| The relay's end in user space | a helper at the relay | **Chosen.** The packaged relay starts one. |
| Both ends in user space | one at the client too | **Chosen** where there is one, as with the packaged `--tun` |
| The same, sending each resend twice | `tcp-helper --double-resends` | Kept behind that switch |
| A packet socket that only reads, beside the kernel's sender | `CAP_NET_RAW` | Not built. It is a part of the above, and leaves the window and the timer, which are the larger gap. |
| Congestion control in BPF | `CAP_BPF`, for the whole machine | Not built. The timer stays, and so does the order. |
| Acknowledging holes, so that nothing is resent | a helper at the receiver | Not built. It would be as fast as UDP, but whoever drops a segment then sees it acknowledged. |

Ten seeds of 120 s each, ten at once on an 8-core machine whose timers were 2 to 27 ms late at p99. Brackets give the range over seeds. All are from 49ac5a6 or
the commits just after it, before [segments were capped again](#segment-size). VLESS is sing-box's.

    sudo larchway lab bench tcp-only --seeds 10 --tunnel larchway+unprivileged,larchway,larchway+double,larchway+privileged,vless

| 30% loss | d55d350 | No helper | At the relay | And doubling | At both ends | VLESS |
|---|---|---|---|---|---|---|
| Fetch p50, ms | 1,746 | 1,310 | 793 | 671 | 270 | 4,793 |
| Fetch p99, ms | 3,203 | 3,213 (1,837 to 5,087) | 1,332 (1,160 to 1,667) | 1,188 | 807 (448 to 1,310) | 12% fail |
| Pages that fail | 6% | 2.8% | none | none | none | 45% |
| Call on time, up and down | 70%, 30% | 59%, 31% | 99.5%, 32% | 99%, 55% | 99.9%, 97.3% | 54%, 54% |
| Download, Mbit/s | 4.0 | 5.3 | 6.6 | 4.8 | 6.8 | 0.2 |

Doubling was measured on the busiest machine. An earlier build on a quieter one had 76% of the call on time, and 6.2 Mbit/s.

| Other networks | At the relay | At both ends | VLESS, five seeds |
|---|---|---|---|
| No loss: fetch p99; download | 297 ms; 14.6 Mbit/s | | 3,883 ms; 15.6 |
| 3%: fetch p99 | 496 (470 to 555) | 363 (339 to 431) | 4,398 |
| 10%: fetch p99; call down | 714 (698 to 737); 92% | 464 (443 to 494); 99.8% | 7,106; 73% |
| 30% and 300 ms: pages that fail | 5.6% (0 to 51) | none | |
| 30% in bursts of 50 ms: pages that fail | none | none | |
| `tcp-video`, 60 s: on time up and down; bytes a byte | 99.7%, 99.3%; 1.28 | | 96%, 97%; 1.14 |

With the cap (81f89ac), on a quiet machine: at the relay, a p99 of 1,283 ms and 7.0 Mbit/s at 30% loss, and 303 ms and 14.4 Mbit/s with none (five seeds each); at both ends, 711 ms, 7.2 Mbit/s and 98% of the call (four).

## Reading out of order

A TLS 1.3 record's nonce is its place in the sequence, and a reader behind a hole does not know how many records the hole has. Minion tries numbers until one opens,
which a peer can make costly. So after the upgrade both ends seal records of the same shape whose nonce is their offset, with keys from the TLS exporter. Through a proxy the two
exporters differ, and the WebSocket stays. The TCP hands each byte over once and keeps none; the record layer keeps only the ends of records that a hole has cut.

The session is not told. It sees a packet arrive after a later one, and from then on sizes repair for that path as for UDP, in place of whole copies. At first that hardly worked on quiet paths:
the ledger forgot an overtaken packet after 1.25 round trips, and TCP's resend takes two.

## The helper

It takes a TCP socket over a Unix one, makes it deaf, reads its numbers with `TCP_REPAIR`, and opens a raw socket for that one connection. From then on it copies segments both ways, and checks only
that those going out have the connection's ports. A stranger's packets match no filter, and nothing is taken over before a cookie is accepted. Handing the raw socket itself to the relay would save
two copies and survive a restart of the helper, but its holder can forge any packet. The helper serves only root and system users, since a socket's owner could meddle during the moment of repair mode.

The packaged unit ran under systemd 252 with the relay's and the exit's, at 10% loss. The relay's unit started it, it took the relay's carrier, and a download of 6 MB arrived whole, as did another after it was restarted.

A connection moves only when it has shown loss, so a clean link has the kernel's speed and the kernel's fingerprint. The kernel cannot be told to stop resending, so writes pause until all
are acknowledged: about 0.7 s under bulk. That made the slowest fetches follow each new carrier. A client that has seen loss now says so in its upgrade, and both ends move before there is traffic.
With a helper at both ends that took the p99 from 557 to 409 ms at 3% loss and from 549 to 414 at 10% (four runs each).

### What a censor can see

| Of a connection in user space | Against the governed kernel |
|---|---|
| Sequence numbers, timestamps, window scale and the layout of options go on as they were | the same |
| It does not slow for loss | the same |
| It resends after about 1.1 round trips, where Linux's timer waits 200 ms more | new; needs the flow's round trip |
| It sends no small empty records after a flight | one tell fewer |
| Over IPv4, its IP identification jumps once. It reports no duplicates (D-SACK), and stops using ECN. | new; needs state for each flow |
| With `--double-resends`, a segment twice in a row | new; one comparison |

The last is why that switch is off. We thought that only it could bring an unprivileged client's call near 70%, and [were wrong](calls-over-tcp.md). An operator who fears the others masks the helper's unit.

## The governor

It now steers every tls connection, since BBR's queue was what made fetches slow on a clean link. A model of a link, which is its test, gave these.

| Design | Link used, one connection and four | Mean queue, ms |
|---|---|---|
| A rate: the window over the latest round trip | 96%, 94% | 24, 44 |
| The same, slowed to 40% while a window is in flight (chosen) | 99%, 100% | 11, 18 |

The first is the second with a round trip more of delay in its loop, and it oscillates. The model then missed these faults that the bench found.

| Seen | Cause | Now |
|---|---|---|
| With `jitter=40ms`, a download of 0.2 Mbit/s | The model let segments overtake, so some were always quick. In order, all are late, and that passed for a queue. | Delay that stays during a dip is not ours: 8.7 Mbit/s. What a dip takes away beyond our own queue is a sibling's, and is not borne, or four carriers raise each other's (462 ms at 1 Mbit/s, against 96). |
| Twice too much into a lossy policer | Receipts come in bursts, so the writer was seldom held back for a whole round, and loss was judged only then | It is judged whenever the writer was held: 102% too much became 17% |
| A new carrier fell to 35 KB/s | Its first ten segments were lucky, and all later loss was put down to a policer | No cut before a dip has measured the link |
| 75% too much into a policer, once only bulk dipped | Each of four carriers took the others' excess for the link's own loss. That is a stable state. | They dip together, by the time of day and the client's address: about 25%. This was once rejected because a censor can work the times out, but it sees the dips anyway. |
| Fetches of a second in mid-run | A carrier for short flights began its dip just when a burst of them filled it | Only bulk dips |

Fades and policers both lose packets in runs, and a sender in user space has no timeouts to tell them by. The scatter of the loss alone let four connections send 2.4 times a shallow link's rate, and so did the length of
runs alone. With no allowance for fades, a lone connection used as little as 18% of its link. A fade is now a run that lasts 40 ms and is too long for chance, on a link that loses under 47%.

The sender in user space had a fault of the same kind. Behind a slow link it probed each segment before the answer could come, and took that answer for the probe's, so 60 segments cost 900.
An answer that would mean that all between the two copies was lost is now put down to the first, as in F-RTO, and they cost under 90.

### Too much into a policer

Three carriers sent more into a policer than d55d350 had, and the more so the busier the machine. A trace of each round showed windows of two to three times the link that lost half for seconds with no cut.

| Cause | Now |
|---|---|
| One round 6 ms late passed for a queue. The carrier then forgot the policer, bore twice the loss and grew fast. | Once a policer is found, only a queue of four rounds undoes that |
| A window that had outgrown the session's never held the writer back, so its loss was not judged | It is judged unless the window is small or little of it is used |
| An idle writer takes no readings, so scattered losses came as one run and could pass for a fade | What such a reading shows delivered is taken off the run |

The model had no late rounds, and so had missed it. With 3 ms of lateness and 30% loss it sends 23% too much over its first minute (24 seeds), and these were tried there. The last two fixes above were in all, and change nothing in the model, whose writers are never idle.

| Change | Too much | Outcome |
|---|---|---|
| Four rounds of queue, once policed | 9% | Chosen |
| Four rounds of queue, always | 9% | No better on the bench (12% and 13%, three seeds), and it touches every link |
| No doubling of the doubt just after a cut | 16% | Less than the above, and little on top of it |
| Forgetting the background when a dip is far below it | 20% | Too little |
| Cutting from the part of the window that was used | 21% | Under fades and over a shallow queue, too little of the link is used |
| No growth after a bad round; slower growth when policed; no background from light rounds | 21 to 24% | Nothing |

The bench's `tcp-policer` and `tcp-lossy-policer` gave these, with the builds side by side and timers 3 ms late at p99. Each cell has the median of seeds 1 to 3, that of seeds 4 to 7, and the range of all. The design was chosen on the first three.

| Sent beyond what passed, % | Before | After | d55d350 |
|---|---|---|---|
| No loss | 11.8, 12.5 (8.6 to 13.9) | 6.4, 10.8 (6.1 to 11.8) | 7.6, 8.3 (7.3 to 10.3) |
| 30% loss | 19.0, 14.0 (7.5 to 30.2) | 11.8, 10.9 (9.0 to 19.6) | 15.8, 8.7 (6.8 to 20.3) |

With timers 7 ms late, the build before sent 18% and 28% too much. The download is 7.8 Mbit/s without loss and 4.6 to 5.0 with it, about as before.
With no policer, medians stayed about the same in `tcp-only`, `tcp-download`, `tcp-bursts`, `tcp-clean`, `tcp-congestion` and `tcp-two` (three seeds each). But one `tcp-download` had 5.6 Mbit/s where others had 9 to 10.7, and one
`tcp-only` a fetch p50 of 1.6 s. Neither is explained. On a busier machine, 15 more downloads and 8 more runs of `tcp-only` were no worse than the build before. A cut by chance is now remembered for longer, so look there first.

## A lone carrier

At 300 ms, pongs wait behind holes for over 2.7 s. The client gave its only carrier up, dialled again, and ran out of dials. TCP knows better: it sees segments arrive and its own acknowledged. So the carrier
vouches for such round trips, for up to 6 s behind one hole. With that and less bulk queued, failed fetches in `tcp-lone,rtt=300ms` went from 48% to none, and the download from 0.3 to 3.7 Mbit/s (five and four runs).

A proxy that ends TCP acknowledges for a carrier that is frozen beyond it, which put abandonment off to 5 s. So the carrier vouches only within 6 s of a resend, a hole or a long queue.

## The session

| Mechanism | Now |
|---|---|
| Rescues, beside nudges | One reinjection for both kinds of path |
| The thin path, its window and its 20 s of strain | Gone. A call gets the newest of four paths if it is often late. With three, that took the fetch p50 from about 800 to 940 ms for a call that stayed unusable. |
| A second path for middling transfers | Only while over 16 of them wait. One connection in user space fills the link (10.4 Mbit/s at 30% loss, against 4.3 in the kernel). With no such rule, 11% of pages failed without a helper. |
| Copies of datagrams on every path | At most 40 KB/s of them. A voice gets up to three, and a video none: one resend is in time at 3% loss. |
| A window of 2.5 round trips | 1.5 while anything short is about. That took the p99 on a clean link from about 590 to 300 ms. |
| Clogging | Kept as *lagging*. Its cut of a lone path's window compared the wait with a round trip that only quic paths measure, so any loss took the window to 2 KB. |
| Chases, and the care after a timeout | Kept as tail loss probes and caution, for connections that stay in the kernel: every phone's way up, and any relay with no helper |

## Segment size

Every SYN announced 1,220 bytes, to get through paths that drop larger packets with no ICMP, and a scan could find relays by it. Linux cannot shrink the segments of an open connection without privilege.
So both ends announce the usual size, and the handshake fills its segments as a browser's does. A client whose handshake loses only its full segments announces 1,220 for half an hour: a narrow path costs one dial, and 5 s to the first stream.

With full segments after the handshake too (1a9e4a7), a path that narrowed stopped every carrier until new dials. So each later write is cut to fit 1,280 bytes, and marked with `MSG_EOR`. That costs a pass through the kernel for
each segment: in bursts on loopback a relay echoes 76,000 messages for a second of processor time, against d55d350's 284,000 (one run each). And a censor that keeps statistics can see that a carrier never fills one. A record of one full message leaves its length out, or it would be two bytes too long.

The system calls were the smaller part of that cost. With one `sendmmsg` for a bundle, a third of the relay's time is still in `tcp_write_xmit` and below, since pieces get no segmentation offload.

| `BenchmarkRelayEcho/tls/16x16` | Thousands of echoes a processor second | Outcome |
|---|---|---|
| A call for each segment | 83, 83, 89 | |
| `sendmmsg`, each piece with `MSG_EOR` | 90, 92, 97 | Chosen. Single messages (`500x1`) cost the same. |
| The same, with `MSG_MORE` on all but the last | 33, against 70 in that run | Worse |
| `TCP_MAXSEG` on the open connection | | The kernel accepts it, and keeps its size |
| Full segments, with `tcp_mtu_probing=1` at both ends | Not measured | A path that narrows stalls the session for 3.4 s, and `TestLargePacketsVanish` fails |
| d55d350 | 278, 301, 314 | Its SYN gives it away |

Offload needs the kernel's own segment size to fall after the handshake, and we found no way to that without privilege. The helper might do it, by rebuilding the socket with `TCP_REPAIR`. That is not built.

## Room for SACK

Pieces of 1,228 bytes fit a 1280-byte path only with no option but the timestamp. With traffic both ways the kernel adds SACK blocks, and shortens
its own segments for them but not our pieces. `TestLargePacketsVanish` failed 5 times of 16 in mid-transfer, and none of 24 once pieces were 28 bytes shorter.
A lone full record now takes two segments while the kernel has the connection. The figures above are from before that.

## Small segments on one carrier only

Cutting every write cost three times the processor time, and a carrier that never fills a segment stands out. But the session needs only one carrier that outlives a narrowing.
So the client's newest carrier that is past the freeze allowance keeps its segments small, and it tells the relays of the others to fill theirs. Bulk takes the oldest and a call the newest,
so while anything interactive is about, the small one has little to cut. A lone carrier stays small, and so does one in user space whose peer reads out of order.

| `BenchmarkRelayEcho/tls/16x16`, four carriers to a client, all equally busy | Thousands of echoes a processor second |
|---|---|
| d55d350 | 231, 237, 257 |
| 9fcb6a9 | 76, 77, 83 |
| One in four cut (chosen) | 142, 144, 145 |

The price is paid when a path does narrow: the full carriers stop, and are dialled again. A download at 5% loss then stalled for 1.2 to 1.7 s (four runs), and `TestLargePacketsVanish` passes unchanged.
Keeping a lone download off the newest carrier would remove the rest of the cost, and a quarter of the rate where each relay is capped.

## A carrier that joins a policed link

Counting losses in steps of 3 s showed 2.7% too much once settled, and all the rest in the first 9 s. A new carrier took its first losses for the link's own and a run of them for a fade, and then
overran the policer by half until the next common dip. It now dips at once after four rounds that lose 12% more than its background. Pieces of 1,200 bytes had also left its window just under
the size at which a lossy start slows down. Asking for two fades before believing one, and letting a clean dip refute them, changed nothing (10.6% against 9.1%, and 8.7% against 8.9%).
Over ten seeds `tcp-policer` now sends 6.0% too much (4.7 to 11.1). `tcp-lossy-policer` is no better, at 12.2% (6.8 to 18.0, two sets): behind 30% of loss, a policer's share takes longer to show.

## What is left

- [Calls](calls-over-tcp.md) and [lone carriers](what-a-tls-path-may-hold.md) have entries of their own, with later figures.
- Timers that are 20 ms late look like jitter, and cost up to a third of a download.
