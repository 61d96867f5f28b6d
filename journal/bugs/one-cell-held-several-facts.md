# A change of one fact undid another

**Found by** an independent tester, a model: `halves-note-undoes-hold`, `hold-undoes-set-expiry` and `restore-moves-short-addresses-back`.

**How it showed.** A note at one half of the exits erased a hold that the other had sold, which left the account with no expiry. A hold's first use erased a year that the operator had given offline. A restored folder that set the support address moved the short addresses back to their former host.

**Cause.** An account's note, hold, limit, owner and protocols were one cell, and so were the four settings of the pages. A hold's time began with a setting under the present stamp, which overruled whatever the service had not heard of.

**Fix.** Each fact has a cell; see [Holds in the log](../holds-in-the-log.md). The pages' one cell is still written for a service of release 0.5. It is stamped one above the last, so it overrules nothing, and a sync writes it again if a merge has outdated it.

**Cost.** Each fact that is changed takes about 40 bytes more in its row. A service or a command of release 0.5 shows an account's details as they were before the upgrade.

**Tests.** `TestEachFactMergesByItself`, `TestAHoldThatBeginsOverrulesNoSettingThatItHasMissed`, `TestAPaymentThatCrossesAHoldCountsOnceThatBegins`, `TestALongerHoldIsNotUndoneByTheShortOnesBeginning` and `TestACopyOfTheFolderChangesOnlyThePagesSettingThatItIsGiven`.
