# A killed extension counts twice when it is repeated

**Found by** an independent tester of the operator's tools, a model: `killed-extend-counts-twice`.

**How it showed.** `user set --extend 30d` was killed just after its commit. The repeat gave the account 60 days.

**Cause.** The command has nothing by which to tell a repeat from a second payment.

**Still open.** We designed a note in the folder, which an unfinished extension would leave for its repeat, and did not build it. Two terminals that extend one account at once would each find the other's note, and a paid month would be lost, which is worse. It needs a key from the caller, as the API has.

**Test.** `TestAnExtensionThatFailedCanBeRepeated` is expected to fail.
