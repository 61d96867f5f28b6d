# A short outage cost a young client half a minute

**Found by** CI: `TestWholeDeviceLeaksNothing` failed once, and 13 times in 80 on a crowded machine. A request that was made in an outage of 4 s took over 30.

**Cause.** The outage had begun just before one of the client's first spares was dialled. That dial repeated unanswered, and so took a second place in [the gate](ledger.md). With the dial that an outage is promised, all six were
then taken, and no old flow could probe for the link's return.

**Tried, and undone.** On a link that had lost nothing, the first three spares were single shots. Then 2 runs of 80 failed. But a reviewer, a model, showed that such a dial ends too soon to blame a blocked relay,
which is then tried at each start, and that the quicker failures use up the gate: with most relays blocked, 7 of 8 clients waited a minute after a short outage, where none had (`quick-spares-use-up-the-gate`).
Ending the single shots with the first failure left 6 of 8. Blocked relays are what the client is for, so the old wait is the lesser evil.

**Open.** `TestAShortOutageThatMeetsAYoungClientsSpareEndsAtOnce` is expected to fail, and `TestWholeDeviceLeaksNothing` can still meet the bug on a busy machine. Not tried: a spare that falls silent after one shot, but listens for as long as before.
