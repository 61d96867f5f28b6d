# Each reload admitted `max-sessions` more

**Found by** an independent tester, a model (`reload-lifts-max-sessions`).

**How it showed.** An exit with a limit of 2 served 6 users after two reloads.

**Cause.** The newest process counted only its own sessions.

**Fix.** It also counts the older processes' sessions that it has yet to replace. Their plain sum would not do, since a full exit would then refuse the very sessions by which its clients leave the older process. So an account keeps its place.

**Test.** `TestSessionsInAnOlderProcessCountAgainstTheExitsLimit`.
