# A killed extension counts twice when it is repeated

**Found by** an independent tester of the operator's tools, a model: `killed-extend-counts-twice`.

**How it showed.** `user set --extend 30d` was killed just after its commit. The repeat gave the account 60 days.

**Cause.** The command has nothing by which to tell a repeat from a second payment.

We first designed a note in the folder, and did not build it. Two terminals that extend one account at once would each find the other's note, and a paid month would be lost.

**Fix.** The note now names a file, which the command locks while it runs and removes as its last step. The system drops the lock of a command that dies, so a note whose file is unlocked is of an extension that nobody reported as done.
The next extension of the same accounts by the same period takes that one over, and adds nothing.

A real payment must not be taken for a repeat. So the note ends with `fleet sync`, which the error has always advised, with an outright setting of the expiry, and after a day if the exits have been told.

**Cost.** An extension syncs the folder twice more. Two payments for one account that both fail for want of an exit count as one, and the second says so. `--offline` takes both.

**What remains.** A kill between the file's removal and the end of the process still looks like a success. Only a key from the caller could close that gap, as in the API.

**Tests.** `TestAnExtensionThatFailedCanBeRepeated` and `TestWhatComesBetweenAnExtensionThatFailedAndTheNext` were seen to fail without the fix. `TestOnlyAChangeWhoseCommandHasFailedIsTakenOver` has the two terminals.
