# An extension from an old folder gave used time again

**Found by** an independent tester of the operator's tools, a model: `stale-extension-gives-used-time-again`.

**How it showed.** The shop renewed an account eight times while the folder was offline. An offline `user set --extend` and a sync then gave all that time a second time.

**Cause.** The folder took the account for expired, and counted from now. Readers then added every extension that it had missed, even those that lay before now.

**Fix.** Each writer's tally also has the time that it has skipped because it found the account expired. Missed extensions count only where they reach beyond that.

**Cost.** A tally can have two more numbers, which earlier releases ignore.

**Test.** `TestAnExtensionFromAnOldViewGivesNoUsedTimeAgain`.
