# Exits that were cut off, or came back together, vouched for an old count

**Found by** a tester of [an earlier fix](a-keeper-that-was-away.md), a model: `cut-off-keeper-loses-reset` and `pause-of-last-exit-stops-shop`.

**How it showed.** An account's only keeper with a full count went down. The others gave an old one, so a reset gave back too little. Where an exit rightly gave no count, renewals got 503 while `/health` said 200.

**Cause.** Only a gap between its ticks told an exit that it had been away. And any other keeper could fill it, even one that had been away too. The service failed every call whose answer shows the use.

| Option | Against |
|---|---|
| Vouch only beside a majority of the keepers | Resets would stop whenever one of two exits is down. |
| Take the reset, and correct it when the keeper returns | Counts have no finer time than the hour, and only the operator can sign a reset. |
| **Let the relays tell a cut from a death** | Chosen, and the only one built. |

**Fix.** An exit whose peers die still hears its relays. One that reaches no majority of the exits, and has lost most of the relays that it had heard, now counts as away.
Keepers also tell each other which shards they doubt. One that doubts a shard fills no other, unless all its keepers have met or none has ever had it.

The service confirms a change without the use when that is unknown. `/health` fails once no exit has vouched for anything for 7 s.

**Cost.** If all of an account's keepers were down and one stays down, its reads and resets wait until that one is back or retired. So they do if half of the exits and most relays are down together.
The service asks each exit for 1,024 sums, every 2 s at most. Calls between exits have two new fields, and an exit of an earlier release is believed as before.

**What remains.** A cut that leaves an exit half of the relays looks exactly like the death of the other half of the fleet. And a last keeper that was paused cannot know that the others stayed down, so reads get 503 rather than a figure that may be wrong.
`TestAKeeperThatWasCutOffWithHalfOfTheRelaysVouchesForNoOldCount` and `TestTheLastKeeperVouchesAfterAPauseInWhichNothingWasCounted` are expected to fail.

**Tests.** `TestAKeeperThatWasCutOffVouchesForNoOldCount` and `TestKeepersThatComeBackTogetherVouchForNoOldCount` were seen to fail without the fix. `TestAnExitThatHasHeardNobodyTakesRenewalsButGivesNoCount` has real processes.

A tester of the fix, a model, found that two keepers which are wiped or new still take the network to be new while the third is down (`two-wiped-keepers-undo-reset`, `new-exits-make-stale-keeper-vouch`).
To refuse then would stop the shop of a new network with one exit yet to start, so that stayed until [the relays told the two apart](keepers-that-took-the-network-for-new.md).
But while an exit is down, a reset now refuses a total below the last reset's, and so undoes none. `TestAResetIsNotLoweredWhileAnExitIsDown` was seen to fail before that.
