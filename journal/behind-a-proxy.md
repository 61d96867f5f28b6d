# Behind a proxy that ends TCP, short flights get the window

## The problem

One mobile user in five has such a proxy, and they were the slowest users of all. The last hop is then a stock TCP that neither end can steer. With CUBIC at 5% loss and 140 ms, three carriers together carry 0.7 Mbit/s, and the fetches and the call need 0.65.

The session treated these paths as if a governor kept them well. Counting bytes by kind in the model showed three faults.

- Stalls made both ends copy each short flight to every path. That suits a TCP with room to spare, and here it made the wire carry twice the payload.
- The first 16 KB of every flight counted as short, and one turn in four went to long transfers.
- The window grew with the link's queue, which no governor bounded. On a mobile link with no loss at all, fetch p50 was 1.5 s.

## The design

The exit finds the proxy by [its relay's reports](one-controller-for-tcp.md), and tells the client in a hint. Both ends then send nothing twice, and give each packet to the path with the least ahead of it.
A path holds what it delivers in 2.5 round trips for a short flight, and in 1.3 for a long one. The second grows to five while there are holes to cover and short flights stay prompt. Long transfers pause every 8 s, so that their own queue never passes for the route.

If short flights alone are more than the paths can take, fresh ones pass those that have waited, and a call yields to them.

## What each step gained

These are from the model, for two seeds of the main job on three carriers. The mobile link has 10 Mbit/s that varies, 25 ms of jitter and 1 s of queue. Cells are fetch p50 and p99 in seconds.

| Each on top of the last | CUBIC, no loss, 80 ms | CUBIC, 3%, 140 ms | CUBIC, 5% | BBR, 5% | Its page p95 |
|---|---|---|---|---|---|
| Before | 1.5; 4.3 | 4.8; 10.8 | 12.5; 25.9 | 1.1; 5.0 | 11.6 |
| No copies at the exit, long flights last, the emptiest path | 0.37; 1.6 | 1.3; 6.8 | 6.0; 17.7 | 0.9; 2.2 | 35 |
| Windows from the recent rate | 0.32; 1.4 | 1.2; 3.4 | 6.8; 12.9 | 0.9; 1.9 | over 30 |
| The client is told | 0.33; 1.2 | 1.2; 3.3 | 2.0; 6.8 | 0.9; 1.7 | over 30 |
| Wider windows while short flights are prompt, and fresh flights first (kept) | 0.34; 1.2 | 1.3; 3.6 | 2.5; 21.8 | 0.9; 3.0 | 11.3 |

The last step gave pages back to a proxy with BBR, whose window is not scarce. Letting long flights use every path doubled the download at little loss, but made the median fetch a fifth slower at 1.5%, and was not kept.

The column for 5% is at the edge of overload, and varies from seed to seed. So the order of service was chosen on the 38 proxied users among 600 of `people`, for 60 s each.
They make a fifteenth of all fetches, so the population's p99 is about their p85.

| Order of short flights | Their p85, s | Over 5 s | Over 30 s |
|---|---|---|---|
| Before all of the above | 23.2 | | |
| As they came | 5.0 | 15.0% | 7.8% |
| One that has waited joins the pages' line | 3.0 to 3.6 | 11.3 to 13.3% | 9.2 to 11.1% |
| Fresh ones pass it, and a call yields (kept) | 3.0 to 3.9 | 11.0 to 12.7% | 5.0 to 6.7% |

The ranges are over small changes to other constants. The third row starved fetches behind pages, even after a brief overload.

With real packets, in one run of 40 s each, fetch p99 fell from 6.3 to 1.6 s on `clean` with 3% loss, and from 12.5 to 3.1 s on the mobile link at 5%. The second pair of runs had timers 21 ms late, and the first 9 ms.

## What it costs

A download gets less where the proxy used to keep the link's queue full: 4.7 Mbit/s in place of 5.9 on the mobile link with no loss. On `clean` with no loss it gets 14.1 in place of 14.9, and fetch p99 is 0.70 s in place of 0.58, though the median is lower.
Pages still fail wherever the proxy's TCPs carry less than they need. Only more connections could change that.

## A wrong guess

We took a path for proxied until a receipt had come as promptly as TCP's acknowledgement. At 30% loss nearly every receipt waits for a hole, and one real run crawled for 7 s. A relay that sees losses now assumes that there is no proxy, and has 10 s to prove it.
