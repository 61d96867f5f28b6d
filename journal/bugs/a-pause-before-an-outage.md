# A pause of both exits shortened the five minutes

**Found by** an independent tester of exits, a model: `pause-shortens-five-minutes`.

**How it showed.** Both exits were paused for 60 s, and an outage of 260 s began 55 s into that. The session expired, though its client had lost its carriers only 260 s before.

**Cause.** Both ends counted from the exit's last word. The client had carriers for 55 s after that, and the exit drops what has waited out a pause.

**Fix.** An exit that wakes gives five minutes from then to the sessions that it still heard as the pause began (`exit/pause.go`). A client that loses its last carrier while it waits for
its exits dates the loss from then (`failover/outlived.go`). Its own clock still ends the session 305 s later. The checker had dated such an outage from `session_waiting`, and now does from the blackout,
or from the last carrier's failure if that came first.

A reviewer, a model, found that only the first loss of carriers counted, so that a short drop early in the pause undid the fix (`blip-in-pause-shortens-five-minutes`). Now each does, for the wait's first five minutes.
The checker had the same fault, and now takes the last such blackout.

**Cost.** If the client never returns, its destinations' connections stay open for up to the pause's length more.

**Tests.** `TestADropOfTheLinkInAPauseOfBothExitsDoesNotShortenTheFiveMinutes`, `TestALinkThatFlapsDoesNotKeepStreamsWaitingForEver`, `TestAPauseOfBothExitsDoesNotShortenTheFiveMinutes`, `TestAPauseOfBothExitsGivesNoMoreThanFiveMinutes`.

## A cut between relays and exits

Found by a developer, a model. An exit that no relay reached granted nothing, so a cut of 60 s and an outage of 260 s expired the session.

An exit now treats a cut as a pause, for each session that it heard as the cut began and that has a path through a relay which it misses (`exit/pause.go`). It puts the deadline off
each second, until the cut ends or the session's own five minutes do. The checker dates such an outage from the blackout, as it does after a pause.

## An older process took itself for cut off

**Found by** an independent tester of the core, a model: `upgrade-doubles-expiry`. After an upgrade, a session in the older process whose client had gone still had its destinations open after 340 s.

**Cause.** That process has given its trunks away, so it heard none, took that for a cut, and put off every deadline.

**Fix.** The head tells it twice a second which relays reach the exit. It still counts as cut off if the head has been silent for 3 s, or is under 9 s old and a cut was under way.
On real processes the destinations were closed after 305 s, and 311 s for a client that was killed. Two sessions in older processes outlived a cut of 60 s and an outage of 280 s.

**Cost.** One more field between an exit's processes. A process of an earlier release ignores it, and so does as before; so does one whose head is of such a release.

**Test.** `TestAnOlderProcessIsCutOffOnlyIfItsHeadIs`.

## Two deadlines within a minute

The client cannot be sure that its exit grants the later deadline: one of an earlier release does not, after a cut. It spent all its dials on the earlier one, and P5 left none for the later.
The earlier call now leaves up to three places to the later (`dialer/lastcall.go`), and if the two are under 5 s apart there is one call, for the later.

A first form took the three from whatever was free. Promised dials can hold the other three, and at an exit that granted nothing 55 of 60 sessions on `tcp-only` then expired, where 2 had. It now counts the places that will be free by the later call, and none did.

Sessions that expired on `clean`, `lossy` and `clean` with UDP blocked, before (of 30) and after (of 18). The address changed in the outage.

| Fault of all exits | Outage of 290 s | 299 s |
|---|---|---|
| A pause of 20 s | 30, 0 | 30, 0 |
| A cut of 20 s | 30, 0 | 30, 0 |
| A cut of 40 s | 30, 0 | 30, 0 |

On real processes, a cut of 60 s before an outage of 280 s, and a pause of 20 s before one of 295 s, each reset the stream, and no longer do.

**Tests.** `TestACutBetweenRelaysAndExitsDoesNotShortenTheFiveMinutes`, `TestAShortPauseOfBothExitsDoesNotShortenTheFiveMinutes`, `TestNoSilenceOfTheExitsShortensTheFiveMinutes`,
`TestACutOfItsOwnRelaysDoesNotShortenASessionsFiveMinutes`, `TestTheCallForALaterDeadlineLeavesOneForTheEarlier`, `TestACutGivesNoMoreThanFiveMinutes`.

## What is left

An exit that is cut off sees the same whether its client lost its carriers as the cut began or as it ended. It must either expire the one too soon or keep the other too long, and now does the second.
The client still refuses to resume after 305 s, but its destinations' connections stay open for up to the cut's length more, and five minutes at most. A relay that has died looks cut off for 30 s.
A cut puts off the closing of destinations (`TestDestinationsCloseFiveMinutesAfterACutThatHidAnOutage`). Before the checker allowed for that, it broke `P2.closes` in 3 of 2,400 seeds of `lab sim outage` (7100966, 7101052, 7101338), where none did: destinations were closed after 321 to 327 s.
A relay could tell the exit, once their trunk is back, when it last heard each carrier. That needs a new message on trunks, and was not built.

`resume_by` shows the earlier deadline until that has passed.

## An outage that begins early in a cut

A reviewer, a model, found that with UDP blocked a 299 s outage expired the session if it began about 6 s into a cut (`outage-early-in-a-cut`).

**The wrong guess** was that the dials for the earlier deadline left none for the later, and that only a longer hold at the exit could help. Merging deadlines that were up to 7 s apart had changed nothing.

**Cause.** The trace showed one call, aimed 3 s too early. The client dated the loss of its carriers again only if that moved it by more than 3 s. A smaller gain was dropped, and so was the end of the five minutes.

**Fix.** Any later date counts. Of 144 runs (pause or cut, UDP or none, starts from 0.5 to 13 s) 6 expired before. Of 312 finer ones, up to 20 s, none does now. The 305 s have not moved.
