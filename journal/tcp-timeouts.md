# Progress over TCP that keeps timing out

Streams on tls carriers went 5 to 10 s without a byte beside a working carrier, at 30% loss in bursts. The limit is 5 s. Figures are from
`larchway lab bench` with the main job on `tcp-only,burst=20ms` unless they say otherwise. Runs of 30 to 40 s differ by a factor of two, so only large differences
count. [UDP blocked](udp-blocked.md) has the design that this builds on.

## What the kernel was doing

That scenario broke the promise in every run. We sampled `TCP_INFO` ten times a second at both ends of every carrier.

| Seen | Cause |
|---|---|
| A connection was timed out for 24 to 42% of the time, and for half of it with 50 ms bursts | BBR keeps its rate through a timeout. A window of 16 segments left in 4 ms, and one fade took it whole. |
| The window fell from 349 to 22, or from 68 to 2, at one loss | On entering recovery BBR sets it to what is in flight, and a thin flow has little. In recovery there are no tail probes. |
| Nothing was sent for 300 ms, with a window of 482 and an empty queue | **No chase had ever been sent.** The send queue refused the carrier's own Control messages. |
| 64 KB waited unsent in the kernel behind a window of one | `TCP_NOTSENT_LOWAT` is checked only when a new buffer is needed |
| The timer doubled although linear timeouts were asked for | It did so even with under four segments in flight. As we remember the source, a connection in its first slow start is never thin, and we keep BBR there. |
| The pace fell to a third of where it began | The governor's margin for chance assumed independent loss |

The earlier finding that six chases a round trip beat three was therefore noise. No test had looked at what a chase put in the queue.

## At the carrier

| Change, each on top of the last | Timeouts a minute on a relay's socket | Time timed out |
|---|---|---|
| Space the window over a round trip with `SO_MAX_PACING_RATE`; keep little unsent; drop what is stale | 15 | 19% |
| Space it wider while resending, and send its last six segments one at a time | 10 | 13% |
| Really chase, six times a round trip | 7 | 7% |
| Ten to twelve times | 3.4 to 5.1 | 4 to 5% |
| Instead, on the first row: a least timeout of 100 ms (`TCP_RTO_MIN_US`) | 19.5 | 22% |

The first row alone took a download from 1.4 to 5.1 Mbit/s. We had expected a shorter timer to help. It fires before selective acknowledgements can, and each time the window is lost.

At independent loss these measures only cost: dense chases took a call upwards from 74% on time to 50%, since each chase can make a hole. So they apply for 20 s after a timeout,
and otherwise the first chase waits a third of a round trip. A fetch a second still pays for them: 13 wire bytes a payload byte instead of 6.6, for a p99 of 1.2 s instead of 1.7.

Widening the governor's margin by the scatter of all rounds' loss sent 22% too much into a policer, whose drops also come in runs. Measured only in dips, and used only after
a timeout, it does not. Without it the fetch p50 was 3.1 s, and with it 1.5.

Chasing had two side effects. The kernel resent a lost chase after an idle session's last probe, and the checker rightly counted the 3 s for a frozen carrier from that packet. So chases
end 8 s after the last real message. And they spend a freeze allowance, so a new connection sends at most 80, and a relay only after its client has sent one.

## In the session

Fewer timeouts did not keep the promise: 4 runs in 6 still broke it. Each path held 1.2 to 1.8 s of data, a try could take 2.5 s, and the resend joined the back of the next path to stall.

| Design | Runs that broke it | Longest stall, median |
|---|---|---|
| Give up on a path sooner (1.5 s instead of 2.5) | 1 of 3 | 4.5 s |
| Cut a path's window when it clogs | 2 of 3 | 5.3 s |
| After 1.25 s, send the bytes that the peer waits for on every path (chosen) | 0 of 10 | 2.7 to 3.1 s |
| The same without the rescue, on an overloaded machine | 5 of 6, against 1 of 6 with it | 7.0 s against 4.1 |

The rescue is one packet for each path, and does little for the rate. It is what makes a stream's progress depend on the best path and not on the worst.

Smaller faults of the same kind were fixed on the way. Copies were dealt round the paths in one turn shared with a call's packets, so a path could end up a symbol short. Bulk with no room held
up the short flights behind it. A stall long enough to bench a path was not counted as a stall, so it earned no copies. A receipt reached back only eight receipts, which could all be stuck on one path.

## What that left

