# A second reading of changed tests

**The problem.** A fault test may be replaced only by one as strict. Someone who wrote none of them read the changes since 334d24c3 to the tests, the checker, the simulator and the model,
apart from those for cells and for exits' copies. Three loosenings showed only in single commits, since their tests were new as well.

## Weaker, and restored

| Test | What had changed | Now |
|---|---|---|
| `TestOrderedTransfersRecoverOnALongerRoute` | It allowed a rate of failures, and its known issue was dropped. | It is a known issue again: 8 of 30 seeds get under half of the link, and the worst a seventh. A second test bounds that rate. |
| The checker's label for a late dial after a new address | It covered earlier changes of address, and lasted while carriers froze. | The narrow label. See below. |
| `TestWhereRelaysFreeze…` | The first fetch had two minutes for 10 s, and an extra fetch went before the story. | The old workload. A slow first fetch counts against the unchanged rate, where it once failed the test outright. It is slow in 2 of 1,000 seeds, as at 334d24c3. |
| `TestALostHeartbeatHoldsNoFetchBack` | It judged p97 for p98. | p98, which is 231 to 238 ms in six deals, against 260. |
| `TestACallLeavesAFailedUplinkAndReturns` | It dropped the checker, and the check that the second uplink is unused. | Both are back. All 30 runs passed, ten at once on three busy cores. |
| `TestTwoUplinks` (new) | Any promise could break in two runs of four. | A broken promise fails it. None broke in 150 runs. |

**The limit of six does not force the late dial.** A client has room when the middlebox has counted under five flows, and its dial is then at most the fifth. It waits because it cannot know the count.
The narrow label missed 3 of about 1,700 runs of the story with a new address, from two seeds. In both the middlebox counted four flows, the address had changed 85 and 98 s before, and the dial came after 11 and 13 s.
`TestADialIsPromptOverAMinuteAfterANewAddress` keeps them as a known issue. Until it is fixed, about one deal in seven of `TestANewAddressDuringABlackoutBreaksNoLimit` will meet such a run, and fail. It has [since been fixed](bugs/a-prober-that-outlived-its-outage.md).

**A fault that those runs found.** Once, a frozen tls carrier was abandoned after 3.9 s. An idle client had sent a ping and more packets in one instant, so the pong seemed to answer them all, while TCP still resent one.
If such a packet needs a later pong, that carrier is abandoned after 2.1 s. The commit "Watch what follows a ping on an idle tls carrier" did so, and was taken out again. It is [no longer in the history](commits-that-are-gone.md).
With it `TestACrowdFindsNamesAgainAfterTheCensorChangesItsList` took 133 s against its limit of 120. Three other seeds took 74 to 77 s with it, and three 72 to 75 s without.
That suggests chance, but is too few to show it, so the fault is a known issue. The cure has [since been put back](the-tail-of-the-search.md).

## Accepted

| Change | Why |
|---|---|
| The simulator's lean TLS handshake has 2,170 bytes for 3,900. | It is easier, and true: a real one has 2,152. |
| The simulator drops packets to a NAT's old address. | The middlebox does so for real packets, by the same function. |
| The simulator charges a lossy quic handshake its repeats. | It is harder. |
| A modelled neighbour leaves its recovery under lasting loss. | It is easier, and what TCP does. Figures from the model beside CUBIC cannot be compared across this change. |
| `TestSparesComeOneAtATimeOnASlowLink` got a new workload, and its known rate went from 2 to 14%. | Its first form passed without the fix. This one fails in 40 runs of 40, where 13 are allowed. |
| `TestAPolicersDropsEarnShortFlightsNoRepeats` moved to the helper's TCP. | The decision moved there. The first six flights are not judged, and the old test judged only the end. |
| A unit test of doubts about a full hello was deleted. | It asserted a bug. Two stories now hold both sides. |
| The exit's rig waits out a shortage of CPU. | It does so only once the exit has measured one, and for a bounded time. |
| The tests of egress and of the firewall | They gained an address of their own and a helper. No check changed. |
| The test behind a CDN no longer names P5. | Any broken clause still fails it. |
| The checker counts a dial from a port that was used before. | It needs both the client's event and the middlebox's new flow. |
| `TestStarvedExitsLoseNoSession` | It has lost the 10 s that [it had gained](as-strict-again.md#what-remains-weaker). |

## Still weaker

- `TestAStarvedPrimaryIsLeftInTheEnd` bounds a rate, since 16 of 300 seeds miss its minute. It notices a rise better than its three seeds did, but passes a single run of up to two minutes.
- `TestAFewFreezesOnALossyLinkTurnNoClientToTLS` allows 1.7% for 0.3% where flows freeze at 12 to 16 KB. The stricter rule made other clients wait a minute.
- `TestOrderedCopiesSeldomKeepAThinUplinkFull` allows a quarter. Its strict form is a known issue.

## Fixes undone

Each of five was caught by its test: the firewall's change of rule, the small bucket's repeats, the young carrier's pong, the pace of spares, and the copy behind a firewall.

## The earlier replacements

Those of [As strict again](as-strict-again.md) were read too, but their power was not measured anew. `testkit.Odds` is a sound sequential test, which catches its worse rate in at least three deals of five.
Each test in that table takes for its worse rate the one that the old test caught half of the time, so they are as strict. That entry's list of weaker tests stands, but for the starved exits.
