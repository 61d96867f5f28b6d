# Repair ahead of loss

## The problem

On `lossy`, a fetch is four flights of 1, 3, 1 and 9 packets. The chance that all
14 arrive is 0.7%. Each resend costs a round trip and is itself lost 30% of the
time. Redundancy fixes that, but the link is shared with a download that must
keep 8 Mbit/s of a ceiling of 14, after pages and fetches have taken 3.

## The options

All figures are from `larchway lab model --seeds 3 lossy`: the two cores on a
virtual clock, the main job for 200 s, the range over three seeds.

| Design | Commit | Fetch p99, ms | Page p95, s | Call on time | Download, Mbit/s | Wire / payload |
|---|---|---|---|---|---|---|
| Resending only | (repair switched off) | 1,334–1,387 | 2.41–2.52 | 88% | 9.8–10.0 | 1.56 |
| Plain copies | `aadf5b1` | 357–364 | 2.30–3.39 | 100.0% | 4.9–5.4 | 2.48–2.56 |
| **Blocks, repaired once** | kept | **276–280** | **1.07–1.24** | 99.9% | **8.4–8.8** | **1.76–1.77** |
| Rateless: short blocks are topped up | `cbed49f` | 268–288 | 1.14–1.28 | 99.8–99.9% | 8.5–8.8 | 1.76–1.77 |
| The same, with less repair up front | (one constant changed) | 275–279 | 1.29–1.43 | 99.8–99.9% | 8.7–9.0 | 1.73–1.74 |

Resending alone lands where kcptun and Hysteria are, which is some evidence that
the model is fair to them.

Copies need six packets to make one safe to 0.2%; a block of nine needs about
2.4 for each. With losses in bursts of four, copies filled the link and no page
ever finished.

Rateless repair is the textbook answer, and I expected it to win. It saves
packets only when a block fails, and blocks are sized to fail 0.2 to 5% of the
time, so there is nothing to save. It also keeps each block's sources for a
round trip, and on `hostile` its p99 was worse (294–339 ms against 270–282).

A sliding-window code was not built. Its advantage is that repair need not wait
for a block to close. Here a block closes when its flight ends, a millisecond
after the last byte, so that wait is already gone.

## What the kept design is

A systematic Cauchy Reed-Solomon code over whole packets' frames. The coefficient
of a source in a repair does not depend on the block's size, so sources leave at
once and the block closes whenever the flight does. A block of one is plain
copies, so opens, resets, calls and replies all use one mechanism. The number of
repairs is the least that brings the block's chance of failure under a target,
from the measured loss and burstiness. With no loss that number is zero.

## Wrong guesses

- **One block for all streams.** Bigger blocks are cheaper, so at first all streams
  shared one. But a fetch then waited for a page's block to fill, and a fetch's
  end cut the page's block short. Separate lanes for datagrams, short flights and
  long flights took the p99 from 337–340 ms to 272–290 with the same download.
- **A 1% target is enough.** Four flights at 1% make 4% of fetches wait a round
  trip, so the p99 sat at 370–390 ms. The p99 only leaves that step when all four
  together fail under 1% of the time. The target for short flights is 0.2%.
- **Bulk needs no repair.** Its rate does not, but its stalls do. Of 200 packets
  a round, the unluckiest is lost five or six times running, and the reader waits
  0.6 to 1.2 s. Protecting only the one packet that has held the reader up for
  1.5 round trips brought the longest stall to 0.42–0.50 s and cost under 1%.
- **More repair for burstier loss.** True for bursts of a few packets. With fades
  of 50 ms, repairs sent back to back die together, and sizing for the fade
  swamped the link (fetch p99 15 s). Above five packets a burst, blocks now get
  fewer repairs, spread over up to three quarters of a round trip: p99 0.96 s.
  Calls are still only 91% on time there, and this is the design's weakest case.
- **Small packets are free.** On a 500 kbit/s uplink, six copies of every request and
  160 receipts a second were more than the link, and no fetch ever finished. Repair now
  has a budget of 30% of the rate and receipts one of an eighth. The main job then runs
  there, though badly (fetch p50 2.5 s), and on 1 Mbit/s its p99 fell from 1.3 s to 0.77.
