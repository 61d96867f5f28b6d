# Tests that failed now and then

**Found by** a model that repeated the tests on starved cores, with and without the race detector. Each cause was in a test or the lab, or is a recorded cost of the design.

| Test | How often | Cause | Fix |
|---|---|---|---|
| `TestReplayedQUICFlowGetsTheSitesAnswer` | 5 of 150 | A slow client heard the relay between the halves of its hello, and sent the second to the new connection's ID. No server answers a replay of that | The path passes nothing down until both halves have gone. 0 of 600 since |
| `TestEitherEndLearnsThatTheOthersPortHasClosed` | 18 of 360 | The dying end had a heartbeat unread, so its kernel reset the link. A reset is rightly no proof of death | It waits for both ends, and tells that case by the link's ending. Ten in a row fail it. 0 of 600 since |
| `TestADoubtHoldsAPlaceAndPutsOffNoPromisedDial` | Once | Saving took over a second, which the loaded gate rightly counts | The bound allows for the time that has passed |
| `TestStrainedExitsDoNotFloodTheFewThatAreOpen` | Once | The exit's strain lapsed during the count | Only decisions made under strain are counted |
| Three tests of the record of ports | Once each | Two runs on one machine used the same fixed UDP ports | Each run claims a range of its own |
| `TestNoFlowGetsAnEarlierFlowsDatagrams` | Once | It opened flows faster than the disk recorded their ports | Every flow of these tests waits for that |
| `TestACtrlCThatArrivesTwiceStillRestoresTheNetwork` | Once | The bed was not told of the signal, and took a quick end for a crash | It awaits the end, and requires a clean one |
| `TestTheHeapGrowsIntoTheRegion` | With `-count 2` | The heap had grown already | It has a process of its own |
| `lab chaos`, `P5.apart` | In runs of 500 clients | A stream was dated from the proxy's answer, microseconds after the client had woken for it. So the client passed for idle | The history says when the application asked |
| `lab chaos`, upgrades | 2 of 3 runs on a slow disk | It upgraded a node that was still starting | It waits |
| `TestKillBoth` | About 1 in 4 | A killed exit had a heartbeat unread, and so reset its link. The client then takes both exits for silent, moves new streams after 27 s, and [keeps the old ones](silence-is-not-an-answer.md) | In that case the test restarts the exits, and requires the loss then. `TestBothExitsDie` requires a prompt one when their deaths are certain |
| `TestAShortChaosKeepsEveryPromise` | Once, by 38 ms | Chaos raises its own process to a niceness of -20. The nodes that other tests started meanwhile inherited that, and each outweighed a client of the chaos 87 times. Beside four such tests on busy cores, `ps` showed 12 of them, and a carrier was abandoned after 5.5 s | It has a process of its own. CI also compiles, and runs the tests that take every core, before those that keep time |
| `TestPolicies`, `blocked-8` and `tcp-reset` | Never on one commit, but any change of timing draws their samples anew | Of 1,600 seeds, 29% and 47% miss, against limits of 35% and 55%. By chance alone 160 seeds exceed those in about 4% and 2% of draws. Seeds 1 to 160 were the worst of ten sets for `blocked-8` | The same limits over seeds 1 to 480, which is three standard deviations or more |
| `TestACancelledDownloadStatesWhatItsProgramGot` | 2 of 10 | It took `SO_RCVBUF` for the most that a socket can hold. The socket held 131,555 bytes with a buffer of 131,072, and the event rightly said so | The socket hears nothing more once its bytes are counted, and the event must give exactly that count. 0 of 60 since |
| `TestExpiryStatesOffsetsAndFreesEverything` | Found by reading | The exit's pulse could undo the test's jump in time, which then passed for a pause | The time of the last pulse never goes back |
| `TestAnIdleStreamsWindowIsHonouredWhenTheReserveIsOutToo` | 2 of 30 | One deadline of 20 s covered a download of 8 MiB, which only sets the scene for it and two other tests | Each read has its own |
| The same, which is expected to fail | It passed or skipped in 13 of 20 runs under the race detector | The kernel enlarges a buffer only for a fast reader. The bug showed in every run with a window over the idle buffer's 128 KiB, and in no other. Its two neighbours were as empty then | The set-up has the kernel enlarge the buffer. It has failed as expected in 40 of 40 since |
| `TestABufferThatGoesOnStretchingUnpaidIsPinnedUntilItIsRead` | 1 of 8 | It slept for a second in place of waiting for the exit's socket, and panicked when there was none. `TestAReplyThatWaitedOutAPauseIsDropped` was holding up the loop that they share: connections stood for 0.9 s in three runs of three beside it, and none of 18,000 without it | It waits for the socket, and that test runs alone |
| `TestTheRestOfAnUnpaidWindowMayComeLate` | It skipped in 25 of 30 under the race detector | Its window too was small on busy cores | The set-up has the kernel enlarge the buffer. 300 of 300 have passed since |
| `TestEverySessionResumesJustBeforeItsDeadline`, which is expected to fail | It passed | After 295 s so few sessions expire that its 180 runs had none | It also tries 300 s, after which 29 of 80 expire if only TCP passes and the client has moved |
| `TestAnExitThatStopsWithALastCopyIsNotCalledGoneAtOnce` | 1 of 14 | Most likely the exit stopped with a heartbeat unread, before the other had begun its vigil. A reset is no proof of death. With both forced, it and `TestAnExitThatStopsAtOnceStillSaysThatItHasALastCopy` failed so in 5 of 5 | They wait for the vigil, and then pass 5 of 5 |
| `TestAQuietLANNeedNotWaitForTheNextAdvertisement` | Twice | It took a kernel's own router solicitation for the client's | It passes over those from a link-local address, and still demands the client's |
| `TestAQuietLANsSubnetOutlastsAShortBreak` | Once | Probably the link went down before the guard had read the count of its host's one packet. A mend that replaces the counters loses what they counted since it read them. That is not proven | The subnet must be reachable before the break. 0 of 100 since |
| `TestAHoldEndsAtItsFirstUseAfterASeizure` | 1 of 2 | The seized exit heard of its retirement and rightly ended, which the bed took for a crash | The test tells the bed of that end |
| `TestAnIdleStreamsWindowIsHonouredWhenAllMemoryIsOut` | Once, and 3 of 120 with stops of up to 1 s | It looked once, 3 s after the burst. In both failures that `ss` watched, the exit had already enlarged the buffer, and the sender's next try was due within about a second | The exit must still have made room within the 3 s. Only then does the test wait for that try. That failure did not come back in 120 runs with those stops, of which 16 skipped. With the buffer left small, the two ordinary tests fail 5 of 5 |
| The same, in its set-up | 1 of those 120 | It listed the process's descriptors to find the exit's socket, just as the exit moved that to a new one. With both steps slowed, 10 of 10 failed so | It first waits for the request to arrive, and 10 of 10 then pass |
| `TestSurvey` | Once | It waited for any two nodes to be down, and a slow exit passed for the relay that never started | Both running exits must have answered |
| The end-to-end package, as root on two cores | Always | It passed Go's limit of ten minutes. Tests with subtests ran one after another | They run together, and the slowest are for CI |

See also [ports](ports-picked-and-bound-later.md) and [TestExpiry](an-expiry-after-a-lost-dial.md).

**Cost.** `go test ./...` covers less. CI covers the same.
