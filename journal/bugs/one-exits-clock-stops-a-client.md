# One exit's clock stopped a client for good

**Found by** an independent tester of the core, a model, from reading.

**How it showed.** An exit whose wall clock jumped past an account's expiry told its client that the account was finished. The client stopped, though other exits would have served it.

**Cause.** The exit gave a final word on the evidence of its own clock.

**Fix.** If the account would not have expired by the clock as it was when the session opened, the exit ends the session and asks the client to leave. The others then decide.

**Cost.** If the jump was a correction, the client is refused everywhere and keeps trying, as one that starts with an expired account does.
A clock that is steadily ahead still stops a client that much early.

**Test.** `TestAJumpOfOneExitsClockStopsNoClient`, which moves the session's record of the clock. No real clock was changed.

## The streams were still reset

A reviewer, a model, noted that this was in no list of known issues. The exit also refused the session's next join, which lost it.

The session is now drained. For an hour, or until the clock returns, its account and its joins are judged by the earlier reading, while new streams go to other exits.
The bound is there because the jump may be a correction. The cost is that an account which has truly expired then keeps its open streams for that hour.

`TestStreamsOutliveAJumpOfTheirExitsClock` shows it. The first test now moves past the hour before it requires the session to end.
