# A controller that forecasts the queue

This is the second of two controllers that were built for [links that vary or are shared](links-in-the-lab.md). It did not ship. Its code was commit `6d561faa`, which is [no longer in the history](commits-that-are-gone.md).

## The design

The other contender clocks a window by receipts. This one follows Sprout in keeping a model of the bottleneck, and Nimbus in measuring neighbours by how the queue answers our own sending.

- **The link's rate** is measured only while it has a queue, over about 50 ms. Without a queue the estimate grows, faster in each round trip.
- **The queue is forecast.** Each receipt says what queue one packet met. Everything sent since is replayed at the estimated rate, and bulk leaves only while the result is under a target.
  The target is 3 ms on a steady link, and grows with the forecast's error. When receipts are overdue, the modelled link stops.
- **Neighbours are measured.** Take two stretches of packets in a row, one sent more densely than the other. If the queue is ours alone, both leave it at the link's pace.
  The share of the difference in spacing that survives is the share of the link that others use. When the queue stands, the sender keeps up half of the whole link.
  It has no mode to leave, since at half of the link a queue of its own drains.
- **A policer** is found as before, by asking whether sending less loses less.

## The comparison

Both were tuned on generated links and on the walk, T-Mobile and Starlink recordings, and compared on the other three. These are real processes in `lab bench`, with both contenders running at the same time.
Each cell has this controller first, and then the window as it was at the time. Neither had the savings in [repair](what-repair-costs.md).

There is only one seed of one minute, so a p99 is about the third worst fetch. The machine was busy: timers were 4 to 10 ms late at p99, which adds about 30 ms to a fetch and takes over a tenth from a download.

| Link | Fetch p50, ms | Fetch p99, ms | Page p95, s | Call on time, % | Download, Mbit/s |
|---|---|---|---|---|---|
| Home | 279 / 305 | 492 / 543 | 1.1 / 1.2 | 98.8 / 98.3 | 10.19 / 10.38 |
| Home, 2% loss | 280 / 306 | 484 / 515 | 1.3 / 1.3 | 98.6 / 98.2 | 9.37 / 9.78 |
| Home, 30% | 297 / 316 | 541 / 792 | 2.3 / 2.1 | 98.2 / 97.3 | 4.71 / 5.01 |
| Home, with a time for each packet, 2% | 279 / 310 | 506 / 573 | 1.4 / 1.3 | 98.4 / 97.2 | 9.35 / 9.62 |
| Taxi | 270 / 275 | 449 / 495 | 0.9 / 0.9 | 99.4 / 99.2 | 15.14 / 15.36 |
| Taxi, 2% | 266 / 263 | 425 / 379 | 1.0 / 0.9 | 99.5 / 99.5 | 14.00 / 13.05 |
| Taxi, 30% | 267 / 267 | 465 / 428 | 1.4 / 1.4 | 99.1 / 99.0 | 8.15 / 7.11 |
| Taxi, with a time for each packet, 2% | 273 / 275 | 454 / 446 | 0.9 / 0.9 | 99.4 / 99.3 | 14.08 / 14.03 |
| Verizon | 368 / 421 | 5670 / 4238 | failed / failed | 87.6 / 85.5 | 0.66 / 0.75 |
| Verizon, 2% | 379 / 457 | 4518 / 5287 | failed / failed | 85.6 / 83.8 | 0.58 / 0.38 |
| Verizon, 30% | 602 / 703 | 5727 / 6268 | failed / failed | 77.7 / 73.3 | 0.04 / 0.04 |
| Beside CUBIC, 500 ms of queue | 963 / 1080 | 1402 / 1245 | 6.4 / 7.7 | 50.0 / 50.0 | 1.93 / 2.26 |
| The same, 100 ms | 373 / 357 | 470 / 461 | 8.8 / 6.7 | 100.0 / 100.0 | 3.08 / 3.80 |
| CUBIC starts later, 500 ms | 879 / 1012 | 1221 / 1272 | 4.7 / 9.7 | 64.3 / 62.9 | 6.01 / 5.14 |
| Beside BBR, 500 ms | 535 / 533 | 724 / 1006 | 3.2 / 3.1 | 73.3 / 74.8 | 3.28 / 4.05 |
| The same, 100 ms | 441 / 452 | 520 / 569 | 7.0 / 12.6 | 100.0 / 99.8 | 2.23 / 1.46 |
| The same, with 2% loss | 428 / 423 | 495 / 511 | 5.6 / 14.9 | 100.0 / 99.9 | 2.21 / 1.32 |
| Beside four, 500 ms | 1118 / 1116 | 1261 / 1265 | 8.6 / 7.5 | 52.5 / 50.8 | 2.86 / 3.04 |
| The same, 100 ms | 435 / 448 | 652 / 523 | 9.6 / 19.4 | 99.8 / 99.9 | 2.58 / 1.73 |
| `slow` | 873 / 941 | 1407 / 1659 |  | 98.8 / 97.2 | 0.68 / 0.66 |
| Fades | 254 / 252 | 881 / 898 | 1.5 / 2.3 | 93.8 / 93.2 | 8.77 / 7.39 |
| `lossy` | 247 / 252 | 333 / 350 | 1.5 / 1.4 | 99.7 / 99.8 | 7.04 / 7.12 |
| A policer | 235 / 236 | 278 / 283 | 2.1 / 1.9 | 100.0 / 100.0 | 4.69 / 4.83 |
| `wandering` | 367 / 363 | 547 / 429 | 1.2 / 1.3 | 99.4 / 100.0 | 12.70 / 12.40 |

The forecast met 67 of our 86 targets for these rows, and the window 63. It has the better median and call on most recordings, and quicker pages beside BBR in a short queue.

It lost because it still failed at least five of the session's seeded tests, most of them about a throttled path. In one, a stream stood for 5.2 s, which breaks a promise.
In the model it also starved beside a CUBIC that kept a short queue full, and sent 7 to 20% more than passed beside four downloads. The window passed those tests, and the gap in speed was small.

## What each setting gained

These are from the model, on the walk at 2% loss, with three seeds. Each row changes one thing.

| Change | Fetch p50, ms | Call on time, % | Download, Mbit/s |
|---|---|---|---|
| The target grows a third as fast with the error | 319 to 278 | 93.7 to 96.5 | 5.93 to 5.59 |
| The estimate does not grow faster on a link that varies more | 278 to 256 | 96.5 to 97.6 | 5.59 to 5.28 |
| The rate is measured over 40 ms, not 200 | 285 to 279 | 94.2 to 96.9 | 5.61 to 5.53 |

Only the short memory was nearly free. Every other setting traded the call for the download.

## What failed

- **Pulses, as in Nimbus.** The first version sent in random pulses of 40 ms and correlated the queue with them. Fetches and the radio's own changes swamped the signal, and alone on the walk it claimed
  19 Mbit/s of a link of 8. Comparing adjacent stretches cancels slow changes. It read between -0.05 and 0.09 on that link, and 0.4 to 0.9 beside a download.
- **A full queue hides its owner.** Packets that enter a full queue keep their spacing whoever filled it. The sender took its own overflow for a neighbour, and sent 1.7 times the link.
  Leaving such stretches out cured that, but the share is then unknown for as long as the queue stays full.
- **Holding short flights behind 60 ms of queue** was meant to spare the call. It gained the call nothing, and took fetch p99 on the walk from 0.65 to 1.0 s.
- **A base delay for each path.** A path that opens beside a neighbour never sees the queue empty. Four paths through one queue read it as anything from 3 to 100 ms, until they took their bases from each other.
