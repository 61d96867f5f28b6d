# One account's new expiry had the rest of a list extended twice

**Found by** a tester of [an earlier fix](a-repeated-extension-counts-twice.md), a model: `extension-of-a-list-repeats-for-the-rest`.

**How it showed.** `user set --names-file F --extend 10d` reached no exit. One account of the list was then given an expiry, and the repeat gave all the others 20 days.

**Cause.** A repeat was known by its accounts and by when each one's expiry had last been set, so one setting made the whole command a new one.

**Fix.** A repeat is known by its accounts and period alone. It extends only those whose expiry was set after the attempt, and notes the attempt anew, so that a further repeat adds nothing.
An attempt that the last release left unfinished is still recognised.

A tester of this fix, a model, found that the new note hid a setting of which the folder had yet to hear (`second-failed-repeat-drops-extension`). A repeat now also extends any account whose setting is later than its last increase.
`TestARepeatExtendsAnAccountWhoseNewExpiryAnEarlierRepeatHadNotHeardOf` was seen to fail before that.

Another tester, a model, had the shop set the expiry and then extend it, unaware of the failed command (`repeat-after-shops-setting-and-extension-counts-twice`). Readers then add the command's time after all, and the repeat added it again.
It no longer does, and `TestARepeatAddsOnlyWhatTheShopHasUndone` was seen to fail before. If the shop then hears of the command's time and extends once more, the row looks as if it had heard before its first extension, and the time still counts twice.
`TestARepeatAddsNothingThatTheShopHasTakenIntoItsSum` is expected to fail.

The same tester found that this dropped the extension if the shop had set an expiry in the past (`repeat-after-shops-past-expiry-drops-extension`). Readers add only the time that reaches beyond the shop's renewal, which was none.
The repeat now holds back only if they add all of it, so where they add a part, the account gains that part. `TestARepeatAddsOnlyWhatTheShopHasUndone` has this case, and failed for it before.

**Cost.** None that we know of.

**Tests.** `TestOneAccountsNewExpiryHasNoOtherExtendedTwice` and `TestARepeatThatFailsTooExtendsNoAccountTwice` were seen to fail without the fix.

A kill after the command's last write leaves the folder exactly as a success does, so no repeat can be told from a second payment there. `TestAnExtensionThatIsKilledInItsLastInstantCanBeRepeated` is expected to fail.
