# A link that is late

## The problem

The slowest fetches on `field`, and those of people with UDP, are on slow radio links. We traced the worst users every 100 ms, with the link's rate and queue beside both controllers. Four things recurred.

- **A faded uplink was flooded.** The client's rate estimate stayed at 500 KB/s on a link that passed 30, because a light load says little. Reinjections took a sixth of that estimate, on every path.
  With the repair of requests and of the call, and receipts in every packet, the client sent 50 to 80 KB/s where 21 were needed.
- **A queue on the way back widened the window.** Late receipts lengthened the round trip that the window is sized by, so the exit kept 450 KB in flight on a path that held 45.
- **The rate stayed low after a fade.** Thirty short flights waited for over a second beside an empty link, while the estimate climbed back from 31 KB/s.
- **Late receipts stopped replies** on an idle downlink, and an overflow in a fade was taken for a policer.

The download is a small part of it. On the mobile links below, without neighbours, fetch p99 was 3.9 s, and still 3.0 s with no download and no pages. The floor, which has no call either, is 1.0 s.

## What was built

The controller says whether the link is late (`rate/late.go`). It is when the latest packet met over 120 ms of queue, or when receipts have stalled. The session then sends less of everything that is not new (`late.go`).

| While the link is late | Otherwise |
|---|---|
| A short flight accepts an 8% chance of a resend, and a call gets no repair | 0.07% |
| Receipts leave every 100 ms, and once | In every packet, with repeats |
| Reinjections take at most 1,000 bytes in 300 ms, on one path | A sixth of the rate, on all paths |
| A path is probed every 400 ms | Every 30 to 80 ms |
| A packet that nothing has overtaken is resent after 2 s | After its timeout |

The controller also keeps the link's rate over several seconds. Short flights keep 60% of that through a fade, and everything regains it when the queue has gone.

## What each part gained

These are simulated. *Browsers* are 500 users of `lab field` with links of 2 to 5 Mbit/s. *Mobile* is the main job for 40 s on 120 links of 3 to 10 Mbit/s that vary, with 25 ms of jitter, 1 to 10% loss, and a neighbour on one in four.
*Excess* is the mean wait beyond 1 s, with each fetch counting for at most 1.5 s. It is steadier than a p99, in which we take differences under 10% for noise.

| Alone, in a first version | Browsers: p99; excess, ms | Mobile: p99; excess, ms |
|---|---|---|
| Before | 2,499; 38.3 | 5,538; 116 |
| The window ignores a queue on the way back | 2,456; 37.2 | 5,587; 108 |
| The lasting rate, replies that pass a stall, and no policer behind a queue | 2,359; 37.7 | 4,710; 108 |
| Fewer reinjections, resends and probes | 2,348; 37.3 | 4,335; 100 |
| The floor | 1,269; 8.0 | 1,376; 11 |

On top of those, with only fetches and a call on the mobile links and no neighbours, each row adding to the last:

| | p99; excess, ms |
|---|---|
| Late from 300 ms of queue | 3,020; 36.5 |
| No repair for the call | 3,002; 35.6 |
| Fewer receipts | 2,893; 34.6 |
| Short flights accept a risk of 20% | 2,411; 30.0 |
| Late from 120 ms | 2,035; 24.1 |

A risk of 5% was better for browsers than 20% (31.9 against 35.1), since their round trips are longer, and the same on mobile links. We took 8%.

Beside a neighbour, jitter made trains of six packets read a quarter of the link's rate, and the session competed for half of that. Longer trains took page p95 from 25 to 11 s on 50 such links of 8 to 25 Mbit/s.
The download rose by 7%, and fetch p99 from 4.5 to 5.1 s, where it had been 5.4 s before any of this and the floor is 3.2 s.

## The price, and the version that lost

Throttles of every working path look like a fade, and there a stream needs every try that it can get. The first version broke P4 in 7 and 8 of 600 seeds of `weather`, against 4. So we made a harsher test:
at 30% loss, each of four paths is frozen or throttled to 64 or 256 kbit/s within 3 s, under transfers and new requests.

| | Runs of 400 in which a stream waited over 5 s | Mobile: p99; excess, ms |
|---|---|---|
| Before | 1 | 5,538; 116 |
| Any link with several paths can be late. Reinjections come every 600 ms, and short flights pass every stall | 13 | 3,483; 81 |
| The same, but only a link that has come out of a fade in the last five minutes | 1, or 13 on such a link | 3,880; 86 |
| Reinjections every 300 ms, and no flight passes a stall | 4 on such a link | 4,416; 98 |
| **As shipped:** short flights pass a stall only while receipts show no queue ahead of them | 5 on such a link | 4,176; 88 |

So a link that fades, and whose every carrier is then throttled at heavy loss, keeps P4 less often than it did. The same seeds of `weather` now break it in 2 runs. A lone path is never late.

## What failed

Each of these was tried on the mobile links without neighbours, where excess was 61.

| | Excess | What else |
|---|---|---|
| A window of 70% | 55 | The download lost a third |
| The window capped at 1.1 times the lasting rate | 59 | |
| Slower growth after a fade | 59 | |
| A light load lowers the rate estimate | 66 | |
| Short flights keep the whole lasting rate | 61 | |
| Less repair at all times | 59 | |

## What remains

`strained`, `choked` and the pool's `MayStall` still make guesses of their own. They now decide only for a link that is not known to fade, for tls, and for when to dial. The pilot's pings, dials and throttle test are not charged to the controller.
In one trace that test's load kept 40 to 70 KB in the queue for two seconds of a fade.
