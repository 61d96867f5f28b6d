# Unread downloads under `--tun` took five times `--buffer`

**Found by** an independent tester, a model (`tun-paused-downloads-pass-buffer`).

**How it showed.** With `--buffer 20`, 1,500 unread downloads took 103 to 112 MiB beyond what the same connections took while idle.

**Cause.** Each had 32 KiB in the device's TCP stack, a copy's buffer, and a floor of 16 KiB in the session. None of those counted against the limit.

**Fix.** Each row includes those above it. The runs shared their cores with other tests.

| Change | MiB |
|---|---|
| A download is read from the session only as far as the program's window has room. The stack gets one byte more, with which to probe a shut window. | 43 |
| The pool leaves room for the floors of open streams. We had guessed that borrowing was the rest, but a profile then showed 24 MB of floors and 10 of garbage. | 48 |
| With `--buffer` at 20 or less, the collector's room grows by a tenth of a large heap, and not by a third. | 39, 41, 41 |
| A stream that opens when the others' floors could fill half of the limit has a floor of 8 KiB, as at an exit. | 33, 34, 36 |

A floor of 4 KiB was not tried, since a busy stream beside the unread ones may have only its floor for each round trip.

**Cost.** With over 640 streams open at `--buffer 20`, streams borrow less, and one that finds the pool empty is half as fast.
The first change is on every download's path. In four alternating runs of `BenchmarkWays/open/tun` on four shared cores, a download had 1,516 to 1,855 Mbit/s with it and 964 to 1,840 without.
The slowest 1% of fetches took 14 to 54 ms with it and 12 to 27 ms without. Other tests ran beside them, so those runs neither show nor rule out a small cost.

**Tests.** `TestTheStackHoldsNoneOfAPausedDownload`, `TestThePoolLeavesRoomForTheFloorsOfOpenStreams`, `TestTheFloorsOfAllStreamsThatMayBeOpenStayNearTheLimit`.
