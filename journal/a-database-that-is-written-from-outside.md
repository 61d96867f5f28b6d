# A database that is written from outside

**The problem.** The manual says that a backup or a dump may be loaded while the accounts service runs. An independent tester, a model, did so in the two usual ways. `ssh host cat backup.db >accounts.db` had names sold twice or left the service at 503 in 6 runs of 6, and a plain `psql -f` jammed every change for good in 3 of 3.
Release 0.5 looked for one entry in each transaction. That notices a database which has gone back as a whole, and both of these leave a mixture of two.

**The rule now.** The signed entries are the only truth, and all else can be made from them. So any sign of a stranger's hand stops all transactions until the whole database has been checked. If it fails, it is rebuilt from the entries that can be verified. Either way a new life begins, in which nothing is answered before the exits have filled it.

| Sign | Database | Catches |
|---|---|---|
| The file's size, time or inode is not as the pool left it, at a transaction's start or before its commit | SQLite | `cat`, `cp`, `dd`, `mv`, and other SQL programs |
| Another program opened and closed the file for writing within our commit (inotify), and [the file then fails a check](bugs/a-reader-taken-for-a-restore.md) | SQLite on Linux | A quick `cp`, whose time our own writes would hide |
| A table has another file, or lacks its key | PostgreSQL | `DROP`, `TRUNCATE`, `--clean`, a restore that is under way or was cut short |
| The tables do not end at one point, or lack the last entry, row or name that this process saw | Both | Tables that are loaded one by one, and `DELETE` |
| A row that a job has read is not as its entry has it | Both | A byte that the disk has garbled, which would otherwise be answered, and signed with the next change |
| A broken constraint, or a missing table | Both | What the others missed |

Commands write to the folder's own log too. Each gives the queue's file the log's time after its commit, and the pool takes that as its word. A command of release 0.5 does not, which costs one check.

**Options that were weighed and not built.**

| Option | Why not |
|---|---|
| Treat only an empty or short file as a copy under way | It misses a copy in place, and a `cp` that fits between a commit's two syncs. |
| Check after any other program has closed the file | `sqlite3 .backup` opens it for writing, so each backup would stop sales for a check. |
| Triggers that note foreign writes in PostgreSQL | They need the owner's rights, `pg_restore --disable-triggers` passes them, and an instance of release 0.5 would count as foreign. |
| Throw a damaged database away | An operator may be restoring it because the exits have lost their disks. |

**Two wrong guesses.** The first witness remembered a name only if this process had stored one, and a reader that overtook the writer could erase that. `DELETE FROM names` under load then gave a 404. The witness now keeps each of its parts by itself.
The last name was still not enough, in three runs of six on crowded cores: such a statement spares the name that is being stored just then, and a writer's later statements see its work. So an earlier name and account are looked for too, and a writer looks again before it commits, which costs PostgreSQL one more round trip.

**What it does not see.** A hand-written statement that deletes some old rows or names of PostgreSQL and nothing else is noticed only at the next check. That is no way of loading a backup.

**Cost.** A rebuild waits until the file has been still for 2 s, so that a copy can end. A copy that pauses for longer goes on into the file that was set aside. PostgreSQL is now read whole at each instance's start, as a service's own SQLite file already was, and so is a folder's log. A job also reads the entry of each row that it changes. A mere restart or failover of its server needs no check.

With 200,000 accounts on four cores of a busy machine, a start on PostgreSQL took 0.8 s where it had taken 0.4 to 0.6 s. The first start after an upgrade, which also folds the names, took 1.8 s on either database.
The longer look made a short read of SQLite three times as slow, 0.48 to 0.57 ms against 0.13 to 0.16, of which most was the parsing of its query. The pool now keeps its statements. In three alternating runs such a read took 0.09 to 0.15 ms of CPU, against 0.15 to 0.23 in release 0.5. Sales one at a time varied more from run to run than between the releases.

**A trial on the real programs.** Four bots paid, read, listed and tried to buy taken names, and checked every answer. Meanwhile the SQLite file was restored 39 times in ten ways, both beside a key and in the network's folder, and PostgreSQL with two instances 24 times in twelve. None of 5,121 payments was lost or doubled, and no answer was wrong.

**Tests.** In internal/fleet/logdb, restore_test.go. On the real programs under load: `TestNoChangeIsLostWhenABackupIsCopiedOverTheFile` and `TestNoChangeIsLostHoweverADumpIsLoaded`.
