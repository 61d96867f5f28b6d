# Seventh flows

Found by an independent tester of outages, a model (`seventh-flow`), and by the simulator's seeds.

| How it showed | Fix |
|---|---|
| A NAT moved four carriers, the client was killed before any relay said so, and the next process dialled four more | The memory file has the public address and the number of flows in use. If the next process's first pong shows another address, they count (`pool/remains.go`) |
| The dial after a reset, and an all-freeze network's, repeated with no place in the gate | They no longer may |
| A client died with only a parked carrier, and the next took its doubts for an outage's | Any live carrier makes them count |
| A carrier that froze before its first pong was taken as unmoved, even in its last moments | Another's pong must cover those |
| A dial followed a moved flow by 0.3 s, when the relay's word of that was lost | A flow that a known change has left behind holds dials back while it sends |

## The cost

With UDP blocked at 30% loss, a reset in the first minute stalls streams for 8.5 s at the median and 48 s at p90, where it was 4 and 8.7 s (150 seeds of `tcp-reset`). An all-freeze network carries about 900 bytes a second, not 1,100.
A client that was killed in use and returns on another address has two dials in its first minute, once a relay has answered. The memory file is written each time a session falls idle or comes into use.

Tests: `TestFlowsThatMovedJustBeforeAKillAreCounted`, `TestSeedsThatOnceFailed`.

A reviewer of the tests, a model, found that none covered the second row. `TestADialsRepeatsKeepTheLimitAfterAReset` and `TestADialsRepeatsKeepTheLimitWhereEveryFlowFreezes` now change the address under such a dial.
The second showed one more fault: where the gate had room, the dial repeated within a second, and so could be two flows 0.6 s apart. It now waits that second, as an outage's other dials do.

## Dials that were missed

After such a restart the client also missed promised dials, since it had saved its doubts as certain flows. They are now saved as `hearsay`, a new list in gate.json that older clients read as certain. It binds until the new process has an outage of its own.
Test: `TestHearsayHoldsAPromisedDialBackOnlyUntilAnOutage`.

An independent tester of the clients, a model, found another (`no-dial-after-last-carrier`). A dial from the second before an outage was taken for its first, although the outage had ended that dial at once.
The next came 28 s later. Such a dial now serves only while it lasts. `TestAnOutageThatEndsADialHasAnother` shows it.

## When the limit and a promised dial collide

Found by `lab chaos` with 500 clients (seed 94011), and by `lab sim outage --seed 92000168`. A NAT changed the address in a blackout, and moved the flow that probed and another. The new carrier then froze.
No doubt could put off the dial that this next outage promised, and that was the seventh flow.

The limit now wins. Once a probing flow is known to have been left behind by a change, and the client has opened four others, all doubts bind. With that flow the censor has counted five, and no dial is promised.

If the flow did not in fact move, a promised dial is late. In `TestANewAddressDuringABlackoutBreaksNoLimit` that was 2 runs of 24 on `hostile`, by 5 and 8 s, and none of 72 on other networks.
Of 1,200 seeds of `lab sim outage`, 7 missed a dial and none broke the limit, where of another 1,200 before, one broke the limit and none missed a dial.
A change that the machine's own route explains does not count (`lab sim censor --seed 95000431`). Letting doubts bind after any known change made that 4 of 24. `TestDialsAfterTwoChangesOfAddressInABlackoutKeepTheLimit` shows the fix, and `TestAnOutageSoonAfterANewAddressHasItsPromisedDial`, expected to fail, its cost.

That rule allowed for one change. A second, with the first under a dial that repeated, still made a promised dial the seventh flow once clean links had such dials too; the same test showed it.
The doubts from before a known change now bind however few flows the client has opened. Letting later ones bind too made twice as many dials late.

## A second change that passed for a lie

In `lab sim weather --seed 92000499` a carrier was dialled just after a change, and before the others had noticed it. It had never moved, so at the next change it seemed to refute their relays.
An idle client closed three sound carriers and showed four new flows. A carrier that is on the address to which another moved is now no witness against it. The seed is in `TestSeedsThatOnceFailed`.

## A first carrier whose relay was blocked

Found by `lab sim weather --seed 101000748`. The relay was blocked before the first pong, and the address changed. The silence passed for a freeze, which a move would have thawed, so the flow was not counted.
That now holds only of a carrier that has brought as much as some allowance. Otherwise it takes up to two places for a minute; the `newcomer` row did not change. Test: `TestAFirstCarrierWhoseRelayIsBlockedMayHaveMoved`.