`lab chaos --clients 40 --for 3m --pace 3 --profile tcp-only,burst=20ms --faults flows,relays` found 7 and 18 stalled streams on two seeds before, and 11 and 18 with all of the above but
chases on new connections. Those that we read were on a carrier seconds old, mostly the only one. Chasing there took the first fetch's p90 from 7.4 to 4.5 s (60 runs each), and the stalls to 6 and 4.
A lone connection with a window of one got one try a second, and we knew of no option that changes that. The sender of our own in [UDP blocked](udp-blocked.md#a-sender-of-our-own) would.

The main job overloads TCP at 30% loss with a 300 ms round trip or 50 ms bursts. Stalls beside a working carrier are shorter there than they were, but most runs still have one of 5 to 8 s.

Stopping copies when every path shows a standing queue made no clear difference at 256 or 700 kbit/s, and was not kept.

## Four more mechanisms

We sampled `TCP_INFO` every 20 ms at both ends, logged each round of the governor and each path's window, and read Linux 6.12's `tcp_timer.c`, `tcp_input.c` and `tcp_bbr.c`.
*Lone* below is one relay with 0.7 fetches a second and a page every 20 s. The machine was shared, runs lasted 40 to 60 s, and counts of stalls differ by a factor of three between sets of seeds.

| Seen | Cause | Now |
|---|---|---|
| Nine tries in 8 s, of which four arrived | `tcp_enter_loss` leaves a window of one, a try succeeds 49% of the time, and the timer doubles to its cap. Linear timeouts need under four segments out and a finite `ssthresh`. | Changing `TCP_TX_DELAY` makes a recent kernel call `tcp_set_rto`, which undoes the doubling. The timer's floor is 0.8 round trips while fragile. |
| The pace fell from 600 to 50 KB/s with no queue and no policer, and stayed there | One dip between fades put the background loss at 4%. The kernel merges small segments when it resends, so counting resends put it lower still. Lost acknowledgements lift the mean round trip. | Loss is what was sent less what was delivered, a cut needs five bad rounds in a row, and a second cut brings a dip. |
| All four carriers delivered almost nothing for 4 s, rescues included | A fade took 40 to 60 segments of each. BBR takes losses off the window, so they were resent through a window of four that kept timing out. A benched path's data was then sent again, on whichever revived. | One path is kept thin, rescues are 96 bytes and share packets, and a benched path keeps its data. |
| Stalls of 25 s on one carrier at 256 kbit/s and 10% loss | One flight filled the link's queue long before the pace was reached, so each resend took a second. The relay then dropped a third of what it was given, rescues too. | The governor cuts for a long queue at once, and a lone path's window is cut when it clogs. |

| Streams that waited over 5 s, and runs that broke the promise | Before | After |
|---|---|---|
| Main job, `burst=50ms` | 222 of 1,381; 2 of 3 | 0 of 1,393; 0 of 3 |
| Main job, `rtt=300ms` | 21 of 1,358; 1 of 3 | 15 of 1,343; 0 of 3 |
| Lone, `burst=50ms` | 9 of 208; 0 of 4 | 3 of 208; 0 of 4 |
| Lone, `burst=20ms`, two sets | 1 of 208 and 4 of 269; none | 7 of 208 and 10 of 269; none. The final build had 0 of 213. |
| Lone, `rtt=300ms` | 51 of 165; 1 of 4 | 35 of 201; 0 of 5 |
| One relay, `loss=10%,rate=256k,queue=2s`, overloaded | 152 of 270; 4 of 4 | 2 of 353; 0 of 5. The build before it: 2 of 276; 2 of 4. |

So a lone carrier in bursts is not clearly better. Its floor is the kernel's: a few timeouts in a row, with a timer that one late acknowledgement has raised to a second. A second carrier does more than any of this.

| Tried, and not kept | Result |
|---|---|
| Both ends chasing all the time, 4 to 20 times a round trip, so that lost acknowledgements are repeated | No clear gain. It also meets every fade. |
| A cap of 16 or 24 segments a round trip, to bound what a fade takes | As many stalls or more |
| Treating a new connection as fragile | The main job's fetch p50 rose from 1.3 to 1.8 s, and a policer was overrun in the model |
| Taking a benched path for clogged | At 300 ms all were, and no page finished |
| A window that allows for longer stalls on a long route | More stalls, though that run had few carriers |
| Cutting the window on every path, or when the relay drops | Pages took 21 s against 9 in bursts of 20 ms; and a drop is known too late |
| Sparser chases after probes | 11.9 wire bytes a payload byte against 12.6. Copies and the chases of real flights are the cost. |

The governor's patience has a price, which its model did not show. A download through a real 10 Mbit/s policer sent 22% (7 to 57) too much, against 8% (8 to 8) before.
The five bad rounds did that. They are needed only where fades can pass for a policer, so a link that loses under 8% by itself now cuts at once: 11% (10 to 11). With a path kept thin, most of the main job's pages at 300 ms take over 30 s, where the median was 18.

So has the cut. A lone carrier at 300 ms and 30% loss clogs by resends alone, and its pages now take over 30 s where they took 14 to 20. We found no signal that tells that from a slow link in time.
