# A suspended account learned new addresses from the mirror

**Found by** an independent tester of the operator's tools, a model: `suspended-link-reads-mirror`.

**How it showed.** A suspended account's client read a moved relay's new address and secret. An earlier tester had also seen 13 of 20 files stay stale on a full disk.

**Cause.** The writer emptied only the files of revoked and expired accounts. And a round ended at the first file that could not be made.

**Fix.** A suspended account's file is empty until it is resumed. A round goes on past a failure, and reports it at its end.

**Test.** `TestASuspendedAccountsFileIsEmpty`, `TestAFileThatCannotBeWrittenHoldsUpNoOther`.
