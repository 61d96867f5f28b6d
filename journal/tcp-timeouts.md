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

## What is left

`lab chaos --clients 40 --for 3m --pace 3 --profile tcp-only,burst=20ms --faults flows,relays` found 7 and 18 stalled streams on two seeds before, and 11 and 18 with all of the above but
chases on new connections. Those that we read were on a carrier seconds old, mostly the only one. Chasing there took the first fetch's p90 from 7.4 to 4.5 s (60 runs each), and the stalls to 6 and 4.
A lone connection with a window of one gets one try a second, and no option changes that. The sender of our own in [UDP blocked](udp-blocked.md#a-sender-of-our-own) would.

The main job overloads TCP at 30% loss with a 300 ms round trip or 50 ms bursts. Stalls beside a working carrier are shorter there than they were, but most runs still have one of 5 to 8 s.

Stopping copies when every path shows a standing queue made no clear difference at 256 or 700 kbit/s, and was not kept.
