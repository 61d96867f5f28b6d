# An extension from an old folder gave used time again

**Found by** an independent tester of the operator's tools, a model: `stale-extension-gives-used-time-again`.

**How it showed.** The shop renewed an account eight times while the folder was offline. An offline `user set --extend` and a sync then gave all that time a second time.

**Cause.** The folder took the account for expired, and counted from now. Readers then added every extension that it had missed, even those that lay before now.

**Fix.** Each writer's tally also has the time that it has skipped because it found the account expired. Missed extensions count only where they reach beyond that.

A tester of the fix, a model, found the same fault where the folder had also missed a setting (`used-time-again-after-a-put`). And a payment through a service of the last release could be lost, since its tally says nothing of skipped time (`older-service-loses-crossed-payment`). Such a tally now counts in full.

**Cost.** A tally has two more numbers, which earlier releases ignore.

**Test.** `TestAnExtensionFromAnOldViewGivesNoUsedTimeAgain`, `TestAnExtensionThatMissedASettingGivesNoUsedTimeAgain`, `TestACrossedPaymentOfAnEarlierReleaseCountsInFull`.
