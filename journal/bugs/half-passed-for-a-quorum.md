# Half of the exits passed for a quorum

**Found by** an independent tester, a model: `halves-sell-one-name-twice`, `halves-fold-drops-payment` and `halves-forget-a-key`. The first two had been known by reasoning, as had the loss of a change that only one of two exits had stored.

**How it showed.** With two exits cut apart and a database beside each, both sold one name, and the API then listed only one of the two accounts. When the halves met after a month, three or four of 40 customers lost a payment. And a keyed request was carried out again after the halves had met.

**Cause.** Exactly half of the exits was enough for everything. Whether to fold additions went by which exits had failed lately, and not by which had been read for this batch. All of an account's keys of one kind were one cell, of which the later held.

**Fix.** See [The casting vote](../the-casting-vote.md), which also has the costs. The list hides an older namesake, and a deletion revokes it, only if the newer one's issuer knew the name to be free. So the twins that release 0.5 has sold both show.

**Tests.** `TestTwoDatabasesAreNeverBothAlone`, `TestWhoeverActsAloneHearsOfEveryConfirmedChange`, `TestOnlyOneHalfGivesOutNamesAndNeitherForgetsAKey`, `TestAnExitThatTakesAStoreAgainHasNotYetBeenHeard` and `TestAChangeWaitsForASecondDiskUnlessThatHasBeenFailing`.
