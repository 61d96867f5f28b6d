# A dump of data alone went unnoticed

**Found by** an independent tester, a model: `pg-data-restore-loses-extension`.

**How it showed.** PostgreSQL's tables were emptied and filled from a dump while the service ran. The next extension built on the old expiry, and a confirmed payment was lost.

**Cause.** The service knew of a loss by the server's start time and the id of a table. Such a restore changes neither. SQLite's pool did look for the last entry that it had seen, but only at the start of a transaction, so it missed the loss of its own last commit.

**Fix.** Both kinds of database share one check. Every transaction looks for the last entry that the process has seen or committed, and if that is gone the service catches up before it answers.

That leaves an instance which never saw what another had confirmed. All instances on one database are one writer to the exits, so no mark tells it. A lease now names the exit's newest entry, and a batch first fetches from any exit whose newest entry the database lacks.
Giving each instance a name of its own would have had them take turns at the lease, and fetch after each other's batches.

**Cost.** One more query in each transaction on PostgreSQL, and one in each batch for each different newest entry. We did not time them.

**Tests.** `TestADumpOfDataAloneIsNoticedByEveryInstance`, `TestTheLossOfTheVeryLastCommitBeginsANewLife`.
