# A backup that was loaded into a running service

Found by an independent tester, a model (`sqlite-restore-sells-name-twice`, `pg-restored-dump-jams-changes`, `copied-database-sells-name-twice`).

**How it showed.** After a backup was streamed over the SQLite file, paid accounts got 404 and their names were sold again. After a plain dump was loaded into PostgreSQL, every change got 503 for good behind a healthy `/health`. Two instances on a database and its copy sold 30 of 40 names twice.

**Cause.** The service took an empty file or database for a lost one, and filled it while the restore wrote too. Nothing checked the mixture afterwards. A database's life did not say which database of a server it was.

**Fix, cost and tests.** See [a database that is written from outside](../a-database-that-is-written-from-outside.md). The life now has the database's name.
