# Four attempts for accounts that are as new as the censor's

**Found by** a developer, a model, in `lab insiders`. `TestNewerAccountsAreServedWhileTheCensorEnrols` asks that 99% of them be served, and is still expected to fail.

**Cause.** In that test the censor enrols four accounts a day, and the budget is 16 addresses a day. Serving 99% takes [about 6.6 tests for each informer](../cells.md), and about four of those burn.
So the whole budget goes to finding informers, each burn cuts off a cell, and new informers arrive as fast as old ones are found.

Each figure is the share of honest accounts served, for seed 1 at a 25th of the fleet's size.

| Change | Censor sleeps for 130 days: newer | older | Censor blocks at once: newer | older |
|---|---|---|---|---|
| **None** (kept) | 86.6 | 99.87 | 89.1 | 100 |
| A class for each doubling of age from 30 probations, not 120 | 90.3 | 99.85 | 89.6 | 100 |
| The same from 8 probations | 88.5 | 99.54 | 85.7 | 100 |
| Newer accounts' cells merge only up to 300 members | 62.4 | 97.83 | 75.3 | 100 |
| Every class has the same claim to an address | 85.1 | 99.72 | 95.6 | 99.97 |

None comes near 99%. The second row has the best gain, but the five classes would then end at 480 probations and not 1,920, so a patient censor would get among the oldest juniors four times sooner.
The last helps against one censor and hurts against the other.