## An idle flow that moved twice in its turn

Found by `lab sim censor`, seeds 105001475 and 105002203. Two changes came seconds apart in a blackout, and one flow showed both. A spare's dial was then the seventh.
Once a change is known, dials that can wait count such a flow twice, so a spare can come up to a minute later. Test: `TestSparesLeaveRoomForAnIdleFlowThatMovedTwiceInItsTurn`.

## A restart after a change of network

A developer, a model, found in `lab chaos` that a client which was restarted within a minute of moving made no dial until that minute was over. The carriers that had gone with the old address were saved as flows that a NAT might have moved.
**This is not fixed.** For a while, those that fell silent as their address went were not saved. A reviewer, a model, then showed a seventh flow after a NAT's change a second before the move (`seventh-flow-after-move-and-restart`), so that was undone.
`TestFlowsThatMovedJustBeforeAChangeOfNetworkAreCountedAfterARestart` guards the limit. `TestAClientThatRestartsAfterAChangeOfNetworkDialsAtOnce`, expected to fail, shows its cost.

## An idle session that took itself to be in use

Found by a developer, a model, in `lab sim chaos --seed 29000267`. An outage that began within 5 s of an earlier wait, such as a client's first request, kept the session in use though that request had been served.
It then sent on all its flows, and a NAT moved more than the one that is excused. A wait now carries over only if no byte has moved since. This costs nothing. Test: `TestAnOutageJustAfterAWaitKeepsNoIdleSessionInUse`.

## A keep-alive just before a kill

Found by `lab sim censor --seed 106001935`. An idle flow's doubt was saved only when its carrier failed, so a kill within 3 s of a keep-alive lost it. With five flows in the gate it is now saved as the keep-alive leaves, which costs a write.
Test: `TestAKeepAliveThatMovedJustBeforeAKillIsCounted`.

## A handshake that went on in an outage

Found by an independent tester of outages, a model (`seventh-flow-unfinished-handshake`), and by `lab chaos` (seed 7107). A quic carrier is up a round trip before its relay has accepted it.
If an outage began in between, the pool parked it, but its handshake went on repeating for up to ten seconds. A NAT moved that flow, which no gate counted, and a later dial was the seventh.

A carrier that is parked before any message has come on it is now closed. That costs a flow that could have come back within those ten seconds.
Counting its repeats instead would have taken two places from the outage's dials. Test: `TestAnOutageClosesACarrierThatItsRelayHasYetToAccept`.

## A change of network after a change of address

Found by a developer, a model, in `lab chaos` (seed 7108). A NAT moved a probing flow twice in one blackout. Relays then showed the new address, and the machine later changed network.
That was taken to explain the earlier change, so no doubt held back the next outage's first dial, which was the seventh flow.

A change of network now explains only a new address that is first seen after it. The dial then waits for a place, which can take most of a minute. 900 new seeds of `lab sim` pass with and without the change.
Of 300 stories of this kind, three broke the limit, and one still does; see below. Test: `TestAChangeOfNetworkDoesNotExplainAnEarlierChangeOfAddress`.

## What is left

| Case | Why |
|---|---|
| The state folder is emptied (`TestTheCountOutlivesItsFolder`) | It looks like a new client's, which would otherwise wait a minute for its first dial |
| Two changes in an idle client's first minute, one of them under its first dial or in a silent carrier's last 3 s (`TestAnIdleClientKeepsTheLimitThroughTwoChangesOfAddress`) | Counting those costs a young client all its carriers whenever one relay dies. It showed in 2 of 2,400 seeds of `lab sim censor` |
| The address changes under flows in use in the last seconds before a kill, no relay says so, and the gate is nearly full (`TestAChangeOfAddressJustBeforeAKillKeepsTheLimit`, `lab sim chaos --seed 31000691`) | The next process learns of it only from its first dial. To wait would cost every restart in a client's first minute the rest of that minute |
| A forgotten flow sets out again, is moved twice in that outage, and ends it; another outage follows (`TestAForgottenFlowThatMovesTwiceKeepsTheLimit`) | Its relay shows one move. The other is only a doubt, which holds back no promised dial. No fix was tried |
| The address changes while a dial asks again for a lost part of its answer, so that it is two flows within a second (`TestADialThatAsksAgainForAPartIsNotTwoFlowsInASecond`, `lab chaos` seed 7107) | To wait out the second would slow most dials at heavy loss. No fix was tried |
