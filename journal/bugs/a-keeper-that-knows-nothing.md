# An exit that lacked an account's counts said that it had used nothing

**Found by** an independent tester of the operator's tools, a model: `wiped-keeper-answers-zero`, `new-exits-answer-zero` and `reset-without-keepers-cuts-off`.

**How it showed.** Just after exits were added or one lost its disk, spent accounts read as active with 0 used. A reset at that moment stored 0, so the customer stayed limited. `user reset` did the same when no keeper of an account answered, which also undid an earlier reset.

**Cause.** A keeper answered as soon as a shard was placed on it. The command took no answer for no use.

**Fix.** Each exit says in its replies when it has made a whole pass in which the caller lacked nothing, under the same list of exits. A keeper vouches for a shard once every exit that is not down has said so, one of the shard's other keepers among them. The service and `user reset` take only such figures, wait some seconds for one, and otherwise fail. Exits still enforce quotas by whatever is known, since a sum that is too low harms no user.

A tester of the fix, a model, found that the last exit vouched for nothing after an orderly restart (`last-exit-restart-stops-shop`). Each exit now stores which shards it had been given, and goes by that when their other keepers are down. That note at first [had no age](a-keeper-that-was-away.md).

**Cost.** A few more calls between exits after a start. The replies about use have two new fields.

**Test.** `TestAKeeperVouchesForNoSumThatItHasYetToBeGiven`, `TestAResetTakesNoSilenceForNoUse`.

A later tester, a model, still read 0 after about one wipe in four (`wiped-keeper-still-answers-zero`). A pass left any sheet of the last seconds for its origin to bring, and yet counted as whole. The origin may be the wiped exit, and after a fold that sheet has the whole history.
A peer that is being filled now gets those too, but for single counts that came after its start. `TestAWipedKeeperIsGivenTheSheetsThatHaveOnlyJustCome` shows it.

The case still failed after that. The first exit's file names no other, so on an empty disk it took itself for the only keeper, and stayed filled when it heard of the rest. It now waits for those that answer, as `TestAWipedKeeperThatKnewOfNoOtherExitAtFirstIsFilledAnew` shows.
If they are all down, it can still vouch for nothing used.
