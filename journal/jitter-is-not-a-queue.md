# Jitter is not a queue

## The problem

On a path of 50 Mbit/s with a round trip of 200 ms, 40 ms of jitter and 25% loss, big pages took two to four times as long as in the third release. A trace showed a link that was never over half full, and a rate that took 14 s to get there.

The controller allowed for the jitter's mean. So every other packet seemed to have met a queue, which ended the start and kept the rate's growth from ever speeding up.

## The options

These are simulated, with 0.4 big pages and 10 fetches a second beside a call, over 8 to 12 seeds. The middlebox gained `jitter-passes`, since its jitter kept each flow's order and the real path's did not.
The last column is the main job on `clean,jitter=30ms`, which fills its link.

| ms | Packets pass: page p50; p95; fetch p99 | In order: the same | A full link: fetch p50; p99 |
|---|---|---|---|
| Before | 4,285; 17,045; 2,171 | 3,164; 10,297; 756 | 313; 352 |
| The least of the last few delays | 2,387; 3,963; 574 | 3,278; 7,547; 584 | |
| Each delay less the jitter's whole range | 2,333; 4,065; 689 | 2,440; 6,179; 622 | 320; 404 |
| A target above that range | 2,179; 3,574; 608 | 2,161; 3,052; 618 | 328; 434 |
| The same, until one delay is beyond doubt | 2,557; 11,923; 869 | 2,364; 6,993; 647 | 312; 352 |
| **Until two in a row are, in a session that is no longer young** | 2,193; 3,403; 586 | 2,195; 3,405; 581 | 317; 417 |

The least of several delays fails where order is kept, since a busy flow's packets then all wait for the latest among them. It also lengthened the queue on mobile links, where the call fell from 87% on time to 81%.

Allowing for the whole range keeps a longer queue on a link that is full. So that ends once a queue is beyond doubt, and returns after 15 s or when the rate has fallen by a quarter.
A full link still pays for it in a session's first seconds and at each return, which is the 65 ms in the last column.

The steps of a long queue also passed for jitter, and once raised the queue's target to 90 ms. Noise no longer rises while the queue is over 60 ms.

## The sweep

`lab links` draws steady links with every such trait together, and lists those that are furthest from their own limits.
In a first sweep of 80, before it drew `jitter-passes`, the median link was 1.19 times worse than its limit, and one in ten was over 1.5 times worse. The worst eight all lost 20% or more downwards, and five of them in bursts.
One, with a round trip of 367 ms and 29% loss in bursts, downloaded 0.1 Mbit/s of a possible 20. None of these has been traced.
