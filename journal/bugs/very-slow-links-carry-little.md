# Very slow links carried far less than they could

**Found by** an independent tester who checked a record of clients' requests, a model (`throttled-link-carries-nothing`, `cdn-slow-link-stalls`).

**How it showed.** Once Linux's tbf throttled a downlink to between 32 and 128 kbit/s, a download got a tenth to a third of that, and healthy carriers were abandoned. So it was behind nginx on links of 64 or 128 kbit/s.

**Causes.** The session layer alone did not show it, and the lab's queues dropped packets whatever their size. We gave the middlebox a `bucket` that shapes as tbf does, and counted real packets by flow and size. The client and its exit were filling the link themselves.

| What filled it | Fix |
|---|---|
| Trials of tls carriers, to see whether the throttle was only of UDP. Each asked for over 100 KB, which TCP went on resending for most of a minute. | Where little is lost, a load keeps close to what has arrived. A trial that waits in the same queue as the quic carriers is closed at once. |
| Each new carrier's 34 KB of filler. It had never seen the link without its queue, and so took it for a quick one. | Its delay is compared with the other carriers', and its filler takes a sixth of the rate (`pool/choked.go`). |
| Up to 40 pongs a second, since pings that waited in the queue looked lost. | They are as sparse there as in a crowd. |
| Reinjections on four paths every 150 ms, copies on every tls path, and a packet for each receipt and confirm. | While several paths deliver from behind one long queue, tries take one path and back off, and answers gather for 250 ms (`session/choked.go`). |
| Repair, planned for four times the real rate. The controller took the throttle for a brief dip, and the pongs' queue for a neighbour's. | It does neither under about 150 kbit/s. |
| Behind a CDN, a POST and its answer for each small message. | POSTs are as far apart as the queue that stands, up to 400 ms. |

| Real processes: download in kbit/s | Before, two runs | After, one run |
|---|---|---|
| tbf at 32 kbit/s | 2 to 7 | 9 to 14 |
| 64 | 5 to 12 | 18, 34 |
| 128 | 27 to 46 | 72, 83 |
| nginx, 128 kbit/s each way | 9 to 15 | 66, 67 |
| nginx, 64 up and 1,000 down | 8, 18 | 308 |

**What failed.** A lower floor for the rate, and a longer debt for the pacer, gained nothing in the simulator. Cutting tls trials short at any loss left over a tenth of clients on slowed UDP for good at 30% loss, since a resend looks like a shared queue.
A single tls trial, in place of two, left a client on slowed UDP if that one relay was blocked or froze. An independent tester of the fix, a model, found that (`one-failed-trial-keeps-slowed-udp`). The second now follows the first, unless that has shown the shared queue (`TestOneBlockedTrialDoesNotKeepAClientOnSlowedUDP`).

**Cost.** In the simulator, with all UDP slowed on `lossy`, half the rate is back after 21 s at the median, where it was 20 (40 seeds). By the code, a confirm on such a link comes up to 250 ms later, and a message through a CDN up to 400 ms later.

**What is left.** At 32 kbit/s, streams can still stall for over 5 s if the queue holds seconds, a third of packets are lost, or only TCP passes. Behind nginx, 4 to 21 carriers in 90 s are still abandoned and revive, where it was 48 to 71.

**Tests.** `TestADownloadGetsMuchOfAThrottledLink` and `TestUploadsAreAsFarApartAsAQueueThatStands`. `TestEveryPromiseHoldsOnTheSlowestLinks` is expected to fail.
