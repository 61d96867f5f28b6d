# Limits and their tests

**The problem.** The list of known issues had 38 rows marked "Unavoidable" among its bugs. A reader could not tell what might one day be fixed, and somebody who was setting up a router or restoring a backup never met the row that concerned them.

**The options.** We could keep the mark, delete those rows with their tests, or move each to the page that it concerns. Deleting the tests would have lost their bounds, which still notice when a limit gets worse. So the rows moved, and their tests call `testkit.KnownLimit`, which works as `KnownIssue` does.

**What counts as a limit** is a model's judgement. As a rule, two situations that need opposite responses look the same, every attempt can be lost, or the fault lies in a release that is already out. A better design might still make one rarer or shorter.

- Seven rows lost the mark and stayed as bugs, since a cure has been named for them. [A copy of the count outside the state folder](budget.md) would mend one. [Counting only the flows that relays report](budget.md) would mend or shorten five late dials and slow searches, at the price of more seventh flows. A signed ranking of relays in the link would guide a newcomer's first dials.
- Six rows had no mark and moved too. Four are faults of earlier releases, one is what plain TCP also does, and in one the two queries have the same bytes.

`TestEveryExpectedFailureIsListed` and `TestEveryListedTestIsExpectedToFail` keep the list of bugs, this table and the tests in step.

