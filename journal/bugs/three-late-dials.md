# Three late dials, and an attempt at each

**Found by** developers, models, in the simulator. Each attempt was built and run, and none was kept. The three tests are still expected to fail.

## A slow disk

`TestThePromisedDialsAreMadeOnASlowDisk` has a disk that takes 2 s. Only the outage's first dial is late, since the later ones are all put off alike.

**Cause.** A dial leaves only once it is recorded, or a kill could hide it from the next process. The promise allows 1.5 s.

**Attempt.** As soon as every relay's answer was overdue, the client recorded one dial in advance, and the outage's first dial waited only for that record. The test passed.
But a client that is killed in any short silence then leaves a place taken by a dial that it never made. `TestAKillSoonAfterAWakeUpDelaysNoRestart` and `TestADialThatKillsHaveDelayedLeavesAsSoonAsTheLimitAllows` failed.
So a dial that is 0.6 s late on a rare disk would be traded for slower restarts on every disk. We did not try it only for disks that have been seen to be slow.

## A young client's last place

In `TestAYoungClientGetsPastOneMoreBlockedRelay` four dials have filled the pool, the outage's first goes unanswered, and one place is left.

**Cause.** Several trusted carriers that fall silent together mostly mean that the link is down. So the last place is held for an old flow, which can then answer as soon as the link returns.

**Attempt.** The last place was released to a dial 4 s into the outage. The test passed, and four others failed: `TestBlackoutJustAfterStart`, `TestAYoungClientThatRestartedIsBackSoonAfterAShortOutage`,
`TestAYoungClientTriesTCPWithItsLastDial` and `TestAnOutageJustAfterAWaitKeepsNoIdleSessionInUse`. Blocked relays and a dead link look the same, and one place cannot serve both.

## A first carrier that freezes after a new address

**Cause.** In the seed that we read for `TestAFirstCarrierThatFreezesAfterANewAddressIsFollowedByThePromisedDials`, the last call's long tls dial came up, showed a new address, and froze. A quic dial beside it went unanswered.
The client cannot know when the address changed. So it counts those dials' repeats as new flows, though the middlebox saw only two, and it waited 49 s. To dial sooner would risk a seventh flow.

| 600 seeds of that story | Runs with a late dial | Sessions that expired |
|---|---|---|
| As it is | 4 | 1 |
| The last call makes no dial over UDP once it has a tls carrier | 4 | 1 |
| That dial is a single shot | 5 | 1 |
