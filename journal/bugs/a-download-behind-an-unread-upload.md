# A download may stop behind an unread upload

Found by a model that was mending [flaky tests](../flaky-tests.md). On a machine that stalled, an exit took only 283 KiB of a reply of 450, while neither end read. Two tests were changed so as not to meet it.

Stopping the process did not reproduce it in 118 runs, nor did 600 seeds on a virtual clock. Twelve runs at once on three cores did, in 6 of 100.

**Cause.** The tests, and no download had stopped. In all three hangs that were examined, the stream had ended and the proxy had read every byte that reached it.
The test's program shrank its receive buffer after connecting, and so dropped segments that its window had invited. `ss` showed the proxy's socket resending those, and the program's still probing a window that was open.
So the two kernel sockets had blocked each other. The first sighting, with 283 KiB taken, was not seen again.

**Fix.** Both tests begin their uploads at once again, and leave the buffer alone. The reply is still more than the sockets hold.

**Tests:** `TestAProgramBlockedInAWriteGetsWhatArrivedBeforeTheCut`, `TestAProgramThatOnlyWritesLearnsOfTheCut`, `TestAReplyDoesNotStopBehindAnUnreadUpload`.
