# `down_delivered` counted bytes that came after the program had closed

**Found by** an independent tester of the fixes to that count, a model (`closed-program-offset-too-high`). The previous release had it too.

**How it showed.** Sixty programs each read 4 bytes and closed. The server sent 4 more within a round trip, and 1 later. Over half of the events stated 9.

**Cause.** The uploader closes the stream of a program that has gone, and the downloader then says what that program missed. A closed stream ignored this.

**Fix.** It takes the count after a close too, and corrects an event that has already stated more. All 60 events now state 4, by the proxy and by `--tun`.
We did not reset the stream in place of closing it, since a server's last words, such as TLS's closing alert, would then cause more resets.

**Cost.** None. If the server then ends cleanly, there is still no event for the bytes that nobody wanted.

**Test.** `TestAStreamThatIsAbandonedAfterItsCloseStatesWhatWasPassedOn`, seen to fail without the fix.
