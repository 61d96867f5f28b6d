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

## What is left

An exit that no relay reaches grants nothing. If only some are cut off it cannot know, and to wait on every such doubt would keep destinations' connections open past 305 s.
`TestACutBetweenRelaysAndExitsDoesNotShortenTheFiveMinutes` is expected to fail.

The client cannot tell that from a pause, so it times its last dials for the earlier deadline first, and `resume_by` shows that one until it has passed. If the later one follows within a minute,
P5 leaves no dials for it. To dial only for the later one would lose sessions that resume today. `TestAShortPauseOfBothExitsDoesNotShortenTheFiveMinutes` is expected to fail.
