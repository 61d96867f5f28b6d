# A second connection waited twice for a silent resolver

**Found by** a model that was fixing streams. It came with [the fix of shared failures](what-the-fixes-of-lans-broke.md).

**How it showed.** While a name's DNS servers were silent, a first connection failed after 8 s, and one that began just after it took 16 s.

**Cause.** Connections to one name share a question. Whoever had joined one that timed out asked again, since the server might be back, and then waited for a whole second round.
The client's look-ups of direct names did the same.

**Fix.** It still asks again, but gives up when it has waited as long in all as the first did.

**Cost.** If a slow server comes back while a shared question is open, one that joined early can fail where a second round would have been answered. So would it alone.

**Tests.** Both were seen to fail without the fix: `TestWhoJoinsAQuestionWaitsNoLongerThanAlone` (16 s against 8) and `TestWhoJoinsASearchWaitsNoLongerThanAlone` (19 s against 10).

An independent tester of that fix, a model, found the older fault in the proxy's direct names, which Go's resolver merges unseen: `direct-name-shares-old-failure`. Those look-ups are now shared in the same way.
`TestWhoAsksTheSystemAfterAnOutageDoesNotShareItsFailure` was seen to fail without that.
