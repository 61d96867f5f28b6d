# Bytes counted on the wrong side of a reset or a hold

**Found by** an independent tester, a model: `reset-charges-earlier-bytes`, `hold-started-by-earlier-bytes`, `lost-counts-keep-hold-waiting` and `second-server-never-starts-hold`.

**How it showed.** An account that had moved nothing since its reset showed 19 of its 20 MB as used. Bytes from just before a hold started its time. After the exits had lost their counts, a hold waited until the account had used as much again. And an instance with its own database never started a hold that another had sold.

**Cause.** A session passed on its bytes every 5 s, and they got the reset of that moment. An exit's older process passed them to the head with no label at all. A hold compared two totals, of which the first lagged and the second could shrink. Whether there were holds was a note in one database.

**Fix.** A session keeps the labels under which its bytes moved, and an older process passes them on. Exits mark the use of an account on hold, and each instance finds holds by following the log; see [Holds in the log](../holds-in-the-log.md).

**Cost.** A session's start reads its terms once more. Nothing is added for each packet.

**Tests.** `TestBytesFromJustBeforeAResetOrAHoldCountForNeither`, `TestAnInstanceBeginsAHoldThatAnotherDatabaseHasSold`, `TestAHoldBeginsByItsMarkWhateverTheTotal`, `TestAHoldOfRelease05GetsALabel`, `TestOnlyUseUnderAHoldMarksItAndTheMarkOutlivesFoldsAndRestarts` and `TestAnOlderProcessPassesOnTheLabelsUnderWhichItCounted`.
