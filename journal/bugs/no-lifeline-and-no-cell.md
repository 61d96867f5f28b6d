# An account that got no lifeline got no cell either

**Found by** a developer, a model, while trying remedies for `TestNoSessionExpiresThoughMoreAreCutOffThanCanBeLentAnAddress`.

**Cause.** A stranded account left the queue for cells and waited for a lifeline. If the budget had none, it stayed out of that queue until its session had expired.
The last quarter of the budget is kept for just such accounts, and merges could have freed more addresses.

**Fix.** An account that is refused a lifeline, and has no address, goes back into the queue in the same round.

These are the honest sessions that expired in ten seeds of the model, in a siege of 12 minutes.

| Accounts, informers among them, and room for addresses | Addresses left in the day's budget | Before | After |
|---|---|---|---|
| 120, 20, 48 | 20 | 144 of 1,000 | 76 |
| | 40 | 113 | 19 |
| | 70 | 15 | 0 |
| | 100 | 4 | 0 |
| | 400 | 0 | 0 |
| 120, 4, 16 | 20 | 14 of 1,160 | 2 |
| 30, 2, 8 | 10 | 5 of 280 | 0 |
| 400, 20, 48 | 60 | 306 of 3,800 | 45 |

**Other attempts.** These had 40 addresses and a siege of six minutes, in which 113 expired before and 18 do now.

| Change | Expired |
|---|---|
| Lifelines go ahead of every cell | 113 |
| Lifelines may take the last quarter of the budget | 113 |
| An address that was reached is lent again to another account | 113 |
| An account with burns against it may join a working cell | 37 |
| No lifelines while more are stranded than addresses can be had | 19 |

The last does as well as the fix, but also ends the lifelines of a small network whose relays are full.

**Cost.** More accounts share a cell with an informer once more, and the budget's last quarter is spent sooner.

**What is left.** With too few addresses [some sessions must expire](cells-with-no-witness-or-no-room.md#why-neither-of-two-shortages-has-a-fix), so that test is still expected to fail.

**Test.** `TestAnAccountThatGetsNoLifelineStillGetsACell` was seen to fail without the fix.
