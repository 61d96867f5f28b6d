# Two attempts at the stalls behind a throttled last carrier

**Found by** developers, models, in `lab sim weather`. It is the known issue of `TestStreamsMoveOnAThrottledLastCarrierAtHeavyLoss`, which is still expected to fail.

**Cause.** [Earlier traces](parked-beside-a-throttled-carrier.md) show the session sending at its old rate for seconds, so that the throttle's queue stays full.
In seeds 94001016 and 94002324, the longest stalls of a new sweep, an outage ended on a carrier whose way up had been throttled to 64 kbit/s.

| | First bytes of 5,644 that took over 5 s | Stalls in 2,400 runs of `weather` from 94000001 | In 1,800 from 88100001 |
|---|---|---|---|
| As it is | 17 | 12 | 5 |
| `Controller.Forget` always starts afresh | 17 | 7 of those 12; the others were not run | not run |
| `Controller.Queued` takes a fifth off the capacity for each reading with over 700 ms of queue, unless it competes | 12 | 5 | 3 |

The second attempt passed the session package's slow tests. In 60 modelled seeds of `field`, its download had 8.34 Mbit/s where it had 8.43, and its upload 3.43 where it had 3.44.

It was not kept. It does not pass the test, and we chose it by the first sweep's 12 seeds, so only the last column is a fair measure, and that is within chance.
It also acts on every link with a deep queue, and has not run through the long tests or on real processes. It is the best lead that we have.
