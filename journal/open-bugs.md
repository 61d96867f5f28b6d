# Where the open bugs are discussed

Most [known issues](../docs/known-issues.md) have an entry that names their test, so a search finds it. These are the others.
The last column says whether a cure was built and measured, or only weighed.

| Test | Entry | Cure |
|---|---|---|
| `TestAnAbsentClientsSessionOutlivesTwoCrashesASecondApart`, `TestAnAccountThatIsOutOfRoomKeepsItsFlows`, `TestAMirrorThatTheSecondReleaseRemovedDoesNotReturnWithABackup` | [Losses that stay open](bugs/what-stays-open.md) | Argued to be impossible |
| `TestAnAccountsLimitsHoldAtAnExitThatIsCutOff` | [A quota on each side of a cut](bugs/a-quota-on-each-side-of-a-cut.md) | Argued to be impossible |
| `TestAChangeOfAddressInTheMomentBeforeAKillKeepsTheLimitWhileADialIsPromised` | [Seventh flows](bugs/seventh-flows.md) | Argued to be impossible |
| `TestAFreezeIsNoticedInTimeOnAnyRoute` | [Three seconds](three-seconds.md) | Argued to be impossible |
| `TestACopyIsNotPassedOnToAnExitOfAnEarlierRelease` | [Depositing a copy](bugs/depositing-an-orphaned-copy.md) | Upgrading the exits |
| `TestOneAccountGetsThirtyNewFlowsASecondWhereThreeExitsShareAnAddress` | [Four new flows a second](bugs/four-new-flows-a-second.md) | Built, and partial |
| `TestALostDiskAndABurnOfEveryAddressAreMendedThoughTheCensorKeepsACrowdOnline` | [Lifelines](lifelines.md) | Built, and partial |
| `TestADialIsNotReportedBeforeItsSYN` | [A move before the first pong](bugs/a-move-before-the-first-pong.md) | Built for every system but Windows |
| `TestALoneClientSoonTriesTLSAtHeavyLoss`, `TestNewcomersGetANameSoonWhereOnlyTLSPasses`, `TestNewcomersGetANameSoonWhereEverySplitHelloIsDropped` | [Searching for a name](searching-for-a-name.md) | Built, and partial |
| `TestHealthyCarriersAreKeptInTheField` | [Carriers on a link that stalls](links-that-stall.md) | Built, and partial |
| `TestOrderedStreamsMoveThroughAFadeInEachDirection` | [tls on a longer route](tls-on-a-longer-route.md) | Weighed |
| `TestOrderedCopiesNeverKeepAThinUplinkFull` | [Copies on a thin uplink](copies-on-a-thin-uplink.md) | Built, and partial |
| `TestSessionsOnASlowLinkNeverCompete`, `TestHeavyJitterOnAFastLinkIsNotTakenForANeighbour` | [A window clocked by receipts](a-window-clocked-by-receipts.md), [tls beside a neighbour](tls-beside-a-neighbour.md) | Built, and partial |
| `TestEverySessionOnAFarAndJitteryLinkFindsItsRate` | [Crowds, jitter and wandering routes](crowds-jitter-and-wandering-routes.md) | Built, and partial |
| `TestAHandshakeBehindAQueueFitsAThinUplink` | [Handshakes under loss](handshakes-under-loss.md) | Built, and failed |
| `TestBlockedRelaysMoveNoTrafficToTheSecondUplink`, `TestAYoungClientReturnsToItsPreferredUplinkInTime`, `TestARouteThatLeadsNowhereDoesNotDelayTheSearchForRelays`, `TestEveryPromiseHoldsWhileTwoUplinksFlap`, `TestCarriersOutliveTheFirstArrivalOfABetterUplink` | [Two uplinks](two-uplinks.md) | Built, and partial |
| `TestOneDialLastsBehindACDNThatTakesFewRequests`, `TestFrequentFailuresOfACDNAreToldFromANarrowLimit`, `TestMessagesPassAnNginxThatBuffersResponsesOfHTTP10` | [Ordinary requests](ordinary-requests.md) | Weighed |
| `TestAQuotaCanReturnByTheDayWeekOrYear` | [Commands beside the service](commands-beside-the-service.md) | Weighed; it is a new feature |

Two have no entry of their own, and no attempt.

- **`TestAnOverrunPolicerIsNotTakenForTheLinksLoss`.** A tls carrier learns the link's own loss from its short flights. When three carriers' first windows overrun a policer, even those flights lose half, so the policer's drops pass for the link's and the window is not cut.
- **`TestASessionSoonResumesOnANewCarrierAtHeavyLoss`.** The simulator found it, with seed 591000133 of `weather`. After an outage, a new carrier comes up on a route of 300 ms that loses 30% in bursts, and the session has still not resumed on it 6.7 s later. That seed no longer shows it, but the bug remains. A scripted outage with a new address on such a route broke P4 in 10 of 1,500 seeds, and the eight that we read had only tls carriers. `TestStreamsSoonMoveAfterAnOutageOnALongAndLossyRoute` plays 200 of them.
