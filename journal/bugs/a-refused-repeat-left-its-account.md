# A repeated request was refused, but its account stayed

**Found by** an independent tester of the operator's tools, a model: `repeated-put-never-made`.

**How it showed.** The service crashed after it had committed a `POST` and before the exits had it. `user add` then gave out the name. The bot's repeat got 409, yet the name had two accounts.

**Cause.** The service could not tell whether the first try had been confirmed, so it dared not withdraw the account.

**Fix.** A command that has heard from more than half of the exits marks the accounts that it issues. Such an account proves that the first try was not confirmed, so the repeat withdraws its own and gets 409.
If the other account has no mark, as after `--offline`, the first try may have been confirmed. The repeat then gets 200 and its account, and `fleet sync` warns of the two as it always has.

A tester of the fix, a model, killed a command between its mark and its delivery, and the shop then sold the name (`repeat-revokes-confirmed-account`). So the mark counts only against an older account that nobody has changed.

**Cost.** In a network with a service, the mark adds 3 bytes to each account that a command issues.

**Tests.** `TestARepeatThatIsRefusedLeavesNoAccount`, `TestARepeatKeepsAnAccountThatWasSoldAfterAKilledCommand`, `TestARepeatGivesWayToACommandThatFoundItsNameFree`.
