# A primary that woke served streams that the failover had reset

**Found by** an independent tester, a model (`woken-primary-serves-on`, `woken-primary-ends-reset-upload`).

**How it showed.** The primary was paused for 2.5 s. A program's order went unanswered and was reset, so it sent a cancellation on a new connection. The primary then woke and delivered the order.
After a pause of 15 s, it sent a server the rest of an upload and a clean end, 13 s after the program had been reset.

**Cause.** Only a fence stops a former primary, and that needs a new link to the standby. Until then it served what had waited for it.

**Fix.** After a pause of a second, which is the least that a standby can take for a death, a session's sockets are left alone until its client has acknowledged a note that was sent since (`exit/woken.go`).
A client that has failed over never does, and the fence then resets the destinations. Clients of every release acknowledge notes that they do not know.

We did not ask the standby instead. It hears of a takeover only with the client's first packet, by when the program has been reset, and a session may have no standby.

**Cost.** Streams stand for one more round trip after such a pause. If the client is in an outage just then, the rest of its uploads waits for its return.
What the exit's kernel already had is still sent, and so is what a primary that is cut off, and not paused, has in its memory.

**Tests.** `TestAWokenExitSendsNothingOnUntilItsClientAnswers`, `TestOnlyAPauseThatAStandbyCouldNoticeCounts`.
