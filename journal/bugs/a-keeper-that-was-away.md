# An exit that had been away vouched for an old count

**Found by** an independent tester of an earlier fix, a model: `stale-keeper-loses-reset`.

**How it showed.** An exit was down while accounts used 3 MB, and came back while their other keepers were down. The service read 0 bytes for 2 of 12 accounts, and confirmed resets that were undone when the others returned.

**Cause.** An exit stored which shards it had been given in full, and trusted that note however old it was. One that had been paused trusted its memory in the same way.

**Fix.** A small file has the time of the exit's last tick. After a gap of over 8 s, whether by a stop or a pause, the exit vouches for nothing until another keeper has given it all again.

We considered trusting the note if the other keepers were already down when it was written. They may have run in between, so that would still give wrong answers.

**Cost.** An exit writes 8 bytes every second, with no sync. Our first version kept the time in the store, which made an idle exit sync every 2 s. If it is away for longer than 8 s while an account's other keepers are down, resets and the service's calls on that account fail until one of those is back or they are retired.
What was used during a shorter absence can still be missing, as the last seconds of a crashed exit are.
Issuing and deleting an account need no count, and go on (`pause-of-last-exit-stops-shop`).

**Tests.** `TestAKeeperThatWasAwayVouchesForNoOldCount`, `TestAKeeperThatWasPausedVouchesOnlyOnceItHasCaughtUp`.

That left [exits that were cut off, or came back together](a-keeper-that-was-cut-off.md).
