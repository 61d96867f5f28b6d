# Capitals that the database folded

Found by independent testers, models (`cyrillic-capitals-sell-name-twice`, `pg-turkish-locale-sells-twice`).

**How it showed.** `Иван` and `иван` were sold as two accounts. So were `Iman` and `iman`, in a PostgreSQL with a Turkish locale.

**Cause.** Names were found by SQL's `lower`, which knows only A to Z in SQLite, and goes by the locale in PostgreSQL.

**Fix.** Go folds a name, and one that has capitals gets a second row in the table of names. A note has the last entry that was indexed so, and every writer first indexes those after it. That is the migration, and it also covers an instance of release 0.5 that shares the database during an upgrade. The Turkish `ı` stays a letter of its own, since folding it would join different words.

A new table or column would have needed the owner's rights, and would have been left out by scripts that truncate and reload the six tables.

Twins that 0.5 has sold stay apart, each under its exact spelling. That release marked an account whose name was "free in every spelling", which lets another spelling reach it once the twin is revoked. The mark is now believed only for the letters that 0.5 did compare, or a repeated `DELETE` would have revoked the twin.

**Cost.** The first change after an upgrade reads every entry once. Release 0.5 takes a file with the second rows for damaged, and rebuilds it.

**Tests.** `TestCapitalsAreIgnoredInEveryAlphabet`, `TestNamesThatAnEarlierReleaseHasStoredAreFolded`, `TestANameIsOneInAnyCaseWhateverPostgreSQLsLocale`, `TestTwinsThatAnEarlierReleaseHasSoldStayApart`.
