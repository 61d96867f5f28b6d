# A repeat at the other half undoes a later change

**Found by** an independent tester, a model: `repeat-at-other-half-undoes-change`. Release 0.5 has it too.

**How it showed.** Two exits were cut apart, with a database beside each. One instance suspended an account and then resumed it. The suspension was repeated under its key at the other, and once the halves had met the account was suspended.

**Cause.** The other half has no note of the key, so it takes the repeat for a new request, and the later setting holds. Only extensions carry their keys in what they change.

**Still open.** No fix has been built. One is to give keyed settings only to the database with [the casting vote](../the-casting-vote.md), so that the other half could suspend nobody. Another is to store the key with each setting and take a repeat back when the halves meet, as for extensions.

**Test.** `TestARepeatAtTheOtherHalfUndoesNoLaterChange`, which is expected to fail.
