# A restart undid a second relink

**Found by** an independent tester, a model.

**How it showed.** The user edited the invite file, relinked from it, and later relinked to a third link. A restart went back to the file's (`restart-undoes-second-relink`).

**Cause.** The file's link was noted only at a start, so it looked new.

**Fix.** It is noted at each relink too. A variable, or systemd's copy of a file, cannot be read again, so there every link that `relink` has given since the start counts as old.

**Cost.** In that last case, going back to such a link takes another `relink`, as the log says.

**Test.** `TestARestartKeepsTheLastOfSeveralRelinks`.
