# Light loads and late links

**This design was taken back**, for the reasons [at the end](#why-it-was-taken-back). It is commit c4665969, with 9846aae9 for the pings. It follows [A link that is late](a-late-link.md). All figures are simulated unless they say otherwise.

## The problem

Of the fetches in `lab field`, 2.6% took over 450 ms longer than their floor, where the target allows 1%. Three quarters of those ran beside the user's own page, and 70% were on links under 5 Mbit/s.
We split each slow fetch into its waits in the sender, for repair, for a resend and in the link's queue, and traced the link beside both controllers.

| Largest part, without a neighbour | Of 610, before | Of 483, with only the first two changes below |
|---|---|---|
| The queue downwards | 241 | 109 |
| The queue upwards | 83 | 87 |
| A resend | 135 | 126 |
| A wait in the sender, or for its repair; unattributed | 151 | 161 |

- **A browser's rate estimate only ever rose.** A flight's first packets meet no queue, which raised it. The queue that its last packets met was ignored, since under half of the window was in flight, and that window had grown with the estimate.
  On a steady link of 3 Mbit/s, a minute of fetches left it at 6.5 times the link's rate. The next page then put a second of queue into a link that had not faded at all. The study had blamed fades.
- **The sender's own bursts passed for jitter.** On links with none, the allowance reached 70 ms, which hid the rest of that queue.
- **Trains passed the window.** In a fade the sender sends single probes, and each brought five more packets with it, or nine on tls.
- **Throttles were flooded twice.** When a throttled path's queue drained, the rate jumped to 60% of the link's, or to a new session's if the path was left for another that was throttled too.
  The known issue blamed the verdict on a late link. That was wrong: with no earlier fade, the same throttles broke P4 as often (12 runs of 1,000, against 9).

## What each change gained

*Browsers* are the 641 users of `lab field` with under 5 Mbit/s and no neighbour. *Excess* is their mean wait beyond 250 ms over the floor, with each fetch counting for at most 1.5 s. We take differences under 1.5 ms of it, or 8% of a p99, for noise.
Each row adds to the last, so these are not gains in isolation.

| Browsers | p99, ms | Excess, ms | False alarms |
|---|---|---|---|
| With the two changes for throttles | 2,363 | 46.4 | 161 |
| A light load lowers the estimate when the link spreads it out | 2,240 | 42.8 | 103 |
| Noise is bounded by the delay of packets that left alone | 2,161 | 38.6 | 95 |
| An idle link's estimate returns to the lasting rate | 2,221 | 37.7 | 118 |
| Short flights do not wait for the debt of a slowed bulk packet | 2,040 | 35.3 | 106 |

Without the return to the lasting rate, an uplink that carries only requests sank to 13 KB/s of 220, since only fades were ever measured.

The next rows are the main job for 40 s, on mobile links of up to 12 Mbit/s that `people` draws, with no neighbour. Excess is here the mean wait beyond 0.7 s. Each pair of rows differs in one thing.

| Mobile | Fetch p95; p99, ms | Excess, ms |
|---|---|---|
| UDP, 49 users: before | 1,189; 2,387 | 72 |
| The changes for light loads | 1,190; 2,308 | 71 |
| Also no train beyond the window | 1,093; 1,971 | 57 |
| tls, 49 users: trains pass the window | 3,723; 6,316 | 392 |
| They do not | 2,734; 6,425 | 274 |
| UDP, 123 users: only a link that has faded before can be late | 1,106; 2,245 | 60 |
| Any link with several paths can | 1,079; 2,090 | 57 |

These are 1,000 seeds of `TestStreamsMoveWhenEveryCarrierOfAFadingLinkIsThrottled`, or 1,500 in the last row.

| The longest wait for a byte | p90, s | p99, s | Waits over 5 s |
|---|---|---|---|
| Before | 4.01 | 5.00 | 9 |
| A fade's end only doubles the rate, alone | 3.84 | 4.78 | 7 |
| Leaving a throttled path restarts at a quarter of a new session's rate, alone | 3.78 | 4.70 | 5 |
| Both | 3.58 | 4.51 | 4 |
| Both, and light loads are measured | 3.50 | 4.51 | 1 |
| All changes, in a prototype | 3.45 | 4.39 | 4 of 1,500 |

## One verdict

The session had three opinions of its own on whether the link was slow. It now asks the controller two questions. The link *lags* if news of a packet will be slow, and streams then get more tries.
It is *late* if the queue is ahead of every path, and tries are then spared. `choked` and `strained` had their own round trips and counts of paths, which are gone, as is the memory of whether a link has faded before.
What `choked` did is now done on a late link that crawls. tls carriers that no relay steers have no controller, and go by their backlog.

- Deleting `choked` with nothing in its place cost a download on 32 kbit/s a fifth, and one on tls at 128 kbit/s a quarter. Deleting `strained` took the throttles' waits over 5 s from 4 to 12.
- At over 10% loss, a stream that has stood for a second is tried on every path even on a late link. That took the throttles' p90 from 3.66 to 3.44 s.
- A session that only trickles is never late. In a crowd behind one queue it sent fewer probes, and the pool made up for them with more pings.
- At 64 kbit/s, bulk filled up every packet of a chat, and so passed the window. The queue stayed at 0.6 s, and 10 runs of 24 broke a promise. None does now that a late link's urgent packets carry no bulk.

The pool's `MayStall` remains. It goes by pongs, which come on every carrier whether or not a session is sending, and we did not try it on the controller's fewer readings.
The pilot's pings, dials and throttle test are still not charged to the controller.

## What failed

| Tried | Result |
|---|---|
| No train beyond the window, even in a session's start | Beside CUBIC, page p95 went from 6 to 18 s. Those trains are how a new session learns that the queue is not its own |
| Measuring a light load behind any queue | With 40 ms of jitter, fetch p99 went from 570 to 710 ms. The queue must now be 30 ms over twice the noise |
| Measuring it by small packets too, as the tables above did | Sessions that only trickle behind a crowd's queue lowered their rates, and the crowd's pings doubled |
| Measuring it behind a delay that stands, as they also did | After a route grew longer, a page took 9 s |
| Letting a link of steered tls paths be late | Excess 392 for 391, and slower pages where each flow is policed |
| A light load also raises the estimate while a queue drains | Excess 42.2 for 42.8 |
| Resending by the latest round trip on any path ("Time resends by the latest round trip") | Excess 34.8 for 35.3, though one slow fetch in five waits for a resend |
| More repair on a late link | Excess 36.2 for 34.8 |
| Short flights keep the whole lasting rate | Excess 38.0 for 34.8 |
| No window above the lasting rate | Mobile excess 56 for 60, for 3% of the download; nothing for browsers |
| Short flights at twice our share, beside a neighbour | Mobile excess 241 for 211 |

A relay that hides every queue and loss was caught in only 17 of 24 runs, and the test's seed was one of the lucky ones. Bounding what its reports add to the rate made that worse, since the audit waits for a violent flood.
Lowering the audit's threshold discredited 32 honest relays in 94 sessions. It now also counts a flood when the other relays lose far more than the suspect claims, which caught 23 of 24 and no honest one.

A crowd that recovers on a lossy link sent almost as many pings as its test allows, and these changes tipped one seed over. The pool now retries a little less often behind a queue, which saved about 0.3 pings a second on four seeds. We did not count false alarms for that change alone.

## Beside the targets

These are the 3,000 users of `lab field`, one run each. The later build also has other changes of the same day, some of them to how a neighbour is met. None of this has been measured with real packets.

| | Before | After | Target |
|---|---|---|---|
| All users: fetch p99; p99.9, ms | 1,651; 3,806 | 1,567; 3,751 | 1,300; 3,000 |
| Their wait over the floor, p99 | 834 | 719 | 450 |
| The 2,393 with no neighbour: p99; p99.9; over the floor | 1,468; 3,387; 777 | 1,331; 3,014; 648 | |
| The 607 beside a neighbour | 2,217; 4,859; 969 | 2,343; 6,186; 1,004 | |
| Page p50; p95 | 1,333; 4,802 | 1,379; 5,134 | |
| False alarms; users with a broken promise | 551; 24 | 420; 22 | None |
| Every carrier throttled: waits over 5 s in 1,000 runs | 9 | 3 | None |

No target is met, and pages are 3 to 7% slower. Users beside a neighbour gained nothing and may have lost: their p99.9 moved between 5.0 and 6.1 s among prototypes that barely differed.
On mobile links under the main job, over half of the slow fetches wait mostly behind the window that was in flight when a fade began. A smaller window costs download, as the earlier entry found.

## Why it was taken back

The long fault suites had not been run on the whole change. On main, with it, seven of their tests failed, and two others had already been loosened for it.

| | Without c4665969 | With it |
|---|---|---|
| `TestStreamsMoveWhenEveryTLSCarrierIsThrottled`: runs of 300 with a stall over 3 s; 3.5 s; 5 s | 8; 1; 0 | 14; 6; 1 |

That is a real loss, and breaks P4. We did not find which of the commit's parts causes it. Two more failures were stalls of over 80 s, which proved to be an outage with no carrier next to a breach of a few seconds.
The four in `pilot` were not traced: two expiries, a healthy carrier closed, and a stall of 97 s. They may be only seeds that were dealt anew.

A gain of 5% at p99 did not pay for that, so `strained` and `choked` are back, and the loosened tests are as they were. The finding stands that a browser's rate estimate only ever rises.
The next attempt should land the measure of a light load, the trains' window and the controller's verdict one at a time, each with the long suites.
