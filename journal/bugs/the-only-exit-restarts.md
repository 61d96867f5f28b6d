# Requests waited over a minute while the only exit drained

**Found by** an independent tester who recorded clients' requests, a model (`lone-exit-restart-stalls-requests`).

**How it showed.** A network's only exit was restarted with SIGTERM while one user had a stream open. Another's request waited 68 s, though the exit ran for nearly all of that time.

**Cause.** New streams waited for the next session, which no exit would start. They went back to a draining exit only if it had no deadline, or the others were full.

**Fix.** They also go back once no other exit has started the session, from 3.5 s after the notice until 2 s before the deadline. By the first of those times, an exit that nobody uses has stopped.
The exit may stop at any later pause, so each such stream is held until it has answered a probe. A stream that finds it gone then waits for its return, and is not lost.

**Cost.** In that time a new stream takes one more round trip. It keeps the exit running, and is reset if it outlasts the drain.

**What is left.** A client that had no session when the drain began still waits for its end. So do streams in its last seconds.

**Tests.** `TestNewStreamsDoNotWaitOutTheDrainOfTheOnlyExit` was seen to fail without the fix. `TestNoStreamIsSentToTheOnlyExitOnceItHasStopped` and `TestAStreamAtTheEndOfTheOnlyExitsDrainWaitsForItsReturn` keep what worked before.
`TestANewClientIsServedWhileTheOnlyExitDrains` is expected to fail.
