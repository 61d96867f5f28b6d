# A reader was taken for a restore

**Found by** an independent tester, a model: `commands-stop-service-beside-dead-exit`. The fix for restores had caused it, and release 0.5 does not have it.

**How it showed.** The accounts service ran on the network's folder, and one of two exits was down. Beside a loop of `user list` it answered 503 within 4 s, and went on doing so for as long as the exit was away. So it did beside a program that read its SQLite file twice a second. With every exit up, each such event costs a failed batch, a check of the whole file and a catch-up.

**Cause.** The pool took any program that opened the file for writing and closed it again within a commit for a copy. But SQLite's readers open the file so too. A new life then began, which needs more than half of the exits.

**Fix.** A visit is now only a reason to check the file, and the life goes on if that is sound. A copy within a commit leaves either a damaged file or an older one, which the witness notices.
Commands come too often for a check each, so visits are not heeded in a commit that begins while a command has the file, and no command opens it during any other commit.
Two commands could also vouch for their changes in the wrong order, with the same result. That was read and not seen. Each now looks at the file again afterwards.

**Cost.** Each commit takes one more lock. A copy that falls wholly within one commit while a command is at work on the same file is left to the witness and to the check of each row, as any such copy is on other systems than Linux. A reader of another program that falls wholly within a commit still costs a check, unless it opens the file read-only.

**Test.** `TestAReaderWithinACommitBeginsNoNewLife`.
