# A sixth reading of changed tests

The tests that changed after ded8c3e9 were read by somebody who had not written the changes. Those that only gained assertions, lost an expected failure, or follow a renamed call are not listed.

| Change | As strict? |
|---|---|
| `TestPacketsFitThePathAndLookLikeQUIC` | No. It let a relay's datagrams over IPv4 have any size, and sent too little to draw a probe, so it never showed that a lost one is harmless. It now allows only the handshake's 1,280 bytes and each of three probes once, and requires a probe. |
| `TestHandshakesAreSmall` | No. The disguise costs bytes by design, but the limit with default padding rose from 8,000 to 10,000. The most in 16 samples on crowded cores was 8,582, and it is now 9,000. The lean limit never changed. |
| `TestFirstDatagramsDifferFromOneCarrierToTheNext` | No. It took 120 carriers in place of 30, and still wanted only three sizes at each place. The commonest may now have at most 90%. It has about 70%. |
| `TestARelayProbesThePathAndSendsBareAcknowledgements` | Yes. Its messages grew because probes now wait for 24 KiB, which is the change itself. |
| `TestOnlyAClientWithTheSecretDrawsRepeatsOfALostHandshake` | Yes. A looser match can only count more repeats to a stranger. |
| `TestNoTinyRecordPrecedesAnUnpaddedTLSCarriersFirstMessage` | Yes, given the change. With default padding, another test requires that first records differ. |
| `TestATLSCarrierLooksLikeChromiumsRequest`, and that of the fallback | Yes. Both have all the former checks. |
| `TestOrdinaryRequestsPassWhereAWebSocketDoesNot`, `TestAClientSaysThatACDNRefusesItsUploads` | Yes. Each still brings about the refusal that it tests, and the case that now survives has its own test. |
| `TestALocalAuthorityIssuesWhatCaddysDoes` | Yes. It had required the leak. |
| `TestAnExitThatMayHaveShutTheOperatorOutIsNotCalledDown`, `TestTheOperatorWorksThroughTheirOwnTunnel` | Yes. A firewall now refuses, an open port still fails, and two new rows keep `down` where it is known. |
| `TestCarriersThatFailAfterAskingToSkipMakeTheNextOnesRefrain` | Yes. The former rows remain under the state's new name. |
| `TestExitsSteerTheCarriersOfALinkThatLosesNothingAndGoOnAfterAFailover`, `TestUsersOutlastTheBlockingOfAHopsGates` | Stricter. The first kills a busy exit again, and the second has lost an excuse. |
| `TestTwoModemsOnOneSwitchAreTwoUplinksForMarkedSockets`, a new expected failure | Yes. It is what remains of a fixed issue, accepts only exactly one way, and has its row. |
| `TestARelayOfAnEarlierReleaseIsShownAsOutdated`, deleted | Yes. Its code went too, and the changelog has the step. |
| The checker gives a revived carrier over TCP its own flow | Yes. No limit changed, and its test shows a freeze that the checker used to miss. |
| Two tests of a hop's lone user run with the heavy tests in CI | Yes, since their limits, loads and seeds stay. The failure that led to it [was not reproduced](flaky-tests.md), so another there is the product's. |
| `TestOneControllerPacesAPhonesCarriers` | No. Seed 1 missed its limit at heavy loss, with 2.8 s against 2.4, and was pooled with three others. The test is now back as it was. |
| `TestASpareOnASlowRouteWaitsForItsAnswer` | Looser, and accepted. It asked for what `TestAFreezeIsNoticedInTimeOnAnyRoute` shows to be unavoidable, and now excuses only an abandonment within 5 s. |
| `TestAClientDialsAtOnceThoughItHasJustLearnedOfANewAddress`, a new expected failure | No. It had its row, but nothing bounded how late the dial was. It now has a ceiling of 25 s. |
| `TestAPhonesPagesAreQuickBesideBBRInAShortBuffer`, a new expected failure | No. The slowest pages had no bound, and went unnoticed from 9.0 s at eec6f570 to 12.0 s at 23e8b774. The cause was the change that was later taken back, and the bound is now 10 s. |
| `TestADownloadThroughACDNSilencesNoCarrier`, a new expected failure | No. It accepts 99 abandonments in 20 s, where its row says several a minute. |
| `TestAYoungClientThatLosesUDPOnALossyLinkFailsNoFetch`, `TestALoneClientWhoseRelaysAreBurnedIsSoonBackWhereFlowsFreeze`, new expected failures | Yes. Each has a ceiling and a row. |
| `TestOnlyALinkWithSeveralPathsIsLate`, `TestTheRateReturnsWhenAFadeEnds` | Yes, given the change. Both are still exact. |
| `TestAReplyThatGrowsLongHoldsUpNoFetchBehindAProxy`, replaced | Yes. By its author's account it passed without its fix, and the new one does not. |
| `TestALargeDomesticListReachesRunningClientsAndOutlastsTheExits`, `TestTheUsersRulesOutrankTheDomesticList`, `TestFetchesAndTheirLookUpsCountAsDialsAcrossRestarts` | Yes. The second now lets less go direct, and the others changed only their set-up. |

The change to the controller that led to the rows on `TestASpareOnASlowRouteWaitsForItsAnswer`, the late dial and the two tests of `rate` [was later taken back](light-loads-and-late-links.md#why-it-was-taken-back). Those tests are again as they were before it.

Two later changes were read by another model that had not written them.

| Change | As strict? |
|---|---|
| `TestADownloadThroughACDNSilencesNoCarrier` has a ceiling of 10 | Stricter. It accepted 99, its goal is still none, and its load, seed and other checks are the same. |
| `TestAReleasesDownloadsSuitThePages` has a version with a hyphen | Stricter. The version still has a plus, and the counts are the same. But the script still left out missing Debian packages without a word, which is what had hidden that bug. It now refuses, and the test checks that. |
