# A closed upload that an outage had held up was called aborted

**Found by** an independent tester who checked a record of requests, a model (`closed-upload-called-aborted`).

**How it showed.** Six programs wrote 32 KB and closed in an outage of 58 s. Every byte arrived, and then each stream was reset as `aborted`.

**Cause.** A program's kernel forgets a closed socket after a minute, and resets our next keep-alive. Only a reset within 30 s of the FIN counts as the program's own. But those ran from when the FIN was read, which was after the outage.

**Fix.** While it writes an upload, the pair looks every 2 s whether the FIN has arrived, and counts from then.

**Cost.** One system call in 2 s for a long upload.

**Test.** `TestAClosedUploadThatWasHeldUpIsNotTakenForAnAbort`, seen to fail without the fix.
