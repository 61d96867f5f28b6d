# Progress on a lone tls carrier: hold a second, and resend what is paid for

Figures are from `larchway lab bench tcp-lone` with the settings given: one relay, a fetch a second, a page every 10 s and a download. That is
five times what 64 kbit/s can carry. A run *breaks* if the checker finds a stream that got nothing for 5 s. Runs last 40 to 60 s.

## The problem

With a helper at the relay, 9fcb6a9 broke in all of 6 runs at `loss=10%,rate=256k,queue=2s`, and in 5 of 6 at 64 kbit/s, where streams waited 30 s.
Traces of each path's window and each round of the governor showed four causes. Nothing can be taken back from TCP, so each is about what goes in.

| Seen | Cause | Now |
|---|---|---|
| 85 KB in flight on a link of 8 KB/s | A path began with 64 packets and kept at least 16. It was cut only after the harm. | A limit that starts at 8 packets, and follows what is delivered in a second |
| Of every ten segments, nine were resends | With every segment resent, the sender in user space had no sample of the round trip, and no bound but a rate that an idle writer never lowers | Timestamps give samples, each byte that arrives pays for 2.5 of resends, and the oldest hole goes first |
| Forty streams, served one whole reply at a time | Crawling, receipts and reinjections went by the quic controller's rate | They go by the limit |
| A reinjection's 700 bytes a round repeated what TCP already held | On a lone path a copy can only follow the first | At a crawl only streams that wait for a turn get one, of 33 bytes |

## The limit

Each receipt says how much was delivered ahead of its packet, and how long that took. A packet that was quick raises the limit to what would fit the budget,
and a slow one lowers it. The budget is seven round trips, between 1 and 2 s, and half as much again beside other paths. On a fast link the limit grows
tenfold a round trip, so it costs one round trip, once. It replaces the window's cut, its floor and its slow return.

| Each on top of the last, helper at the relay | 256 kbit/s: broke | 64 kbit/s, no loss | 64 kbit/s, 10% loss, 2 s of queue |
|---|---|---|---|
| The limit alone | 4 of 4; 22 s | 4 of 4; 30 s | 4 of 4; 30 s |
| Crawling by it, and reinjection on a lone path | 2 of 4; 5.7 s | 4 of 4; 30 s | 4 of 4; 30 s |
| Paid resends and timestamps; no rise for receipts that come in a burst | 1 of 4; 5.3 s | 4 of 4; 7 s | 4 of 4; 22 s |
| Probes wait for the peak round trip after a long queue | none of 4 | 2 of 4; 7.6 s | 4 of 4; 24 s |
| No copies at a crawl; sparser receipts and tail probes | none of 4 | 4 of 4; 8.4 s | 4 of 4; 19 s |
| A budget of 0.6 s at a crawl, alone | | 3 of 4; 6.1 s | 3 of 4; 7.2 s |
| Reinjections of 32 bytes, alone | | 2 of 4; 5.8 s | 3 of 4; 19 s |
| Both, and a first limit of 8 packets for 12 | 1 of 8; 5.4 s | 2 of 8; 5.8 s | 2 of 8; 6.3 s |
| That budget up to 40 KB/s, where the carrier's queue had been dropping | none of 8 | 2 of 8; 5.4 s | 4 of 8; 11 s |

Each cell ends with the longest wait. We had expected the limit to be enough, and alone it made things worse: a small window is shared unfairly unless streams take turns.

Three wrong signals cost a round of runs each. A path that had given up on its packets looked empty, so late receipts passed for speed. A floor for quick links
subtracted the bare round trip, which a slow link's first sample inflates. And a replacement carrier, which has seen only a full queue, took that for a long route.
The floor itself is needed: with no helper at 300 ms, waits for the kernel's timer took the limit to two packets and a download to 0.06 Mbit/s.

## Where every flow freezes

A lean carrier sent no tail loss probes, to save its allowance, and one took 7 s to resume a session. It now sends up to 20 short ones, and tells the relay to do the same.
`all-freeze` broke in none of 12 runs against 1 of 12, and carried 0.73 KB/s against 0.69. That is too few runs to prove the gain, but it costs nothing.

## Fades

Paid resends had a fault of their own. One fade took a flight, a second took all the resends that it had paid for, and 290 segments then left one at a time, for 12 s. A model of that showed an older
fault too: a probe's answer was put down to the segment's first copy, so the round trip seemed to be seconds. Timestamps now decide that, and a reserve restarts resending. The slowest of 60 flights
took minutes before, 6 s with the first fix, and 2.1 s with both. Trusting timestamps on slow links as well broke 5 runs of 8 at 64 kbit/s against 2, so a link that has never been fast keeps the old guess.

## What is left

| Runs of 60 s that broke, of ten | Helper at the relay (f4590ad) | No helper (861bc6e) |
|---|---|---|
| 256 kbit/s, 10% loss, 2 s of queue | none | none |
| 128 kbit/s, 10% loss | none | none |
| 64 kbit/s, 10% loss, 2 s of queue | 8; up to 34 s | 1 |
| 30% loss, 300 ms | 2; about 6 s | 10 |
| 30% loss in bursts of 50 ms | 1 | 9 |

At 64 kbit/s pongs wait for over 2.7 s, the client replaces its carrier, and the new one joins a full link. The kernel does better there than our sender, so a slow link should stay with it.
That is not built: a connection moves at its handshake, before its rate is known.

With no helper, a wait is a run of the kernel's timeouts: a window of one segment, and a try that succeeds half the time. A smaller limit did not help (three runs of four
broke with the download at 0.06 Mbit/s), which agrees with [TCP timeouts](tcp-timeouts.md#four-more-mechanisms). We know of no option that restores the window. A second carrier or the helper is the cure.
