# Datagrams that waited for a paused older process were delivered

**Found by** an independent tester, a model (`paused-older-process-late-datagrams`).

**How it showed.** After an upgrade, an exit's older process was stopped for 6 s. It then sent on the datagrams of a call, 6 s late.

**Cause.** A socket drops what has waited for 3 s, but the link between a node's processes did not.

**Fix.** Each frame of packets on that link follows one with the time, and is dropped if it is read over 3 s later. That holds both ways, and at relays too. A process of release 0.5 skips the new frame, and keeps the fault until it ends.

**Cost.** Each batch between two processes takes 13 bytes and two readings of the clock. A node with one process pays nothing.

**Test.** `TestPacketsThatWaitOutAPauseAreDropped`.
