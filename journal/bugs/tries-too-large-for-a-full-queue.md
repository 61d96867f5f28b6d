# Tries that were too large for a full queue

A change to the rate's controller took the longest stall in `TestEveryPromiseHoldsOnTheSlowestLinks` from under 12 s to 18 s. Over 40 seeds at 32 kbit/s and 30% loss, the old code stalled for over 12 s in three runs and the new in five.
So the test had passed by luck, and we traced the stall.

About 75 small packets a second filled the downlink's queue, which counts bytes. It passed three in four of those under 100 bytes, and one in five of the stream's tries, which were a little larger.
With so little payload the session took itself for one of a crowd, and tried only one path twice a second. No train got through either, so the controller took the queue for a neighbour's, and raised its rate to fifteen times the link's.

| Each added to the last | Runs of 40 with a stall over 5 s; over 12 s | The longest, s |
|---|---|---|
| Before | 15; 5 | 18 |
| No competition on a thin link that drops most packets and has timed no train | 15; 5 | 17 |
| After 2.5 s at a crawl, a try holds 24 bytes and not 100 | 11; 2 | 13 |
| Such tries go on every path | 9; 0 | 10 |

Turning off the new allowance for jitter below 38 KB/s changed nothing. The small packets themselves are still too many.
