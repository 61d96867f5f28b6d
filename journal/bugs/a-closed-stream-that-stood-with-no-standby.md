# With no standby, a closed stream that nobody read was kept for ever

**Found by** a developer, a model, as the cost of [an earlier fix](an-uploads-end-with-no-standby.md).

**How it showed.** A program wrote 100 KB and closed, and its destination never read. The stream kept its place among the client's 2,048, and its socket at the exit.

**Cause.** With no standby nothing is confirmed. Once the exit had the whole upload, the client could not tell a slow reader from none, and so gave up on neither.

**Fix.** If such an upload waits at the exit from one sweep to the next, the exit says how much the destination has taken, and again whenever that has grown. The number travels as the stream's credit, which an upload that has ended does not need.
The proxy and the Go package both judge a closed stream by `Headway`, which counts it.

The exit cannot decide alone, since it cannot tell a close from a half-close. An earlier client takes the number for ample credit. An earlier exit says nothing, and its streams are still kept.

**A first form** sent a frame as soon as any upload was whole. That changed the packets of every session with no standby, and seed 10 of the simulator's `failover` then had both exits out of reach for 7 s, and a dial.
That is a known issue, but ordinary requests should not pay a frame for this case.

**Cost.** A frame every 5 s for each upload that crawls at such an exit.

**Tests.** `TestAClosedStreamThatIsNeverReadIsGivenUpWithNoStandby` and `TestAClosedUploadIsGivenUpOnceItStandsWithNoStandby` were seen to fail without the fix.
`TestAClosedStreamThatIsReadSlowlyIsNotGivenUpWithNoStandby` is the test that the Go package's timer lacked. It and `TestAClientDoesNotTakeAnEarlierReleasesSilenceForAStall` were seen to fail with a count of receipts alone.
