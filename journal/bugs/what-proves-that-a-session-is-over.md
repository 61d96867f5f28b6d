# Sessions were given up on evidence that proved nothing

Found by independent testers of faults, of the core and of the operator's tools, all models.

A session is over only if one of these holds. Silence is none of them, and nor is the word of an exit that has not caught up.

1. The client has had no carrier for five minutes, or an exit that holds the session says that it has expired.
2. Every exit has said that it has no copy, or has been seen to die.
3. Relays have answered for six minutes, and no exit that holds the session has.
4. An exit says that the account is revoked, or one that has caught up says that it has run out.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The primary crashed while its standby was cut off for 35 s, and the session was lost after 29 s (`silent-standby-loses-session`). | The primary's word that it had no standby was taken to mean that no copy existed. | The dead streams are still reset promptly, but the session waits for every exit's answer. | `TestAStandbyThatThePrimaryHadLostIsStillAwaited` |
| A client went offline as it failed over, and later restarts lost its session (`offline-in-failover-loses-session`, which passed by now, and a known issue, which did not). | The client had raised its epoch, and the only copies were of the one before. | A client that has heard of no copy in its epoch has had nothing confirmed in it. An earlier epoch's ledger may therefore open the next, and states no offsets. | `TestASessionOutlivesRestartsInAnOutageThatBeginsAsItFailsOver` |
| An exit that was catching up told renewed accounts that they had expired (three cases named `calls-renewed-expired`). | It judged the terms before it asked whether it had them all. It did the same to live sessions after a pause. | Until it has caught up, it holds only a revocation against an account. | `TestAnExitThatMayLackARenewalCallsNoAccountExpired` |
| The session expired after 305 s of a cut behind relays that answered (`cut-uses-up-five-minutes`). | The client's clock ran although it had carriers. After a long pause, the exit's timer could also run before it had noticed the pause. | The client's clock runs out only with no carrier. The exit allows for a pause before any expiry. | `TestStreamsWaitSixMinutesForExitsWhileRelaysAnswer` |
| The same after an outage of 120 s and a cut of 200 s (`cut-after-outage-expires`). | The exit spared only sessions that had a carrier as the cut began. | It spares absent ones too, since they may have come back unheard. | `TestASilenceOfTheExitsAfterAnOutageExpiresNothing` |

`TestNoOrderOfThreeFaultsLosesASessionThatHasACopy` tries 300 orders of an outage, cuts, pauses, an orderly restart and one crash, which leaves an exit nothing. It found no further fault.

Reading the code showed one more mistake. An expiry that a restarted primary answered from a deposited copy was taken for the primary's own, so a stream that the copy lacked was said to have delivered exactly nothing. That offset is now a lower bound. No test shows it.

**A first attempt** gave an absent session five minutes more after a pause or cut of 30 s. A tester of this fix, a model, showed an abandoned session's destination closed after 434 s (`cut-in-outage-closes-late`).
It now has only until 10 s after the exit is back (`TestASilenceOfTheExitsWithinAnOutageClosesNoDestinationLate`).
On real processes the case then gave 304, 313 and 319 s, so it still failed two runs of three. Those extra seconds had [another cause](quiet-relays-passed-for-a-cut.md).
A client that comes back and leaves again within one cut gains no time. The exit cannot tell it from one that never came back.

**That was later reversed.** A lost session costs a user more than a late close costs an exit, so every session now gets five minutes from the end of a pause or a cut, up to ten minutes in all (`TestAClientThatWasBackOnlyDuringACutHasFiveMinutesMore`). A client that really was away for longer still says so itself, and is refused.
The checker now counts a carrier that stood during a cut, and lets a cut put off the closing of destinations by 305 s. The test of the 10 s became `TestASilenceOfTheExitsWithinAnOutagePutsOffClosingByFiveMinutesAtMost`. There the destination is closed 305 s after the silence ends, and the client, which had no carrier, is refused.

**Cost.** An abandoned session whose exit is paused or cut off keeps its destinations five minutes longer at most.
The lab's checker called any wait of over 305 s an absence. It now excepts a client that had a working carrier then, and whose primary was paused or cut off.
