# No reset was logged for bytes that a closed program missed

**Found by** an independent tester, a model.

**How it showed.** A server's last bytes came after the program had closed, and the server then ended cleanly. The stream counted as whole, and nothing was logged.

**Cause.** Once a stream was closed, `Abandon` only corrected the count of a reset that the exit might yet send.

**Fix.** A stream that ends whole states a reset if its proxy has said that the program missed some of it. **Cost.** There are more `stream_reset` events with the reason `aborted`.

**Test.** `TestBytesThatAClosedProgramMissedAreLoggedThoughItsServerEndsCleanly`, which was expected to fail.
