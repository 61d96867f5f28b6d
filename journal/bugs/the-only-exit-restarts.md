# Requests waited over a minute while the only exit drained

**Found by** an independent tester who recorded clients' requests, a model (`lone-exit-restart-stalls-requests`).

**How it showed.** A network's only exit was restarted with SIGTERM while one user had a stream open. Another's request waited 68 s, though the exit ran for nearly all of that time.

**Cause.** New streams waited for the next session, which no exit would start. They went back to a draining exit only if it had no deadline, or the others were full.

**An attempt.** They also went back once no other exit had started the session, from 3.5 s after the notice until 2 s before the deadline. By the first of those times, an exit that nobody uses has stopped.
The exit may stop at any later pause, so each such stream was held until it had answered a probe. The request then waited 2.5 s.

**Why it was undone.** A tester of the fix, a model, found that such streams keep the exit running (`requests-prolong-lone-exits-restart`). Plain browsing stretched a restart from 10 s to 63 s.
A chat that was opened meanwhile was reset at the deadline, and a new client waited 52 s. A fix needs the exit to take new streams only while those from before its notice last, and to say when that ends.

**Fix.** The exit decides, and the client is unchanged. With no other exit that is staying, it *lingers*: it tells nobody to leave and admits new sessions, for as long as a stream that was open at the signal is unfinished.
Later streams do not count, so browsing cannot prolong that. It gives 3 s of notice when those streams have ended, or 3 s before its deadline. If another exit appears meanwhile, it drains as usual with the time that is left.

**Cost.** A stream that is opened while the exit lingers, and is still open at the end, is reset as `drained`. Before, it would have waited for up to a minute and then not been cut. Such a stream also adds up to 9 s to the restart.

**Tests.** `TestNewStreamsDoNotWaitOutTheDrainOfTheOnlyExit` and `TestANewClientIsServedWhileTheOnlyExitDrains` were expected to fail, and now pass.
`TestLaterStreamsDoNotProlongTheDrainOfTheOnlyExit` covers what undid the first attempt. Their shared set-up no longer waits for a notice, which now comes at the end.
