# A keeper vouched for no use while the month turned

**Found by** an independent tester of the operator's tools, a model, as a lead from reading the code.

**How it showed.** Only in a test. From the start of a month until a shard had been added up again, its keeper gave zero for this month and for all time, and vouched for that. A reset of a total quota in that moment would have given nothing back.

**Cause.** Sums that were for another month were read as zero, with no sign of that.

**Fix.** Such sums still give the total, and the keeper does not vouch for them.

**Cost.** The service's reads wait for that moment.

**Test.** `TestAKeeperVouchesForNoSumWhileTheMonthTurns` was seen to fail without the fix.