| Limit | Stated in | Test |
|---|---|---|
| At 30% loss, a session can expire inside its five minutes, since every attempt can be lost. If only TCP passes and the client's address has changed, 10% expire after an outage of 298 s, and over a third after one of 300 s. | [limits.md](../docs/design/limits.md), P2 | `TestEverySessionResumesJustBeforeItsDeadline` |
| An outage of over 296 s can expire the session if it ends on a network with a round trip of over a second. If UDP is blocked during an outage of 300 s, a round trip of 800 ms is enough. | [limits.md](../docs/design/limits.md), P2 | `TestTheLastCallReachesANetworkSlowerThanASecond`, `TestTheLastCallGetsThroughASlowLinkThatHasLostUDP` |
| In a network with both kinds of relay, a session with two uplinks can expire if UDP and one kind are blocked during an outage of over 297 s, or during a shorter one on a lossy or slow link. There are six ways to try, each has one dial, and only four dials fit after the five minutes. | [limits.md](../docs/design/limits.md), P2 | `TestEachUplinkReachesEachSortOfRelayAfterFiveWholeMinutes` |
| A session is lost if both of its exits crash within about 3 s while its client is offline. The client reports the loss. | [limits.md](../docs/design/limits.md), P3 | `TestAnAbsentClientsSessionOutlivesTwoCrashesASecondApart` |
| Until all exits run release 0.4 or later, an offline client's session can be lost however far apart those two crashes are. | [limits.md](../docs/design/limits.md), P3 | `TestACopyIsNotPassedOnToAnExitOfAnEarlierRelease` |
| If both of a session's exits die, no other exit sees that, and the primary stays down, open streams hang for up to six minutes. A firewall in front of live exits would look the same. | [limits.md](../docs/design/limits.md), P3 | `TestKillAllAndRestartOnlyAThirdExit`, `TestStreamsEndSoonIfBothExitsDieAndOnlyTheStandbyReturns`, `TestASessionIsSoonReportedLostWhenItsExitsLosePower` |
| A failover can cost a dial if no exit at all answers for 6 s. | [limits.md](../docs/design/limits.md), P3 | `TestAFailoverNeedsNoDialThoughNoExitAnswersAtFirst` |
| If a partition spreads to the relay that the client has just dialled, that dial is wasted and the session fails over. | [limits.md](../docs/design/limits.md), P3 | `TestAFailoverNeedsNoDialThoughThePartitionSpreads` |
| A failover can cost a dial if the primary dies just as the client dials round a partition. | [limits.md](../docs/design/limits.md), P3 | `TestAFailoverNeedsNoDialThoughThePrimaryDiesBehindAPartition` |
| A failover costs a dial if the only relay that reaches the primary is blocked for the client. | [limits.md](../docs/design/limits.md), P3 | `TestAFailoverNeedsNoDialThoughTheOnlyDetourIsBlocked` |
| A routine dial can fall within a failover, just before the client learns of it. | [limits.md](../docs/design/limits.md), P3 | None. `lab chaos` has shown it |
| A session can fail over needlessly if its primary is cut off from its standby and from all but one of the client's relays, while the carrier to that one is frozen. | [limits.md](../docs/design/limits.md), P3 | `TestAPrimaryThatOneRelayStillReachesKeepsItsSession` |
| While every round trip takes over 2.3 s, a frozen carrier can be abandoned up to a round trip late. | [limits.md](../docs/design/limits.md), P4 | `TestAFreezeIsNoticedInTimeOnAnyRoute` |
| Behind a proxy that terminates TCP, a busy tls carrier can be abandoned for a moment when its relay pauses for a second or two, as in an upgrade on an overloaded machine. | [limits.md](../docs/design/limits.md), P4 | `TestATLSCarrierIsKeptWhileItsQueueGrows` |
| With `--save-data`, a spare carrier that freezes is not abandoned within 3 s. | [limits.md](../docs/design/limits.md), P4 | `TestAClientThatSavesDataAbandonsAFrozenSpare` |
| At 30% loss, a stream on a lone tls carrier can stall for over 5 s, above all with no TCP helper. | [limits.md](../docs/design/limits.md), P4 | `TestStreamsMoveOnALoneTLSCarrierAtHeavyLoss` |
| On tls, streams can stall for over 5 s when a busy link suddenly becomes 20 or more times slower. | [limits.md](../docs/design/limits.md), P4 | `TestOrderedStreamsMoveWhenTheLinkSlowsManyTimesOver` |
| If the address changes in the last second before a client stops, and it made two to four dials in its last minute, the next process's first dial can be a seventh connection. | [limits.md](../docs/design/limits.md), P5 | `TestAChangeOfAddressInTheMomentBeforeAKillKeepsTheLimitWhileADialIsPromised` |
| The censor can see a seventh connection if the address changes twice within 3 s during an unanswered dial, or three times in a minute while the client probes on an old flow. | [limits.md](../docs/design/limits.md), P5 | `TestTwoChangesOfAddressUnderOneDialKeepTheLimit` |
| Under `--devices`, a client of an earlier release that takes over 2 s to change exits can lose its place to another device. | [limits.md](../docs/design/limits.md), Isolation | `TestADeviceOfAnEarlierReleaseKeepsItsPlaceThoughItIsSlowToChangeExits` |
| Behind a proxy that sends by CUBIC, four carriers at 8% loss and 170 ms carry about 0.6 Mbit/s. If fetches alone need more, [some take seconds or fail](../docs/figures.md#behind-a-proxy-that-terminates-tcp), and pages and a call stop. With round trips of half a second, the proxy's timeouts also have healthy carriers abandoned for a moment. | [limits.md](../docs/design/limits.md), Speed | None that fails. TestSomeFetchesAreQuickWhereAProxyCannotCarryAll shows what still passes |
| At an exit whose record of ports began with release 0.1 or 0.2, a UDP flow hears only the addresses and ports that it has sent to, so TFTP fails. | [limits.md](../docs/design/limits.md), UDP | `TestAFlowHearsAStrangerAfterAnUpgradeFromAnEarlierRelease` |
| The `kill-switch off` of release 0.3 or earlier leaves some of the later releases' routing rules, which can override your own for private addresses until a reboot. Turn the switch off before you go back. | [CHANGELOG.md](../CHANGELOG.md) | None, since it needs the earlier program |
| Sessions expire if the censor's accounts cut off more of them at once than there are addresses to lend. | [cells.md](../docs/operate/cells.md) | `TestNoSessionExpiresThoughMoreAreCutOffThanCanBeLentAnAddress` |
| If a relay dies and the others have no room, its accounts get no address while all the cells that are left hold older accounts. Their sessions can expire. | [cells.md](../docs/operate/cells.md) | `TestNewcomersAreServedThoughOnlyAnOlderCellIsLeft` |
| A program that has read over 16 KiB and left over 1 KiB unread learns of a cut only once it reads on, or at its second write. Its first write succeeds, and is lost. With less read or unread, Node.js can take the cut for a clean end if it pauses for over 200 ms, as it can with no tunnel. | [proxy-port.md](../docs/reference/proxy-port.md) | `TestAWriteAfterACutFailsThoughMuchIsUnread` |
| A write after a cut also succeeds, and is lost, if all that its program has left unread came in the last 200 ms. That program looks like Node.js, which would take an earlier reset for a clean end. | [proxy-port.md](../docs/reference/proxy-port.md) | `TestAResetDoesNotWaitForAGreetingThatHasJustCome` |
| A program that closes with bytes unread can lose what its own kernel had not yet sent, as with plain TCP. | [proxy-port.md](../docs/reference/proxy-port.md) | `TestAProgramThatClosesWithBytesUnreadLosesNothingThatItWrote` |
| A program whose socket the client [cannot see](../docs/reference/proxy-port.md#programs-whose-sockets-the-client-sees), as in a virtual machine, loses the end of a closed upload if its server speaks after the close. Node.js there can take a cut download for a whole one if it reads slowly. Plain TCP does both. | [proxy-port.md](../docs/reference/proxy-port.md) | `TestAGreetingCostsAClosedUploadNothingThoughItsSocketCannotBeSeen`, `TestAResetWaitsForAReaderWhoseSocketCannotBeSeen` |
| A guest that tries a direct search domain first can reveal a name outside `.com` and `.org`, in [four cases](../docs/reference/tun.md#limits-of-names). | [tun.md](../docs/reference/tun.md) | `TestASearchThatLooksLikeARealHostRevealsNoName` |
| A direct host such as `shop.com.cdn.ir`, which looks like a site followed by a search domain, is not found unless the exit has found it. A rule that names more of the host avoids that. | [tun.md](../docs/reference/tun.md) | `TestADirectHostThatLooksLikeASearchNeedsNoExit` |
| Under the search domain `corp.example`, a real host such as `nas.lan.corp.example` is not found. A rule for `lan.corp.example` avoids that. | [tun.md](../docs/reference/tun.md) | `TestARealHostThatBeginsWithALocalNameExists` |
| A private subnet is dropped if a firewall's mark sends it to a provider's default route. A mark does not say whether it was meant for that address. A route of its own avoids that. | [tun.md](../docs/reference/tun.md) | `TestAPrivateSubnetThatIsRoutedByMarkIsReached` |
| If every exit and every running relay comes back with an empty or old disk, revoked accounts work until the operator's next command, since no node has the revocation. A relay's disk is up to 2 s behind the exits'. | [recovery.md](../docs/operate/recovery.md) | `TestARevocationOutlivesTheDisksOfAllNodes` |
| A mirror that was removed with release 0.2 can come back if you restore a backup from before the removal, which looks like a copy that added it. Remove it again. | [recovery.md](../docs/operate/recovery.md) | `TestAMirrorThatTheSecondReleaseRemovedDoesNotReturnWithABackup` |
| If an account's last reset was made before the commands, the service and the exits all ran release 0.4, `node retire --seized` can forgive what it has used at other exits since. | [recovery.md](../docs/operate/recovery.md) | `TestASeizureForgivesNoUseAfterAnEarlierReleasesReset` |
| A relay that is blocked just as it is restarted with SIGTERM moves only once its users need it again. | [relays.md](../docs/operate/relays.md) | `TestARelayThatIsBlockedAsItRestartsIsBlamed` |
