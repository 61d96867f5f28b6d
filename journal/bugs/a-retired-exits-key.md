# A retired exit keeps the key that assigns relays

**Found by** a reading of old commits. `TestARetiredExitHoldsNoKeyThatIsStillInUse` had been deleted while its leak stayed.

**Cause.** All exits hold one key, by which they agree on each account's relays with no table. It never changes.

**Tried.** The authority derived the key from the number of retired exits. The test then passed. We ranked relays for 1,000 accounts under two keys:

| Relays | Of an account's 12, those that it keeps | Accounts that keep none |
|---|---|---|
| 24 | 6.0 | 0 |
| 120 | 1.1 | 291 |

So every retirement would teach each informer up to eleven more relays, which harms more than the leak does. Running exits also have the key only in their files, and would disagree with new ones.
The same key seals relays' parcels and the testimony on backups, which new exits could then not read. So it did not land.

**Not tried.** Each relay that is added later could have a secret weight in its record. No list would change, and a retired exit would learn nothing of later relays. It needs a new format of record, which exits of the fourth release would refuse.

**Test.** It is restored, and expected to fail.

**The other keys.** The key that reads queries by DNS derives from the same one. An exit that wrote the mirrors also keeps their key, and every link has its own share of that, so a new one would cut off the links that users hold. No change was tried for either, and `TestARetiredExitCannotOpenTheMirrorsFiles` is expected to fail.
