# Accounts that stayed at 503

Found by independent testers, models (`revoked-key-jams-accounts`, `late-commit-under-revoked-key`, `cut-instance-keeps-writers-lock`).

**How it showed.** Two instances shared PostgreSQL. If one was still on a key when that was revoked, the accounts that it had last changed got 503 for good. If one lost its line within a statement behind PgBouncer, the other took no payment for hours.

**Cause.** A note said that some entries might be a revoked key's. The revoked instance cleared it without adopting them, and a late commit never set it. And PostgreSQL's timer for idle transactions does not run within a statement.

**Fix.** The note is gone: an index finds the live entries of each revoked key. Nothing is signed under a key that the database has as revoked, and its instance says so. A writer that has waited a second for the lock ends the holder's session, if that has waited for its own client for 3 s. `statement_timeout` would not do, since the server ignores a cancellation while it reads a message, and `transaction_timeout` needs PostgreSQL 17.

**Cost.** One index, and one more row to read in each batch. A role can end only its own sessions, so the instances must log in as one role, or have `pg_signal_backend`.

**Tests.** `TestARevokedInstanceLeavesItsOrphansToTheOthersAndMakesNoMore`, `TestALookForOrphansDoesNotReadEveryEntry`, `TestAWriterThatIsCutOffWithinAStatementLosesItsLock`.
