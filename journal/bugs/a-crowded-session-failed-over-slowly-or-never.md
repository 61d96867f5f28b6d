# A session with thousands of streams failed over slowly, or never

**Found by** an independent tester, a model (`many-streams-slow-failover`, `many-streams-never-fail-over`).

**How it showed.** With 7,000 idle streams, a failover took 12 s at a round trip of 300 ms. At 2 s it never ended.

**Cause.** A takeover fetched the streams' offsets in pages of about 200, one round trip each, and opened the next epoch only after the last. A round of the search ended after 60 s even while pages arrived, and the next began at the first page.
An expiry was paged in the same way, and after 20 s stated inexact offsets.

**Fix.** The epoch opens with the first page. Streams that need a later one are set aside, and an audit (`pilot/failover/offsets.go`) fetches those pages beside the new epoch. [The design](../offsets-after-the-epoch.md) has the options.
The tester's session is served again after 2.2 s at a round trip of 300 ms, and fails over within 6 s at 2 s.

**Cost.** An exit keeps the offsets of an epoch that it took over for six minutes, at 24 bytes a stream.
If that exit is of release 0.5, or dies at once too, a stream beyond the first page states its confirmed offset. That is a lower bound, and the reset says so.

**Tests.** `TestTheWaitForAFailoverDoesNotGrowWithTheStreams`, `TestEveryEndOfASessionStatesItsOffsets`, `TestStreamsDoNotWaitLongForTheOffsetsOfAnExitThatHasDied`.
