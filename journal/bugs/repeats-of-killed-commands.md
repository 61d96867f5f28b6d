# Killed commands that could not be repeated

**Found by** an independent tester of the operator's tools, a model: `killed-retire-cannot-be-repeated` and `repeated-revoke-not-synced`.

**How it showed.** A second `node retire` failed, and told no exit, though the first had been killed before it did. A repeated `user revoke --offline` succeeded with nothing synced.

**Cause.** A change that was refused skipped the delivery. One that found its work done wrote nothing, and so synced nothing.

**Fix.** A retirement can be repeated. Any command whose change is refused still gives the exits what they lack. Opening the folder syncs it and `nodes.log`, which also makes the removal of SQLite's journal durable. The second case looks for a sync of `revocations.log`, which no longer exists, so it cannot pass. With `log.db` in its place it does.

**Cost.** Two syncs for each command, as a rule of nothing.

**Tests.** `TestACommandThatIsKilledAtAnyWriteCanBeRepeated`, `TestARepeatTellsTheExitsWhatAKilledRunDidNot`, and `TestARepeatThatFindsItsWorkDoneSyncsTheFolder`, which was seen to fail without the syncs.
