# A call to a stock TCP receiver: collapse resends, on a path of its own

This builds on [TCP in user space](tcp-in-user-space.md). A phone reads in order, so all that can change is what the relay sends. Figures are from
`larchway lab bench` on the main job. Those of options are from three runs of 50 to 120 s, with timers 2 to 10 ms late, and differ by a tenth between runs.

## The problem

A call downwards was 92% on time at 10% loss and 32% at 30%. A packet has time for one resend, and waits for every hole before it. We had worked out a limit of 56% for
a path of its own at 30% loss, and so believed that only sending each resend twice could reach 70%.

That limit assumed that a resend carries one packet. TCP carries bytes, and five of a call's packets fit one segment. If each resend takes the following small segments along,
a hole has about four tries before its deadline where it had two, and no packet is added. Linux does this itself (`tcp_retrans_collapse`).

## At the sender

These are from the package's model of a wire, with 6,000 packets of 240 bytes.

| On time, % | 3% loss | 10% | 30% |
|---|---|---|---|
| No queue: one packet a resend | 99.7 | 95.7 | 58 |
| Collapse forwards, as Linux does (chosen) | 99.8 | 98.6 | 89 |
| Backwards too, from the oldest hole | 99.9 | 98.8 | 91 |
| A queue of 2 to 30 ms: collapse forwards | 98.5 | 94.9 | 72 |
| And resend a trickle after 1.125 least round trips, three times a round trip at most (chosen) | 100 | 99.5 | 88 |
| After 1.1, eight times at most, with no bound on the bytes | 100 | 100 | 99 |

The bench first gave 91% and 65% where the model promised 98% and 89%. The model had no queue: with one, a resend that waits for the next packet's acknowledgement is just too late.
The last row sends every packet twice even with no loss, and would fill a slow link. The chosen one is [paid for by what arrives](what-a-tls-path-may-hold.md).

A peer that reads out of order gains nothing by either, and says so. That took its wire bytes a payload byte from 2.24 to 2.09.

| What a censor can see | Against a stock sender |
|---|---|
| A resend is longer than the segment that it repeats | the same |
| It may cover bytes that were selectively acknowledged | Linux does not; needs state for each flow |
| A thin flow is resent after about 1.1 round trips, often needlessly | Linux waits two; needs the flow's round trip |
| The same segment twice in a row | only with `--double-resends` |

## In the session

A hole in a fetch's full segments cannot be collapsed away, so the call needs a path to itself. It had one only among four, and a new client has three for a minute.

| With three carriers | 10% loss: call; fetch p50 | 30%: call; fetch p50 |
|---|---|---|
| Calls and fetches share two, with collapsing only | 90%; 418 ms | 32%; 769 ms |
| One each, the call copied onto the other | 96%; 470 ms | 70% in the one run that had three; 841 ms |
| One each, no copies | 91%; 445 ms | 65%; 800 ms |
| The same with early resends, and copies only while it is late (chosen) | 97%; 464 ms | 78%; 887 ms |

Fetches pay about a tenth for it, and only during a call. Sharing up to 10% loss (78893e1) gave a fetch p99 of 717 ms against 738, and a call of 93% against 97%, so it is not kept.

## The fetches' gap

