# A failover at the end of a drain

**How it showed.** `TestDrainResetsWhatOutlastsIt` once logged a failover. With 12 to 30 copies at once on three cores, it did so in 19 of 90 runs, and then in 18 of 36 whose logs we kept.

**Cause.** Our first guess was that starved exits had called a live one dead. The logs showed otherwise: in all 18, the session that failed over was the draining one. Its exit had reset both streams, and both resets had reached the client.
But a reset follows the bytes that the exit has already read, and an exit stops 3 s after its last resets. On a slow link those bytes, or the last acknowledgements, were still under way. The client had an unfinished stream and a dead exit, so it failed over.
The standby has none of those bytes, and the offsets were already stated. So no answer was wrong, but the takeover gained nothing, and the log showed a failover in a planned restart.

| Option | Outcome |
|---|---|
| The exit waits until everything is delivered | Not built. A paused reader would hold it for ever, and operators are told how long a stop takes. |
| The exit drops what it has not sent when it resets | Not built. A reply that it had read whole would be lost even on a fast link. |
| The client leaves a draining session whose streams are all reset, where it would have failed over | Chosen. Each stream ends with the reason and the offset that the exit stated. |

**Result.** None of 36 runs failed afterwards, with 18 copies at once on the same three cores. The runs before had up to 12 more beside them.

A client that has not even heard the resets when its exit stops still fails over, since only the standby then knows its offsets.

**Test.** `TestADrainThatOutrunsASlowLinkCostsNoFailover` failed with each of its three seeds before the fix.

## The failover after a sleep

[One record](../the-last-checks.md) had a failover with no dead exit, after a sleep in an outage. Its checker looked back 305 s for a crash. That is too short, since an idle client may not notice a crash until its next keep-alive, 27 s later, and an outage can begin first.
In `TestACrashThatAnIdleClientMissedIsFoundAfterALongOutage`, the primary crashes and restarts 10 s before an outage of 296 s. The client rightly fails over 307 s after the crash, when every exit has long been healthy.
With no crash, `TestASleepInAnOutageCausesNoFailover` found no failover. We do not have the record, so this shows that a correct client can produce it, and not that it did.
