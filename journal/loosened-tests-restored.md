# Loosened tests, restored

**The problem.** [A third reading](a-third-reading-of-changed-tests.md) and an earlier review, both by models, listed tests that had come to ask less. Each old form was tried on today's product, or its story in the simulator.
None was put back in a form that fails by chance. Where the old form fails, that is now a known issue.

| Test | What had changed | What we measured | Now |
|---|---|---|---|
| `TestPolicies`, `tcp-reset` | 55% of seeds could stall for over 12 s, for 25%. | 41 of 800 do before 3d8b68d8, and 235 now. It is [the cost of keeping P5](bugs/seventh-flows.md#the-cost). | Over 25% is a known failure, and over 38% fails. |
| `TestPolicies`, `chat-saver` | 1.7 MB an hour, for 1.5. | The mean of 100 seeds is 0.97 before that commit, and 1.44 now, with 25 over 1.5. The rise is not traced. | A seed over 1.5 is a known failure, and over 55% of 40 seeds fail. The limit of 1.7 stays. |
| Two tests of a link to another account | They dropped `P2.resumes` and `P2.streams`. | The product was right. The checker took the new account's session for the old one's end, and was not told of a stop. | They drop nothing. The checker judges the old session by its own events. |
| Chromium on `hostile` | A download came first. | Few new clients are stranded, [about one in 130](a-machine-that-stalls.md#five-frozen-relays). | It meets a cold client. It starts again, as a known failure, only if 20 s and three dials have reached no relay but those that the middlebox freezes. |
| The failover trials | A client whose spares were late was given traffic. | [An idle client can stay short of spares](bugs/an-idle-client-that-stalls.md). | That happens only after the test has seen the machine stall for 100 ms, and is a known failure. `TestAnIdleClientFillsItsPool` allows none. The first 20 s of the wait for spares count against the trial's two minutes. |
| `TestBothExitsLosePower`, `TestEveryExitDiesAndOneReturns` | They no longer asked for the loss within 15 and 40 s. | The old forms fail every seed, since [silence is no answer](bugs/silence-is-not-an-answer.md). | `TestASessionIsSoonReportedLostWhenItsExitsLosePower` has both, and is expected to fail. |
| `TestAPrimaryThatWakesTooLateLetsGoOfItsDestinations` | The pause became seven minutes, for one. | The old form demanded the loss of a session that can go on. | `TestAPrimaryThatWakesAfterAMinuteKeepsASessionThatItsStandbyHasLost` has the old fault, and demands that it does. |

## Left as they are

| Test | Why |
|---|---|
| `TestMainJobOnHostile` subtracts the waits that P5 forces. | Without that it fails by the client's blind choice of relays. `TestALoneNewcomerOnHostileNeverStandsForLong` is the strict form, and is expected to fail. |
| `TestExpiry` allows 363 s, for 340. | The dial after the blackout can be lost. It demands that dial within 20 s, and the expiry within 5 s of a carrier. |
| The checker asks no dial of a client whose carrier works again or whose count was wiped, and no resume of a revoked account. | The first is in no outage, the second could break P5, and the third must be refused. |
| `TestARevocationOutlivesTheDisksOfAllNodes`, `TestNoDownloadStandsForASecondThroughAnUpgrade` | They show what a user meets and name their failure, though no fix is known that would pass them. |

`TestANewAddressDuringABlackoutBreaksNoLimit` had already stopped excusing seeds by number.
