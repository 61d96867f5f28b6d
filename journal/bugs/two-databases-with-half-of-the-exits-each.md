# Two databases that each reached half of the exits lost an extension

**Found by** us, as what [the lease](two-databases-at-once.md) left open.

**How it showed.** Both confirmed an extension of one account, and only one counted.

**Cause.** Half of the exits are enough for a lease when the rest do not answer, so that one of two may be down. The rest may only be out of that instance's reach.

**Fix.** An instance with just half has one of its exits ask one of the others whether a rival holds the lease. Each takes its own lease first, so at least one finds the other's and gives way.
The near exit also fetches any new writes from the far one before it answers.

**Cost.** While just half of the exits answer, each batch takes one more call. There are two new calls, and exits of an earlier release are taken to know of no rival.

**What remains.** If the two halves cannot reach each other either, each looks dead to the other, and both go on.

**Test.** `TestTwoDatabasesThatEachReachHalfOfTheExitsLoseNoExtension`, which was seen to fail without the fix.

We also checked a report that a silent first exit holds up every write for 3 s. With one of two exits paused, the first write took 5.5 s and the next 14 took under 4 ms each. `TestASilentFirstExitHoldsUpOnlyTheFirstWrites` keeps that so.
