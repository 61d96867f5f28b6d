# A check of additions, periods and their tests

A tester that had written none of it, a model, ran [additions](additions.md) and [periods](reset-periods.md) on real processes, and reviewed the tests that were changed with them.

## What was run

- Two bots and an operator paid into one account for 25 s, through two instances on PostgreSQL, one on SQLite and two copies of the folder. Instances, commands and exits were killed throughout, and every payment was repeated. The totals were right to the second and the byte.
  Two earlier runs seemed to count too much. In one a bot's thread had died, and in the other repeats went out under another admin's token, which makes them other keys.
- A live network of the fourth release was upgraded by the changelog's steps, with a reset, a hold, twin names and a key from before. All held.
- Resets and counts were right, or were called bounds, with an exit dead, wiped and cut off.

One wrong answer was new. After a `data_limit` of 1,500,000, `user set --quota 2MB` still read as 1,500,000, since both are 2 MB at the exits. The command now names the limit that it replaces, as it does a hold.

## An extension that comes a month late

| Option | Verdict |
|---|---|
| A mark for each copy of the folder | Not built. A copy has all that its original has, so nothing names it. |
| The late copy writes its extension again once it sees it dropped | Not built. A restored backup cannot tell that from one that was folded, and would count it twice. |
| Only extensions made offline escape the mark | Not built. It misses a command that is killed before it tells the exits. |
| **Each folded addition by a command leaves a stub** | Exact, and its key is remembered for good. The row grows by 8 bytes each time, or 96 a year on a monthly plan. |

The service keeps its mark, since a bot may top up hundreds of times a day. It no longer folds while half of the exits fail it, so two databases that are apart drop nothing.
A fold in the seconds between their meeting and its hearing the other half could still drop one. That was reasoned, and not run.

The random histories had never let a *setting* come that late, and one that did threw away every folded extension. It was then allowed only to raise the carry. Adding to it just the later extensions needs their amounts, which the carry [now keeps](late-settings.md).
The histories now have a second copy of the folder and top-ups, and a third of them let the account lapse. None of 10,000 ended wrong.

## Two payments with no key

Two failed payments and a sync are the same commands as a failure, its failed repeat and a sync, so no rule gets both right. Counting every run would double each repeat.
Storing nothing when no exit answers would lose the payment of whoever follows the fourth release's manual and only syncs. They therefore still count once.
But the second run no longer ends by saying only that the folder is up to date. Its error says that it stored no extension, and `fleet sync` names the account and the number of runs.

A second look weighed refusing a run with no key while a like one is unfinished. The fourth release's manual tells scripts to repeat exactly that run, so each would fail for good. A sync that fails over the doubt would break them too.
The look did find that the advice itself could double a payment. The second run said to pay again under a key, and the sync then said to make "each of the others" as well.
Now the first failure says how a repeat will be read. Each later run suggests a key that is made of the attempt's name and the run's number, and whichever command finishes the extension prints a whole line for each run, with those same keys.
A repeat that succeeded used not to say how many runs had come before it.

## The changed tests

| Change | As strict? |
|---|---|
| Two databases whose halves cannot meet | Yes. It checks the sum at both. |
| An extension killed in its last instant now has a key | No, since the case without a key cannot be decided. A keyed extension is now also killed at every sync to the disk. |
| The deleted test of a repeat that the shop had summed | For this release, yes. Nothing tests that history across an upgrade, before which the changelog says to sync. |
| An earlier release's failed extension, and the tallies | Yes. Real files replace a faked name, and the seven other tests of tallies remain. |
| A second `reset` or `revoke_sub` with no key, zeros on a hold, the mirror's pattern | Yes. Each asserts the new rule as exactly as the old. |
| Vouching became bounds | No. The random test had no pause, and wiped one exit at most, in small fleets. `TestAReadIsRightOrIsCalledABoundAsExitsReturn` adds two exits that return from a pause, a cut, a crash or a wipe. It found no fault. |
| The deleted test of which exits have run | It went with its mechanism. |
| Resets beside a dead exit, a seizure after an old reset, a cut and a lie | Yes. They assert exact counts, or that a count is called a bound. |
