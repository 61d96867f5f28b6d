# Requests waited over a minute while the only exit drained (open)

**Found by** an independent tester who recorded clients' requests, a model (`lone-exit-restart-stalls-requests`).

**How it showed.** A network's only exit was restarted with SIGTERM while one user had a stream open. Another's request waited 68 s, though the exit ran for nearly all of that time.

**Cause.** New streams waited for the next session, which no exit would start. They went back to a draining exit only if it had no deadline, or the others were full.

**An attempt.** They also went back once no other exit had started the session, from 3.5 s after the notice until 2 s before the deadline. By the first of those times, an exit that nobody uses has stopped.
The exit may stop at any later pause, so each such stream was held until it had answered a probe. The request then waited 2.5 s.

**Why it was undone.** A tester of the fix, a model, found that such streams keep the exit running (`requests-prolong-lone-exits-restart`). Plain browsing stretched a restart from 10 s to 63 s.
A chat that was opened meanwhile was reset at the deadline, and a new client waited 52 s. A fix needs the exit to take new streams only while those from before its notice last, and to say when that ends.

**Tests.** `TestNewStreamsDoNotWaitOutTheDrainOfTheOnlyExit` and `TestANewClientIsServedWhileTheOnlyExitDrains` are expected to fail.
`TestNoStreamIsSentToTheOnlyExitOnceItHasStopped` and `TestAStreamAtTheEndOfTheOnlyExitsDrainWaitsForItsReturn` show what a fix must keep.
