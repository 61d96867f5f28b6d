# Six of the testers' cases that still failed

**Found by** independent testers of the operator's tools, all models. Their scripts were written for the third release. We ran each again, and changed a copy where its set-up no longer fits.

| Case | Why it failed | What we ran | Test |
|---|---|---|---|
| `restarted-exit-calls-renewed-expired` | Its set-up must renew 300,000 accounts in about 20 s, which crowded cores miss. | It passed unchanged with three cores to itself. | `TestAnExitThatMayLackARenewalCallsNoAccountExpired` |
| `repeated-revoke-not-synced` | It looks for a sync of `revocations.log`, which is gone. | It passed with `log.db` in that place. | `TestARepeatThatFindsItsWorkDoneSyncsTheFolder` |
| `log-without-last-newline` | It edits two logs that are gone. | It passed when it edited every text file of the folder. | `TestAWholeLastLineNeedsNoNewline` |
| `far-exit-hides-namesake` | `fleet sync` now brings the name back, so the second `user add` is refused. | It passed when that was made offline, with no sync. | `TestANamesakeIsRevokedThoughOnlyAFarExitKnowsOfIt` |
| `rollback-on-full-disk-loses-use` | It starts the second release on this one's state folder, which that refuses. | It passed with 7d546405 as the earlier program. | None |
| `upgrade-and-rollback-under-load` | It reloads from the second release and back. The changelog asks for a restart, and the reload is refused. | It passed with 7d546405 as the earlier program, with no fault for 16 users. | None |

Each copy ran once, and none showed a fault of the product. Going back to a release before 7d546405 is not promised, and we added no code for it.

We also rewrote the last case to follow the changelog, and ran it once. It restarts a loaded network of f667ee8 with this release, goes back by restoring the copies of the first step, and upgrades again.
In the upgrade, no byte was wrong and none of twelve users lost a session. Every count of use was within the case's 200 KB of what was carried, and the revoked and spent accounts stayed out.
After each of the other two steps, all accounts in good standing were served. Going back let in the account that had been revoked after the copies were made, as the changelog now warns.
