# Repeats under a key that changed something

The first two were found by an independent tester, a model (`keyed-repeat-undoes-setting`, `repeated-purge-revokes-more`), who also read the third in the code. The others were found while looking for more.

| How it showed | Cause | Fix |
|---|---|---|
| A refunded extension came back when it was repeated from a restored folder. | Of two cells with one key the later holds, so the repeat stood after the setting. | The first writer that holds both versions of the row makes the addition once more, with the amount 0. |
| A repeated `DELETE /api/users/expired` revoked those who had expired since, or gave 404. | The call ignored its key. | Each revoked account is marked with the key, and the last job notes the key in table 11. A repeat names the marked accounts. |
| A command's repeat extended a later account of the same name. | Only the present account was searched for the key. | The revoked accounts that had the name are searched too. |
| A repeat of `user set --extend --key` set its other terms again. | The key covered only the time. | It covers the command. |
| A repeat of `set-owner` got 404 once the new owner was revoked. | The owner was checked before the key. | It is checked after. |

For the first, letting the earlier cell hold would have changed the merge, on which exits of release 0.5 must agree. Having each setting leave a stub for what it overrules would have missed the settings that 0.5 has made, and forgotten what a key was used for.
An extension with no key is meant to count again after a setting, and now says so by a check of 0.

**Cost.** A purge with a key reads all accounts twice. Its notes take at most 4,096 rows. If release 0.5 has repeated an extension with no key, in a folder that had missed a setting and has not been synced since, that repeat is taken back too.

**Tests.** `TestARepeatFromAnOlderCopyBringsBackNothingThatWasOverruled`, `TestARepeatedPurgeRevokesNobodyAndGivesItsFirstAnswer`, `TestARepeatUnderAKeyChangesNoOtherTermAndNoLaterAccount`.
