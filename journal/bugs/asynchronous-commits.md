# Extensions were lost when one PostgreSQL process crashed

**Found by** an independent tester of the operator's tools, a model: `postgres-backend-crash-loses-payments` and `former-primary-loses-payments`.

**How it showed.** With `synchronous_commit = off`, 11 of 1,075 confirmed extensions were overwritten. With a former primary that came back and took writes beside the promoted one, 8 of 160 were.

**Cause.** Such a crash loses the last commits but keeps the server's start time, so the service did not catch up. In the second case, all instances share one tally of extensions, which assumes one database.

**Fix.** A writer's transaction sets `synchronous_commit` to `local` if it is off. The second case has [its own page](two-databases-at-once.md).

**Test.** `TestACommitWaitsForTheDiskWhateverPostgreSQLIsSetTo`.