A fetch is two round trips, or 210 ms, and each resend that it waits for adds one. The limits are those of [the earlier entry](tcp-in-user-space.md#the-limit-for-tcp-that-delivers-in-order).

| Fetch p99, ms | 3% loss | 10% | 30% |
|---|---|---|---|
| Limit in order, on two paths with no queue | 364 | 503 | 892 |
| The same with 20 ms more in each round trip, as measured beside a download | about 425 | about 605 | about 1,060 |

So the goals of 400 and 600 ms need two free paths and no queue. Sorting each run's slowest fetches by time and by carriers gave four causes.

| Cause | Share | Tried |
|---|---|---|
| The download's queue | The median is 256 ms when nothing is resent | Steering lossy links to 97% of their rate (78893e1) took 20 to 30 ms off the median and up to 120 off the p99. It cost a download a fifth at 30% loss, and a third with late timers. Not kept. |
| The first seconds, on one carrier | 3% of a run's fetches, and most of its slowest when both ends have a helper | The first path takes 24 packets of bulk for 4 s, or until a second comes. Without that (92944cc), first fetches took a second at 3% loss, and a download was no faster. |
| The one path for short flights yields to the bulk's queue | Most of the slowest with two carriers | Bulk keeps to half its window while that path is backed up, and a connection with no bulk grows through a short queue. With a helper at both ends and 30% loss the p99 went from 923 ms to 677 by the first, 1,023 by the second, and 555 by both. |
| Too few carriers | A slow first handshake leaves four dials for the first minute, and two of them try UDP. With one carrier the p99 at 30% is 2.5 s. | Nothing: a second try of UDP is worth more to those whose first relay was merely blocked |

Probing a thin flow after 1/12 of a round trip more, whatever the share of needless probes, took the p99 from 773 to 727 ms at 10% and from 506 to 479 at 3%.
Out of order, a short flight now accepts a risk of a third of the loss squared, where a tenth of the loss had put 1.2% of fetches behind a resend at 3%.

`--double-resends` stays off. The call no longer needs it. It still shortens fetches (below), and still costs a censor one comparison.

## Ten seeds

Runs of 120 s, five at once on 8-core machines with timers 1 to 5 ms late at p99. Each cell has 861bc6e, and then 92944cc, in which bulk makes room. Calls and downloads are medians.

| | No helper at the client | With one | `--double-resends`, 861bc6e | VLESS |
|---|---|---|---|---|
| No loss, 60 s: fetch p99, ms; download, Mbit/s | 298, 315; 14.2, 14.2 | | | 3,895; 15.3 |
| 3%: fetch p99 | 558, 561 | 410, 338 | | 4,459 |
| 10%: fetch p99; call down | 756, 799; 97.3%, 97.2% | 381, 395; 99.9% | 610; 96.9% | 7,259; 71% |
| 30%: fetch p99; call down | 1,435, 13,010; 69%, 55% | 851, 673; 94.6%, 96.7% | 957; 77% | 10% fail; 54% |
| 30%: pages that fail; download | under 5%; 6.9, 7.1 | none; 6.9, 7.0 | none; 6.4 | 42%; 0.2 |
| 30% with 300 ms, and in 50 ms bursts: pages that fail | under 5% in every run | none | | |
| Video at 3%: on time down; bytes a byte | 99.3%; 1.30 | 99.8%; 1.27 | | 96.7%; 1.14 |

At 3% and 10% a phone's p99 is worse than the 496 and 714 ms of 49ac5a6. The call's own path accounts for some of that. At 3% lateness hovers about the threshold for it, so the call probably takes a path just when fetches need two; a higher threshold was tried only on a machine too busy to tell.
At 30% loss six or seven starts in ten had under three carriers for their first minute, and that sets the call's figure: runs with three had about 80%. The 13 s are one seed, which had one carrier for a minute
and broke the promise of progress. Its call upwards was 56% on time, so the connection had probably stayed in the kernel. We did not find why. In bursts 3 runs of 10 broke that promise, before
[the fix for fades](what-a-tls-path-may-hold.md#fades). With no helper at all the p99 at 30% was 8.6 s, again through one such start, and 2.0 s in the best run.

On f4590ad, ten at once on 12 cores, a phone at 30% loss had a p99 of 1,956 ms (1,358 to 2,506), a call of 55% (45 to 88), no failed page, 7.0 Mbit/s and no broken promise.
Once it has four carriers (`tcp-settled`, 60 s) that is 1,206 ms (1,083 to 1,500), 87% (86 to 90) and 6.0 Mbit/s. In 50 ms bursts 0.6% of pages failed, and one run in ten had a wait of 5.1 s. At 3% loss the p99 was 528 ms (500 to 557).
With a helper at both ends `tcp-settled` gave 718 ms, 98.7% and 4.0 Mbit/s, but with timers 14 ms late.

## A small message every 10 s

It costs 18.0 MB an hour over a first five minutes (15.6 with a helper at the client; VLESS 0.4, with a p95 of 11 s), and 15.6 over ten. It keeps a session in use, so every carrier is pinged for the sake of the 3 s. A count on one run gave 1.3 pings a second on each carrier, 1.4 session packets, and 1.7 segments down
for each message. One exchange a second on four carriers and the session's own come to about 7 MB an hour at 30% loss before any is needless. A lone pong or receipt now waits two round
trips before it is resent. Closing spares while so little flows would reach the goal, and is not built.
