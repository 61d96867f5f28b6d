# A refused device took the place of one that was changing exits

**Found by** our own trials of [the limit on devices](../a-device-too-many.md).

**How it showed.** A device too many that kept asking got a session when another was told to leave its exit. One of the two was then cut off.

**Cause.** A seat is vacant from that moment, and nothing told the rightful device's next Hello from the other's.
An exit also ignored news of a client's application elsewhere while it remembered having refused that client. A session that had moved there since was not asked to answer, and passed for a crashed one.

**Fix.** A client that has had no session since it was refused says so in its Hello. It then leaves any free place alone for 1.7 s. We had rejected this idea because an upgraded exit forgets who was refused, but the client does not.
An application that was refused gives way to a later one of the same client.

We ran ten accounts with two devices each and a limit of one, on real processes with 300 ms to the relay. Three exits were drained in turn.

| Version | Moves | Accounts whose extra device got in | Accounts whose rightful device was refused |
|---|---|---|---|
| Before | 38 | 7 | 7 |
| First attempt: wait only for a seat that had held against the applicant | 35 | 9 | 8 |
| Wait for any free place | 42 and 44 | 3 and 4 | 0 |
| That, and the refused application gives way | 43 and 43 | 0 | 0 |
| New exits with clients of the last release | 29 | 5 | 5 |

The first attempt passed its unit test and gained nothing. A seat is often given up before its client has answered the applicant.

**Cost.** The Hello has a new flag, which earlier exits ignore. A device that was refused gets a freed place about 2 s later: in those runs after 3 to 20 s, against 1 to 12 s.

**What remains.** A move that takes longer, a device that is offline, and a refused client of an earlier release are as before. `TestADeviceKeepsItsPlaceThoughItIsSlowToChangeExits` and `TestADeviceKeepsItsPlaceFromAClientOfAnEarlierRelease` were expected to fail, until [places were given to devices](../a-place-belongs-to-a-device.md).

**Tests.** `TestADeviceKeepsItsPlaceWhileItChangesExits` was seen to fail without the fix. `TestADeviceKeepsItsPlaceThoughItLeavesBeforeItHasAnswered` and `TestAnApplicationThatWasRefusedHereHidesNoLaterOneElsewhere` were seen to fail with the first attempt.
