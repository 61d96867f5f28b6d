# A place belongs to a device, not to a session

This follows [A device too many](a-device-too-many.md).

## The problem

The limit on devices counted sessions, and nothing linked a device's next session to its last. So that a device would not keep itself out, a session stopped counting
when it was told to leave, and after a failover until it opened a stream. Each new session or epoch was also the account's youngest.
Another device could get in during that gap, and the rightful one was then refused or cut off. Two tests of a move were expected to fail.

## The options

Only the last was built.

| Option | Against |
|---|---|
| Have a refused device wait longer for a free place | Any wait is too short for some move, and each real change of devices would pay it. A fresh client does not wait at all. |
| Have the Hello name only the session that it follows | A long download can keep the first of three sessions alive after the second has gone, and the chain is then broken. It also leaves the device the youngest. |
| Have the Hello name its device, and say for how long it has had its place | We wrote this first. But a Hello is built once and repeated, so one that is delayed by 10 s makes its device 10 s younger, in just the case that matters. |
| **Have the Hello name its device, and repeat the date that an exit gave its place** | The Hello grows by 24 bytes. |

## The design

All the seats of one device count as one. So a session can go on counting, and answering roll calls, until it says goodbye or its client leaves the account.
An exit tells the client when it took its place, and each later Hello repeats that. Such a Hello is accepted at once, and the roll call then ends the youngest device's session if there is one too many.
The client forgets its place when it is turned away, when its account ends or changes, and after five minutes with no word from an exit.

The device's id is a hash of the account and a secret of this run of the client. It is never stored, so a copied state folder is still a second device, and exits cannot link two accounts by it.
A modified client could lie about its id or its date. It could already say that its session does not count, so the limit is no weaker, but it can now also outrank the account's other devices. The cure for a leaked link is still to replace it.

Two details serve a fleet that is half upgraded. A seat that is kept through a move is sent as vacant with a further flag, since an earlier exit would count it against its own device.
And the Hello also names the last session, since a seat that comes from an earlier exit has no device.

## The wrong reasons

A device that was cut off got the note of a revoked account. Its status said `revoked`, its streams were reset as `revoked`, and Go programs got `ErrRevoked`. Streams that waited while a start was refused had that reason too, whatever the cause.
`Welcome.EndsAccount` now decides at both ends whether a refusal is the account's end. Any other gives the state `refused` and the reason `turned_away`. We did not reuse the reason `refused`, which means that the destination refused.

## What remains

A silent device may have crashed, so another is served after 2 s, until the first is back. A client that restarts is a new device. A client of an earlier release names no device, and is protected only as before.

**Tests.** `TestTheOlderDeviceKeepsItsPlaceHoweverItMoves` pauses a client while its exit crashes, drains or is upgraded, and lets another in meanwhile. `TestAnIdleDeviceKeepsItsPlaceAfterAFailover` also has real processes.
The others are `TestADeviceThatIsToldToLeaveHoldsItsPlaceUntilItLeavesTheAccount`, `TestADeviceThatIsCutOffIsNotToldThatItsAccountHasEnded`, `TestAResetSaysRevokedOnlyIfTheAccountHasEnded` and the two that were expected to fail.
